package org.trixel.job;

import com.google.common.math.LongMath;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.trixel.job.expression.Aggregate;
import org.trixel.job.expression.ComputeEntry;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.JobFormulas;
import org.trixel.job.group.Chunk;
import org.trixel.job.group.Grouping;
import org.trixel.job.group.SpaceGroups;
import org.trixel.job.group.TimeGroups;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.mesh.Box;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.result.ResultLayout;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Durations;
import org.trixel.model.time.TimeRange;
import org.trixel.model.work.YieldPoint;

/**
 * A bound job: its text is parsed, its names are resolved against the datasets, and it is known to make sense for them.
 * Every node that works on a job binds the same text to the same datasets, and so comes to the same joins, aggregates,
 * groups and chunks. It says nothing of where the cells are stored. Immutable and thread-safe.
 */
public final class Job {
    /** Every other character may be a node of an expression. */
    private static final long BYTES_PER_CHARACTER = 24;

    private final String text;
    private final Dataset driver;
    private final List<Join> joins;
    private final Set<String> exchangingAliases;
    private final JobFormulas formulas;
    private final Grouping grouping;
    private final int[] driverLayers;
    private final int distinctSteps;
    private final long bytesHeld;

    Job(
            String text,
            Dataset driver,
            List<Join> joins,
            Set<String> exchangingAliases,
            JobFormulas formulas,
            Grouping grouping) {
        this.text = text;
        this.driver = driver;
        this.joins = List.copyOf(joins);
        this.exchangingAliases = exchangingAliases;
        this.formulas = formulas;
        this.grouping = grouping;
        driverLayers = formulas.layersOf(Expression.Value.DRIVER);
        distinctSteps = formulas.distinctSteps();
        bytesHeld = BYTES_PER_CHARACTER * text.length() + grouping.space().bytesHeld();
    }

    /**
     * Refuses whatever is wrong with a job, except its reach: see {@link #checkHalos}.
     *
     * @param regionsGeoJson the content of {@link JobSpec#regionsFile}; ignored if the job names none
     */
    public static Job bind(
            JobSpec spec, @Nullable String regionsGeoJson, Function<String, Optional<Dataset>> datasets) {
        return new JobBinder(spec, datasets).bind(Objects.requireNonNullElse(regionsGeoJson, ""));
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

    /** The driver's layers that the job uses, ascending. */
    public int[] driverLayers() {
        return driverLayers.clone();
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
        return bytesHeld;
    }

    /** How many values the axes of its {@link #layout} have between them. */
    public long axisValues() {
        return grouping.time().count() + grouping.space().axisValues();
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

    /** The size of the result's values. Only a result by trixel is bounded by the driving cells. Saturates. */
    public long resultBytes(long drivingCellsAtMost) {
        long groups = grouping.isSparse() ? Math.min(grouping.count(), drivingCellsAtMost) : grouping.count();
        return LongMath.saturatedMultiply(
                groups, (long) Double.BYTES * entries().size());
    }

    public ResultLayout layout(long snapshot) {
        return new ResultLayout(
                grouping.axes(), entries().stream().map(this::describe).toList(), text, snapshot);
    }

    private ResultLayout.Entry describe(ComputeEntry entry) {
        YieldPoint.offer();
        Optional<Aggregate> bare = entry.expression() instanceof Expression.Aggregated(int index)
                ? Optional.of(aggregates().get(index))
                : Optional.empty();
        return new ResultLayout.Entry(
                entry.name(),
                entry.text(),
                bare.map(this::unitsOf).orElse(""),
                bare.filter(Job::isCount).isPresent(),
                entry.evaluate(index -> isCount(aggregates().get(index)) ? 0 : Double.NaN));
    }

    /** A count is written as an integer, and is 0 for an empty group, where any other aggregate is missing. */
    private static boolean isCount(Aggregate aggregate) {
        return switch (aggregate) {
            case Aggregate.Count _ -> true;
            case Aggregate.Min _,
                    Aggregate.Max _,
                    Aggregate.Sum _,
                    Aggregate.Mean _,
                    Aggregate.WeightedMean _,
                    Aggregate.Variance _,
                    Aggregate.StandardDeviation _,
                    Aggregate.Quantile _ -> false;
        };
    }

    private static boolean keepsUnits(Aggregate aggregate) {
        return switch (aggregate) {
            case Aggregate.Count _, Aggregate.Variance _ -> false;
            case Aggregate.Min _,
                    Aggregate.Max _,
                    Aggregate.Sum _,
                    Aggregate.Mean _,
                    Aggregate.WeightedMean _,
                    Aggregate.StandardDeviation _,
                    Aggregate.Quantile _ -> true;
        };
    }

    private static boolean keepsUnits(Match match) {
        return switch (match) {
            case Match.Cell _, Match.Nearest _, Match.Offset _ -> true;
            case Match.Reducing reducing ->
                switch (reducing.reduce()) {
                    case COUNT -> false;
                    case SUM, MEAN, MIN, MAX -> true;
                };
        };
    }

    private String unitsOf(Aggregate aggregate) {
        if (!keepsUnits(aggregate) || !(aggregate.argument() instanceof Expression.Value value)) {
            return "";
        }
        if (value.join() == Expression.Value.DRIVER) {
            return unitsOf(driver.schema(), value.layer());
        }
        Join join = joins.get(value.join());
        return keepsUnits(join.match()) ? unitsOf(join.dataset().schema(), value.layer()) : "";
    }

    private static String unitsOf(Schema schema, int layer) {
        int end = 0;
        for (Variable variable : schema.variables()) {
            end += variable.layerCount();
            if (layer < end) {
                return variable.units();
            }
        }
        throw new IllegalArgumentException("No variable has layer " + layer);
    }
}
