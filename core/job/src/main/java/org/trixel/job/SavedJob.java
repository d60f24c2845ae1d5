package org.trixel.job;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.trixel.job.group.CalendarPeriods;
import org.trixel.job.group.FixedPeriods;
import org.trixel.job.group.StepPeriods;
import org.trixel.job.group.TimeGroups;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.TimeSampling;
import org.trixel.model.dataset.Variable;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.TimeRange;

/**
 * A job whose result is to be stored as a dataset, which then reads as the job would as a {@link Stage}.
 *
 * @param fingerprint equal for jobs that differ only in their own and their stages' {@code time}
 */
public record SavedJob(Stage stage, String fingerprint) {
    private static final String GUARD_START = "if(count(1) > 0, ";
    private static final String GUARD_END = ", null)";

    /** Refuses a job that could be no stage, or whose range starts or ends inside a period. */
    public static SavedJob of(String dataset, Job job, String regionsGeoJson, Map<String, Long> overlaps) {
        SavedJob saved =
                new SavedJob(Stage.of(dataset, job, overlaps), fingerprintOf(job.spec(), regionsGeoJson, false));
        saved.checkInStepWith(saved.origin());
        return saved;
    }

    /**
     * Whether another job differs only in its times, and in whether a count or sum of a period without cells is 0 or
     * missing. The Python client saves the one, and gives the other to be run where every period has cells.
     */
    public boolean isButForEmptyPeriods(String text) {
        JobSpec own = stage.job().spec();
        return own.regionsFile().isEmpty()
                && fingerprintOf(own, "", true).equals(fingerprintOf(JobSpec.parse(text), "", true));
    }

    private static String fingerprintOf(JobSpec spec, String regionsGeoJson, boolean dropsGuards) {
        Hasher hasher = Hashing.sha256().newHasher();
        Map<String, Object> parts = compared(spec, dropsGuards);
        parts.put("with", Maps.transformValues(spec.stages(), each -> compared(each, dropsGuards)));
        add(List.of(parts, regionsGeoJson), hasher);
        return hasher.hash().toString();
    }

    /** The job's own; {@link TimeRange#ALWAYS} if its driver is timeless. */
    public TimeRange range() {
        return stage.job().timeGroups().range();
    }

    /** The time from which the periods that are saved count, such as {@code 5d}. */
    public long origin() {
        return withDrivingStages().stream()
                .map(Job::timeGroups)
                .filter(SavedJob::arePeriods)
                .findFirst()
                .filter(periods -> periods instanceof FixedPeriods
                        && !stage.dataset().schema().isTimeless())
                .map(TimeGroups::range)
                .orElse(range())
                .start();
    }

    /** As {@link #checkWholePeriods}, as far as that needs no catalog. */
    public void checkInStepWith(long origin) {
        checkWholePeriods(origin, (_, _) -> false);
    }

    /**
     * A driving stage may begin or end inside a period, or inside the saved range, only where its dataset does.
     *
     * @param origin the first save's {@link #origin}
     * @param hasCells whether the stored driver of a job has any at some times
     */
    public void checkWholePeriods(long origin, BiPredicate<Job, TimeRange> hasCells) {
        if (stage.dataset().schema().isTimeless()) {
            return;
        }
        List<Job> jobs = withDrivingStages();
        List<TimeGroups> periods = new ArrayList<>();
        for (int depth = 0; depth < jobs.size(); depth++) {
            Job job = jobs.get(depth);
            TimeGroups own = job.timeGroups();
            long start = own.range().start();
            long end = own.range().end();
            if (arePeriods(own)) {
                // The outermost periods are the steps that are saved.
                if (own instanceof FixedPeriods fixed && periods.isEmpty() && !fixed.isInStepWith(origin)) {
                    throw partOfAPeriod(job, own, origin);
                }
                periods.add(own);
            }
            for (TimeGroups each : periods) {
                boolean isOwnRange = depth == 0;
                Stream<TimeRange> leftOut = Stream.concat(
                        periodCutAt(start, each).map(period -> new TimeRange(period.start(), start)).stream(),
                        periodCutAt(end, each).map(period -> new TimeRange(end, period.end())).stream());
                if (leftOut.anyMatch(times -> isOwnRange || hasCells.test(jobs.getLast(), times))) {
                    throw partOfAPeriod(job, each, origin);
                }
            }
            if (depth > 0 && leftOutBy(own.range()).anyMatch(times -> hasCells.test(jobs.getLast(), times))) {
                throw job.spec()
                        .get("time")
                        .refusal(
                                "this stage leaves out a part of the range that is saved, whose steps would be replaced by"
                                        + " nothing. Give the stage and the saved job the same 'time'.");
            }
        }
    }

    /** The parts of the saved range that lie before and after a stage's. */
    private Stream<TimeRange> leftOutBy(TimeRange covered) {
        TimeRange saved = range();
        Stream.Builder<TimeRange> parts = Stream.builder();
        if (saved.start() < covered.start()) {
            parts.add(new TimeRange(saved.start(), Math.min(covered.start(), saved.end())));
        }
        if (covered.end() < saved.end()) {
            parts.add(new TimeRange(Math.max(covered.end(), saved.start()), saved.end()));
        }
        return parts.build();
    }

    private static boolean arePeriods(TimeGroups groups) {
        return groups instanceof CalendarPeriods || groups instanceof FixedPeriods;
    }

    /** The saved job, the stage that drives it, the stage that drives that, and so on. */
    private List<Job> withDrivingStages() {
        return Stream.iterate(
                        Optional.of(stage),
                        Optional::isPresent,
                        each -> each.map(Stage::job).flatMap(job -> job.stageOf(job.driver())))
                .map(each -> each.orElseThrow().job())
                .toList();
    }

    /** The period that a time lies inside of, if that passes into the result. */
    private Optional<TimeRange> periodCutAt(long time, TimeGroups periods) {
        if (time < periods.range().start() || time > periods.range().end()) {
            return Optional.empty();
        }
        return Optional.of(periods.stretchAround(time))
                .filter(period -> period.start() != time
                        && (periods.equals(stage.job().timeGroups()) || range().contains(period.start())));
    }

    private TrixelException partOfAPeriod(Job job, TimeGroups periods, long origin) {
        return job.spec()
                .get("time")
                .refusal(
                        "the range starts or ends inside a period, which would be saved as if it were whole. Give whole periods%s.",
                        periods instanceof FixedPeriods
                                ? ", counted from "
                                        + stage.dataset().schema().calendar().format(origin)
                                : "");
    }

    /** Whether its result can be stored in a dataset. One that an earlier release saved may lack some marks of its values, or their units. */
    public boolean fits(Schema stored) {
        Schema own = stage.dataset().schema();
        return withoutMarks(stored, stored).equals(withoutMarks(own, stored))
                && stored.isNoleap() == own.isNoleap()
                && (!(stored.geometry() instanceof RectilinearGrid one
                                && own.geometry() instanceof RectilinearGrid other)
                        || GridExtents.of(one).isAbout(GridExtents.of(other)))
                && Streams.zip(
                                dimensionsOf(stored),
                                dimensionsOf(own),
                                (held, each) -> held.equals(each) || held.equals(each.bare()))
                        .allMatch(Boolean::booleanValue);
    }

    private static Stream<Variable.Dimension> dimensionsOf(Schema schema) {
        return schema.variables().getFirst().dimensions().stream();
    }

    /** Whether it, or one of its stages, would pair other levels at a snapshot on the other side of format 9. */
    public boolean pairsByMeaning() {
        return Stream.concat(Stream.of(stage), stage.job().stages().stream())
                .anyMatch(each -> each.job().formulas().pairsByMeaning());
    }

    /** For a schema that it {@link #fits}. */
    public boolean hasOverlapsUnknownTo(Schema stored) {
        return stage.dataset().schema().variables().stream()
                .anyMatch(own ->
                        stored.variable(own.name()).orElseThrow().sampling().lacksOverlapOf(own.sampling()));
    }

    /** Only whether a variable is a statistic moves a step, and only one that keeps its stamp. */
    private Schema withoutMarks(Schema schema, Schema stored) {
        return new Schema(
                schema.geometry(),
                schema.timing(),
                schema.calendar(),
                schema.variables().stream()
                        .map(each -> new Variable(
                                each.name(),
                                stored.variable(each.name())
                                                .filter(known -> known.units().isEmpty())
                                                .isPresent()
                                        ? ""
                                        : each.units(),
                                Lists.transform(each.dimensions(), Variable.Dimension::bare),
                                each.scalars(),
                                schema.timing() == Schema.Timing.BOUNDED
                                                && stage.job().timeGroups() instanceof StepPeriods
                                                && each.sampling().isStatistic()
                                        ? TimeSampling.MEAN
                                        : TimeSampling.UNKNOWN))
                        .toList());
    }

    private static Map<String, Object> compared(JobSpec spec, boolean dropsGuards) {
        Map<String, Object> parts = spec.toMap();
        parts.remove("time");
        if (dropsGuards && parts.get("compute") instanceof Map<?, ?> formulas) {
            parts.put("compute", Maps.transformValues(formulas, each -> withoutGuards(String.valueOf(each))));
        }
        return parts;
    }

    /** With {@code x} for each {@code if(count(1) > 0, x, null)}. */
    private static String withoutGuards(String formula) {
        StringBuilder rest = new StringBuilder();
        Deque<Boolean> areGuards = new ArrayDeque<>();
        int at = 0;
        while (at < formula.length()) {
            if (formula.startsWith(GUARD_START, at)) {
                areGuards.push(true);
                at += GUARD_START.length();
            } else if (formula.startsWith(GUARD_END, at) && Boolean.TRUE.equals(areGuards.peek())) {
                areGuards.pop();
                at += GUARD_END.length();
            } else {
                char letter = formula.charAt(at++);
                rest.append(letter);
                if (letter == '(') {
                    areGuards.push(false);
                } else if (letter == ')' && Boolean.TRUE.equals(areGuards.poll())) {
                    // It has another value than null for an empty period.
                    return formula;
                }
            }
        }
        return rest.toString();
    }

    /** The catalog keeps the result, so this must not change. */
    private static void add(Object part, Hasher hasher) {
        switch (part) {
            case Map<?, ?> members -> {
                hasher.putChar('{').putInt(members.size());
                new TreeMap<>(members).forEach((key, value) -> add(List.of(key, value), hasher));
            }
            case List<?> items -> {
                hasher.putChar('[').putInt(items.size());
                items.forEach(item -> add(item, hasher));
            }
            default -> hasher.putChar('"').putInt(part.toString().length()).putUnencodedChars(part.toString());
        }
    }
}
