package org.trixel.compute.reuse;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.trixel.compute.eval.ExpressionInputs;
import org.trixel.compute.state.Moments;
import org.trixel.compute.state.StatePlan;
import org.trixel.job.Job;
import org.trixel.job.expression.Expression;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.piece.Patch;
import org.trixel.piece.codec.BlockBounds;

/**
 * One way to summarise a job's days: which parts of its {@code where} go into the summary as they are written, and which
 * are left open, so that it serves other jobs too. Jobs with the same {@link #digest} share summaries. Immutable.
 *
 * @param measured the driver's value without which no aggregate takes a cell, if there is one
 * @param outliers names the {@link Outliers} that go with a summary, if its aggregates can be corrected by those
 * @param filter the conjuncts that a summary's scan applies: all but the thresholds
 */
record DayRecipe(
        HashCode digest,
        Optional<HashCode> outliers,
        Optional<Expression.Value> measured,
        ValueThresholds thresholds,
        Optional<ClassCondition> classes,
        List<Expression> filter,
        boolean maySubtract) {
    /** The one that serves most jobs comes first, and the last leaves nothing open. None if boxes and days do not suit it. */
    static List<DayRecipe> allOf(Job job) {
        Map<Expression, Set<Moments.Part>> moments =
                new StatePlan(job.aggregates()).onlyMoments().orElse(Map.of());
        if (moments.isEmpty()
                || !(job.driver().schema().geometry() instanceof RectilinearGrid)
                || job.driver().schema().isTimeless()
                || !job.formulas().loops().names().isEmpty()
                || !job.formulas().selections().isEmpty()
                || job.formulas().readsCellCoordinates()
                || !job.grouping().by().axes().isEmpty()
                || !BoxGroups.suit(job)) {
            return List.of();
        }
        Optional<Expression.Value> measured = ExpressionInputs.of(List.copyOf(moments.keySet())).values().stream()
                .filter(value -> value.join() == Expression.Value.DRIVER
                        && moments.keySet().stream().allMatch(argument -> argument.isMissingWith(value)))
                .findFirst();
        ValueThresholds thresholds = measured.map(value -> ValueThresholds.among(conjunctsOf(job), value))
                .orElse(ValueThresholds.NONE);
        DayRecipe open = of(job, moments, measured, thresholds, ClassCondition.among(conjunctsOf(job), job));
        DayRecipe literal = of(job, moments, measured, ValueThresholds.NONE, Optional.empty());
        return open.digest.equals(literal.digest) ? List.of(literal) : List.of(open, literal);
    }

    private static List<Expression> conjunctsOf(Job job) {
        return job.where().map(Expression::conjuncts).orElse(List.of());
    }

    private static DayRecipe of(
            Job job,
            Map<Expression, Set<Moments.Part>> moments,
            Optional<Expression.Value> measured,
            ValueThresholds thresholds,
            Optional<ClassCondition> classes) {
        List<Expression> filter = new ArrayList<>(conjunctsOf(job));
        filter.removeAll(thresholds.conditions());
        List<Expression> fixed = new ArrayList<>(filter);
        classes.ifPresent(open -> fixed.removeAll(open.conditions()));
        HashCode digest = SummaryKeys.of(
                "day",
                job.grouping().stamps(),
                Lists.transform(job.joins(), join -> List.of(join.match(), join.eligibility())),
                moments.keySet().stream().map(SummaryKeys::describe).toList(),
                List.copyOf(moments.values()),
                fixed.stream().map(SummaryKeys::describe).sorted().toList(),
                classes.map(open -> SummaryKeys.describe(open.value())).orElse(""));
        boolean maySubtract = moments.values().stream().allMatch(Moments.SUBTRACTABLE_PARTS::containsAll);
        boolean hasOutliers = maySubtract
                && !thresholds.conditions().isEmpty()
                && ExpressionInputs.of(List.copyOf(moments.keySet())).inputs().size() == 1;
        HashCode outliers = SummaryKeys.of(
                digest,
                classes.map(ClassCondition::passing),
                Double.isFinite(thresholds.kept().least()),
                Double.isFinite(thresholds.kept().limit()));
        return new DayRecipe(
                digest,
                Optional.of(outliers).filter(_ -> hasOutliers),
                measured,
                thresholds,
                classes,
                filter,
                maySubtract);
    }

    /** The conjuncts that keep just those of a summary's cells which the thresholds reject. */
    Stream<Expression> rejection() {
        return Stream.concat(Stream.of(thresholds.rejection()), filter.stream());
    }

    BitSet passingClasses() {
        return classes.map(ClassCondition::passing).orElseGet(BitSet::new);
    }

    /** Those of the patches in which the thresholds may reject a cell. */
    List<Patch> doubtful(List<Patch> patches) {
        return thresholds.conditions().isEmpty()
                ? List.of()
                : patches.stream()
                        .filter(patch -> thresholds.mayReject(boundsOf(patch)))
                        .toList();
    }

    /** Whether the {@link #doubtful} patches have at most this share of the cells that a scan without summaries would read. */
    boolean isCheapToCorrect(List<Patch> patches, double share) {
        List<Patch> doubtful = doubtful(patches);
        return doubtful.isEmpty()
                || (maySubtract
                        && cellsOf(doubtful)
                                <= share
                                        * cellsOf(Iterables.filter(
                                                patches, patch -> thresholds.mayPass(boundsOf(patch)))));
    }

    private BlockBounds boundsOf(Patch patch) {
        return patch.bounds(measured.orElseThrow().layer());
    }

    static long cellsOf(Iterable<Patch> patches) {
        long cells = 0;
        for (Patch patch : patches) {
            cells += (long) patch.cellCount() * patch.stepCount();
        }
        return cells;
    }
}
