package org.trixel.job;

import com.google.common.collect.Streams;
import com.google.common.math.LongMath;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trixel.job.expression.Aggregate;
import org.trixel.job.expression.ComputeEntry;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.JobFormulas;
import org.trixel.job.group.Chunk;
import org.trixel.job.group.Grouping;
import org.trixel.job.group.SpaceGroups;
import org.trixel.job.group.SwathCells;
import org.trixel.job.group.TimeGroups;
import org.trixel.job.join.Join;
import org.trixel.job.text.JobFormats;
import org.trixel.mesh.Box;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.result.ResultAxis;
import org.trixel.model.result.ResultLayout;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Durations;
import org.trixel.model.time.TimeRange;

/**
 * A bound job: its text is parsed, its names are resolved against the datasets, and it is known to make sense for them.
 * Every node that works on a job binds the same text to the same datasets, and so comes to the same joins, aggregates,
 * groups and chunks. It says nothing of where the cells are stored. Immutable and thread-safe.
 */
public final class Job {
    /** Every other character may be a node of an expression. */
    private static final long BYTES_PER_CHARACTER = 24;

    /** Of a level that a {@code select} may choose, in the index of its dimension. */
    private static final long BYTES_PER_LEVEL = 128;

    private final JobSpec spec;
    private final Dataset driver;
    private final List<Join> joins;
    private final Optional<Dataset> gridDataset;
    private final Map<String, Stage> inputs;
    private final Set<String> exchangingAliases;
    private final JobFormulas formulas;
    private final Grouping grouping;
    private final int[] driverLayers;
    private final int driverLayersAtOnce;
    private final int distinctSteps;
    private final long bytesHeld;

    Job(
            JobSpec spec,
            Dataset driver,
            List<Join> joins,
            Optional<Dataset> gridDataset,
            Map<String, Stage> inputs,
            Set<String> exchangingAliases,
            JobFormulas formulas,
            Grouping grouping) {
        this.spec = spec;
        this.inputs = inputs;
        this.gridDataset = gridDataset;
        this.driver = driver;
        this.joins = List.copyOf(joins);
        this.exchangingAliases = exchangingAliases;
        this.formulas = formulas;
        this.grouping = grouping;
        driverLayers = formulas.layersOf(Expression.Value.DRIVER);
        distinctSteps = formulas.distinctSteps();
        driverLayersAtOnce = formulas.valuesOf(Expression.Value.DRIVER).size();
        long levels = driverLayers.length
                + joins.stream().mapToLong(join -> join.layers().length).sum();
        bytesHeld = BYTES_PER_CHARACTER * spec.text().length() + BYTES_PER_LEVEL * levels + grouping.bytesHeld();
    }

    /**
     * Refuses whatever is wrong with a job, except its reach: see {@link #checkHalos}.
     *
     * @param regionsGeoJson the content of {@link JobSpec#regionsFile}; ignored if the job names none
     */
    public static Job bind(
            JobSpec spec, @Nullable String regionsGeoJson, Function<String, Optional<Dataset>> datasets) {
        return new StageBinder(spec, Objects.requireNonNullElse(regionsGeoJson, ""), datasets).bind();
    }

    /** The same job with other periods, as when those are the steps of a snapshot. */
    public Job withPeriods(TimeGroups periods) {
        return new Job(
                spec, driver, joins, gridDataset, inputs, exchangingAliases, formulas, grouping.withTime(periods));
    }

    /** For a job that groups by cells, once its granules are known. */
    public Job withPlaces(SwathCells cells) {
        return new Job(
                spec, driver, joins, gridDataset, inputs, exchangingAliases, formulas, grouping.withSpace(cells));
    }

    /** The same joins and aggregates, with other groups, and a filter that reads no more than this job does. */
    public Job with(Optional<Expression> where, Grouping groups) {
        return new Job(spec, driver, joins, gridDataset, inputs, exchangingAliases, formulas.with(where), groups);
    }

    /** False if it, or the job whose stage it is, says {@code reuse: false}. */
    public boolean mayReuse() {
        return spec.mayReuse();
    }

    /** A copy of its text's keys and values, which are strings, lists and maps. */
    public Map<String, Object> toMap() {
        return spec.toMap();
    }

    /** Every stored dataset that it or its stages name, some perhaps twice. */
    public Stream<Dataset> datasets() {
        return withStages()
                .flatMap(job -> Streams.concat(
                                Stream.of(job.driver), job.joins.stream().map(Join::dataset), job.gridDataset.stream())
                        .filter(dataset -> job.stageOf(dataset).isEmpty()));
    }

    /** Those of {@link #datasets} that shape its result, whether or not they have cells. Before format 8, only those that give it groups. */
    public List<DatasetId> datasetsOfAxes() {
        if (!formats().isBeforeFormat8()) {
            return datasets().map(Dataset::id).toList();
        }
        return withStages()
                .flatMap(job -> Stream.concat(
                                job.gridDataset.stream(), Stream.of(job.driver).filter(_ -> job.keepsAxes()))
                        .filter(dataset -> job.stageOf(dataset).isEmpty()))
                .map(Dataset::id)
                .toList();
    }

    private boolean keepsAxes() {
        return spec.get("group").get("keep").isPresent()
                || spec.get("group").get("by").isPresent();
    }

    /** The stage that one of the datasets which it names stands for, unless that is stored. */
    public Optional<Stage> stageOf(Dataset dataset) {
        return Optional.ofNullable(inputs.get(dataset.name()));
    }

    /** Whether it regrids a zonal or global mean bilinearly. */
    public boolean regridsLoneColumnBilinearly() {
        return driver().schema().geometry() instanceof RectilinearGrid grid
                && grid.columns() == 1
                && GridExtents.of(grid).wraps()
                && spec().get("group")
                        .get("regrid")
                        .optional()
                        .filter(method -> method.text().equals("bilinear"))
                        .isPresent();
    }

    /** The stages that it names, and those that they name. Each comes after all that it names. */
    public Collection<Stage> stages() {
        Map<String, Stage> found = new LinkedHashMap<>();
        collectStages(found);
        return found.values();
    }

    private void collectStages(Map<String, Stage> found) {
        inputs.forEach((name, stage) -> {
            if (!found.containsKey(name)) {
                stage.job().collectStages(found);
                found.put(name, stage);
            }
        });
    }

    private Stream<Job> withStages() {
        return Stream.concat(Stream.of(this), stages().stream().map(Stage::job));
    }

    public JobFormulas formulas() {
        return formulas;
    }

    /** If so, the tiles of each trixel must be scanned in order of time, and all within one site. */
    public boolean hasRunningValues() {
        return !formulas.running().isEmpty();
    }

    /** Whether scans tell which of its regions hold a cell's centre. */
    public boolean notesOccupiedRegions() {
        return spaceGroups() instanceof SpaceGroups.Regions && formats().partialsNameRegions();
    }

    public JobFormats formats() {
        return spec.formats();
    }

    JobSpec spec() {
        return spec;
    }

    public Grouping grouping() {
        return grouping;
    }

    /** Whether the join, or the whole job, says {@code halo: exchange}. */
    public boolean exchangesHalo(Join join) {
        return exchangingAliases.contains(join.alias());
    }

    /** Refuses a job that looks further than its partners' halos, unless it says {@code halo: exchange}. */
    public void checkHalos() {
        withStages().forEach(Job::checkOwnHalos);
    }

    private void checkOwnHalos() {
        for (Join join : joins) {
            Halo declared = join.dataset().halo();
            if (!exchangesHalo(join) && !declared.covers(join.reach())) {
                Halo needed = declared.union(join.reach());
                throw new TrixelException(
                        ErrorCode.HALO_TOO_NARROW,
                        "Join '%s' reaches %s, but dataset '%s' declares a halo of %s. Widen it with 'trixel dataset "
                                + "alter %s --halo-km %d --halo-time %s', or add 'halo: exchange' to the job.",
                        join.alias(),
                        join.reach(),
                        join.dataset().name(),
                        declared,
                        join.dataset().name(),
                        Math.ceilDiv(needed.millimetres(), 1_000_000),
                        Durations.format(needed.millis()));
            }
        }
    }

    public Dataset driver() {
        return driver;
    }

    /** The one that its {@code grid} names, if that names one. */
    Optional<Dataset> gridDataset() {
        return gridDataset;
    }

    /** The driver's layers that the job uses, ascending. */
    public int[] driverLayers() {
        return driverLayers.clone();
    }

    /** How many of those one visit reads. */
    public int driverLayersAtOnce() {
        return driverLayersAtOnce;
    }

    /** Holds the stamps of all driving cells. {@link TimeRange#ALWAYS} if the driver is timeless. */
    public TimeRange time() {
        return grouping.stamps().stampsOf(grouping.time().range());
    }

    public Box region() {
        return grouping.region();
    }

    public List<Join> joins() {
        return joins;
    }

    public Optional<Expression> where() {
        return formulas.where();
    }

    /** Each once, however many entries use it. */
    public List<Aggregate> aggregates() {
        return formulas.aggregates();
    }

    public List<ComputeEntry> entries() {
        return formulas.entries();
    }

    /** A measure of the formulas' size, and so of the memory that evaluating them takes. */
    public int distinctSteps() {
        return distinctSteps;
    }

    /** Roughly, in the heap, without its datasets. */
    public long bytesHeld() {
        return bytesHeld + stages().stream().mapToLong(Stage::bytesHeld).sum();
    }

    long ownBytesHeld() {
        return bytesHeld;
    }

    /** How many values the axes of its {@link #layout} have between them. */
    public long axisValues() {
        return grouping.axisValues();
    }

    public TimeGroups timeGroups() {
        return grouping.time();
    }

    public SpaceGroups spaceGroups() {
        return grouping.space();
    }

    /** The same on every node, and in the result's order. The list is computed as it is read. */
    public List<Chunk> chunks(Tiling tiling) {
        return grouping.chunks(tiling);
    }

    /** The inverse of {@link Chunk#toLongs}. */
    public Chunk chunk(long[] longs) {
        return Chunk.of(grouping, longs);
    }

    /** The most groups that a chunk should have; a sparse one with more non-empty groups is to be halved. */
    public int groupsPerChunk() {
        return grouping.groupsPerChunk();
    }

    /** The size of the result's values. Only a sparse result is bounded by the driving cells. Saturates. */
    public long resultBytes(long drivingCellsAtMost) {
        long groups = grouping.isSparse()
                ? Math.min(
                        grouping.count(),
                        LongMath.saturatedMultiply(
                                drivingCellsAtMost,
                                spaceGroups() instanceof SwathCells
                                        ? grouping.by().count()
                                        : 1))
                : grouping.count();
        return LongMath.saturatedMultiply(
                groups, (long) Double.BYTES * entries().size());
    }

    public ResultLayout layout(long snapshot) {
        return layout(snapshot, Map.of());
    }

    /** @param overlaps from {@link HiddenOverlaps#of} */
    public ResultLayout layout(long snapshot, Map<String, Long> overlaps) {
        return new ResultLayout(
                RegionNames.axesOf(this).stream()
                        .map(axis -> axis instanceof ResultAxis.Time periods
                                        && driver().schema().isNoleap()
                                ? periods.asNoleap()
                                : axis)
                        .toList(),
                entries().stream()
                        .map(new EntryDescriber(this, new EntryMarks(this, overlaps))::describe)
                        .toList(),
                spec.text(),
                snapshot);
    }
}
