package org.trixel.job;

import com.google.common.base.Ascii;
import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import com.google.common.primitives.Doubles;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.trixel.job.group.CalendarPeriods;
import org.trixel.job.group.Chunk;
import org.trixel.job.group.CyclicPeriods;
import org.trixel.job.group.FixedPeriods;
import org.trixel.job.group.Grouping;
import org.trixel.job.group.StageGrid;
import org.trixel.job.group.StampRule;
import org.trixel.job.group.StepPeriods;
import org.trixel.job.group.TimeGroups;
import org.trixel.job.group.ValueAxis;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.job.join.TimeEligibility;
import org.trixel.job.text.JobField;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetMetadata;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.TileSize;
import org.trixel.model.dataset.TimeSampling;
import org.trixel.model.dataset.Variable;
import org.trixel.model.result.ResultAxis;
import org.trixel.model.result.ResultLayout;
import org.trixel.model.tile.StepSample;
import org.trixel.model.tile.TileSizeRule;
import org.trixel.model.tile.Tilings;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.NoleapTime;
import org.trixel.model.time.TimeRange;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;

/**
 * A job whose result stays on the nodes, where other jobs read it as a dataset. This maps that dataset's steps, layers
 * and cells to the job's entries and groups. Its periods are the steps, unless they are a cycle. A cycle, each
 * {@code by} and the regions are, in that order, the further dimensions of one variable for each entry. Immutable.
 */
public record Stage(String name, Job job, Dataset dataset, StageGrid grid) {
    private static final int MAX_LAYERS = 1 << 22;
    /** A long formula is no name, and a dataset takes none longer. */
    private static final int MAX_LONG_NAME = 1024;

    private static final int STEPS_SAMPLED = 1000;

    private static final Halo ANY_REACH = new Halo(Long.MAX_VALUE, Long.MAX_VALUE);

    /**
     * One value for each cell of the grid: a layer at a step.
     *
     * @param region 0 unless the stage groups by regions, in which case its grid has one cell
     */
    public record Field(int entry, int period, int category, int region) {}

    /** Refuses a job that can be no stage. */
    public static Stage of(String name, Job job) {
        return of(name, job, Map.of(), dimensionsOf(job.grouping()));
    }

    /** @param overlaps from {@link HiddenOverlaps#of}, for a dataset that outlasts its job */
    static Stage of(String name, Job job, Map<String, Long> overlaps) {
        List<Variable.Dimension> dimensions = dimensionsOf(job.grouping()).stream()
                .map(each -> job.formats().isBeforeFormat9() ? each.bare() : each)
                .toList();
        return of(name, job, overlaps, dimensions);
    }

    private static Stage of(String name, Job job, Map<String, Long> overlaps, List<Variable.Dimension> dimensions) {
        JobField group = job.spec().get("group");
        StageGrid grid = StageGrid.of(job.spaceGroups(), job.driver().schema().geometry(), group);
        long layers = dimensions.stream()
                .mapToLong(each -> each.values().size())
                .reduce(job.entries().size(), LongMath::saturatedMultiply);
        if (layers > MAX_LAYERS) {
            throw group.refusal(
                    "each cell of the stage would have %,d values, and the limit is %,d. Use fewer groups or entries.",
                    layers, MAX_LAYERS);
        }
        EntryMarks marks = new EntryMarks(job, overlaps);
        List<ResultLayout.Entry> entries = job.entries().stream()
                .map(new EntryDescriber(job, marks)::describe)
                .toList();
        List<Variable> variables = entries.stream()
                .map(entry -> new Variable(
                        entry.name(),
                        entry.isCount() ? "1" : entry.units(),
                        dimensions,
                        List.of(),
                        samplingOf(entry, job)))
                .toList();
        Schema schema = new Schema(
                grid.grid(),
                timingOf(job),
                job.driver().schema().calendar(),
                variables,
                marks.accumulation(),
                job.driver().schema().isNoleap() && timingOf(job) != Schema.Timing.TIMELESS
                        ? Schema.LeapDays.NONE
                        : Schema.LeapDays.UNSTATED);
        Map<String, Map<String, Object>> names = entries.stream()
                .collect(Collectors.toMap(
                        ResultLayout.Entry::name,
                        entry -> Map.of("long_name", Ascii.truncate(entry.longName(), MAX_LONG_NAME, "..."))));
        DatasetMetadata metadata = new DatasetMetadata(Map.of(), names, Optional.empty(), 0)
                .withDimensionsOf(job.driver().metadata());
        if (!group.get("degrees").isPresent()) {
            metadata =
                    metadata.withAxesOf(job.gridDataset().orElse(job.driver()).metadata());
        }
        return new Stage(name, job, new Dataset(name, schema, ANY_REACH, marks.readerOptions()).with(metadata), grid);
    }

    /** What is made of statistics is one too, whatever its periods. */
    private static TimeSampling samplingOf(ResultLayout.Entry entry, Job job) {
        return !entry.sampling().method().isEmpty() || job.grouping().stamps() == StampRule.AS_STAMPED
                ? entry.sampling()
                : new TimeSampling(TimeSampling.MEAN.method(), entry.sampling().period());
    }

    private static Schema.Timing timingOf(Job job) {
        return switch (job.timeGroups()) {
            case TimeGroups.Whole _, CyclicPeriods _ -> Schema.Timing.TIMELESS;
            case CalendarPeriods _, FixedPeriods _ -> Schema.Timing.BOUNDED;
            case StepPeriods _ -> job.driver().schema().timing();
        };
    }

    private static List<Variable.Dimension> dimensionsOf(Grouping grouping) {
        List<Variable.Dimension> dimensions = new ArrayList<>();
        if (grouping.time() instanceof CyclicPeriods periods
                && periods.axis().orElseThrow() instanceof ResultAxis.Cycle cycle) {
            dimensions.add(numbered(cycle.name(), cycle.first(), cycle.length()));
        }
        for (ValueAxis axis : grouping.by().axes()) {
            MemoryAccount.current().add(MemoryUse.NEW_GRID, (long) Double.BYTES * axis.length());
            dimensions.add(axis.dimension());
        }
        if (hasRegions(grouping)) {
            dimensions.add(numbered("region", 0, (int) grouping.space().count()));
        }
        return List.copyOf(dimensions);
    }

    private static Variable.Dimension numbered(String name, int first, int length) {
        return new Variable.Dimension(
                name,
                Doubles.asList(
                        IntStream.range(first, first + length).asDoubleStream().toArray()));
    }

    private static boolean hasRegions(Grouping grouping) {
        return grouping.space().coordinates().contains("region");
    }

    /** For a hidden stage, whose name should be one that no job can give. */
    public Stage named(String other) {
        return new Stage(other, job, dataset, grid);
    }

    /** The same stage, once its job has been given the steps of a snapshot. */
    public Stage with(Job planned) {
        return new Stage(name, planned, dataset, grid);
    }

    /** Roughly, in the heap, without the stages that it reads. */
    long bytesHeld() {
        return job.ownBytesHeld()
                + 4L * Double.BYTES * (job.axisValues() - job.timeGroups().count());
    }

    public int stepCount() {
        return dataset.schema().isTimeless() ? 1 : job.timeGroups().count();
    }

    public IngestUnit.Step step(int step) {
        TimeGroups periods = job.timeGroups();
        return switch (periods) {
            case TimeGroups.Whole _, CyclicPeriods _ -> IngestUnit.Step.TIMELESS;
            case StepPeriods steps ->
                new IngestUnit.Step(
                        steps.stamps()[step], new TimeRange(steps.bounds()[2 * step], steps.bounds()[2 * step + 1]));
            case CalendarPeriods _, FixedPeriods _ -> {
                TimeRange whole =
                        periods.stretchAround(periods.span(step, step + 1).start());
                yield new IngestUnit.Step(whole.start(), whole);
            }
        };
    }

    /** Of its first steps. */
    public StepSample sample() {
        return StepSample.of(IntStream.range(0, stepCount())
                .limit(STEPS_SAMPLED)
                .mapToObj(this::step)
                .toList());
    }

    /** That which a dataset like it would get, or did before there were several. */
    public TileSize tileSize(Tilings tilings) {
        return job.formats().isBeforeFormat9() ? TileSize.BASE : TileSizeRule.choose(dataset, sample(), tilings);
    }

    /** How many of its steps lie before a time. */
    public int stepsBefore(long time) {
        int found = Collections.binarySearch(
                Lists.transform(
                        ContiguousSet.closedOpen(0, stepCount()).asList(),
                        step -> step(step).time()),
                time);
        return found < 0 ? -found - 1 : found;
    }

    /** The steps whose times lie in a range. */
    public IntStream stepsIn(TimeRange times) {
        return IntStream.range(stepsBefore(times.start()), stepsBefore(times.end()))
                .filter(this::exists);
    }

    /** A period within a 29 February keeps its number, but is no step of a {@code noleap} dataset. */
    public boolean exists(int step) {
        if (!dataset.schema().isNoleap() || job.timeGroups() instanceof StepPeriods) {
            return true;
        }
        TimeRange period = step(step).bounds();
        return NoleapTime.between(period.start(), period.end()) > 0;
    }

    /** At least the steps in which a join may find partners for driving cells with these stamps. */
    public IntStream stepsFor(Join join, TimeRange stamps) {
        TimeRange times = join.eligibility().stamps().timesOf(stamps);
        // The closest step may lie beyond a day that has none.
        TimeRange closest = times.widenedBy(dataset.schema().isNoleap() ? Calendar.DAY_MILLIS : 0);
        int before = Math.max(0, stepsBefore(closest.start() + 1) - 1);
        IntStream found = switch (join.eligibility()) {
            case TimeEligibility.Always _ -> IntStream.of(0);
            case TimeEligibility.Bounds _ -> {
                // The bounds of stored steps may overlap, and be of any length.
                IntStream near = job.timeGroups() instanceof StepPeriods steps
                        ? stepsIn(times.widenedBy(steps.longestSpan()))
                        : IntStream.range(before, stepsBefore(times.end()));
                yield near.filter(step -> step(step).bounds().overlaps(times));
            }
            case TimeEligibility.Within within -> {
                int first = stepsBefore(within.earliest(times.start()));
                int end = stepsBefore(within.latest(times.end()));
                yield join.match() instanceof Match.Reducing
                        ? IntStream.range(first, end)
                        : IntStream.range(Math.max(first, before), Math.min(end, stepsBefore(closest.end() - 1) + 1));
            }
        };
        return found.filter(this::exists);
    }

    public Field fieldOf(int layer, int step) {
        int regions = hasRegions(job.grouping()) ? (int) job.spaceGroups().count() : 1;
        int categories = job.grouping().by().count();
        int cycle = dataset.schema().isTimeless() ? job.timeGroups().count() : 1;
        int outer = layer / regions / categories;
        return new Field(outer / cycle, step + outer % cycle, layer / regions % categories, layer % regions);
    }

    /** How many cells of the grid a chunk has. Its groups are so many values for each of its fields in turn. */
    public int cellsIn(Chunk chunk) {
        return hasRegions(job.grouping()) ? 1 : (int) chunk.spaceCount();
    }

    /** A field's number among those of a chunk that holds it, entry by entry. */
    public int numberIn(Chunk chunk, Field field) {
        long key = chunk.keyOf(field.period, field.category, chunk.firstSpace() + field.region);
        return (int) ((field.entry * chunk.groupCount() + key) / cellsIn(chunk));
    }
}
