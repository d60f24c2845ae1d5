package org.trixel.compute.grid;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.compute.scan.GroupRouter;
import org.trixel.compute.scan.ScanState;
import org.trixel.compute.state.Moments;
import org.trixel.job.Job;
import org.trixel.job.expression.Expression;
import org.trixel.piece.GridPatch;

/**
 * The operators of a {@link GridScanner}: a {@link GridFilter}, and what adds the cells that pass it. It takes a
 * <i>run</i> of a patch's steps at a time, all of one period and category and of the same layers. {@link ColumnTotals}
 * get the whole run, and {@link GridCollector}s get it step by step.
 */
final class GridPipeline {
    /** Totals, and the collector of the steps that they decline, which is made only if there are any. */
    private static final class Summed {
        final ScanState.Target target;
        final ColumnTotals totals;

        @Nullable
        GridCollector fallback;

        Summed(ScanState.Target target, ColumnTotals totals) {
            this.target = target;
            this.totals = totals;
        }
    }

    private final GroupRouter router;
    private final GridFilter filter;
    /** The rest of {@code where}, which the only totals test for themselves. */
    private final GridFilter thresholds;

    private final Summed[] summed;
    private final GridCollector[] collectors;
    private final long[] kept = new long[GridPatch.ROWS];
    private final long[] keptBySteps;

    GridPipeline(Job job, ScanState state, GroupRouter router) {
        this.router = router;
        List<ScanState.Target> stored = state.targets().stream()
                .filter(each -> ColumnTotals.sumOf(each, job).isPresent())
                .toList();
        List<ScanState.Target> others = state.targets().stream()
                .filter(each -> ColumnTotals.sumOf(each, job).isEmpty())
                .toList();
        collectors = GridCollector.of(others, state.pairTargets(), router).toArray(GridCollector[]::new);
        boolean isOneSum = collectors.length == 0
                && stored.size() == 1
                && stored.getFirst().argument() instanceof Expression.Value
                && ((Moments) stored.getFirst().state()).needsSums();
        List<Expression> tested = new ArrayList<>();
        List<Expression> rest = new ArrayList<>();
        List<ThresholdRange> ranges = new ArrayList<>();
        for (Expression part : job.where().map(Expression::conjuncts).orElse(List.of())) {
            boolean isRange = isOneSum
                    && ThresholdRange.of(part, stored.getFirst().argument())
                            .map(ranges::add)
                            .isPresent();
            (isRange ? tested : rest).add(part);
        }
        filter = tested.isEmpty() ? GridFilter.ofAll(job.where().stream().toList()) : GridFilter.ofAll(rest);
        thresholds = GridFilter.ofAll(tested);
        ThresholdRange range = ranges.stream().reduce(ThresholdRange.ALL, ThresholdRange::intersection);
        summed = stored.stream()
                .map(target -> new Summed(
                        target,
                        new ColumnTotals(
                                ColumnTotals.sumOf(target, job).orElseThrow(),
                                (Moments) target.state(),
                                range,
                                router)))
                .toArray(Summed[]::new);
        keptBySteps = new long[summed.length == 0 ? 0 : GridPatch.MAX_STEPS * GridPatch.ROWS];
    }

    /** The cursor stands at the run's first step, and is left at any of them. */
    void add(GridStep at, int from, int to) {
        if (summed.length == 0) {
            for (int step = from; step < to; step++) {
                at.moveTo(step);
                if (filter.select(at, kept)) {
                    collect(at);
                }
            }
            return;
        }
        long[] bySteps = filter.selectSteps(at, from, to, keptBySteps);
        int first = from;
        // A layer that the filter makes unnecessary is never read.
        while (first < to && !RowBitmaps.select(at.section(), bySteps, first * GridPatch.ROWS, kept)) {
            first++;
        }
        for (int i = 0; first < to && i < summed.length; i++) {
            for (int left = summed[i].totals.add(at, first, to, bySteps); left != 0; left &= left - 1) {
                if (moveTo(at, Integer.numberOfTrailingZeros(left), bySteps)) {
                    thresholds.narrow(at, kept);
                    fallbackOf(summed[i]).add(at, kept);
                }
            }
        }
        for (int step = first; collectors.length > 0 && step < to; step++) {
            if (moveTo(at, step, bySteps)) {
                collect(at);
            }
        }
    }

    private GridCollector fallbackOf(Summed each) {
        if (each.fallback == null) {
            each.fallback =
                    GridCollector.of(List.of(each.target), List.of(), router).getFirst();
        }
        return each.fallback;
    }

    /** Returns whether any cell is kept there. */
    private boolean moveTo(GridStep at, int step, long[] bySteps) {
        at.moveTo(step);
        return RowBitmaps.select(at.section(), bySteps, step * GridPatch.ROWS, kept);
    }

    private void collect(GridStep at) {
        for (GridCollector collector : collectors) {
            collector.add(at, kept);
        }
    }

    /** Called before the layout or the period changes. */
    void flush(GridLayout layout) {
        for (Summed each : summed) {
            each.totals.flush(layout);
            if (each.fallback != null) {
                each.fallback.flush(layout);
            }
        }
        for (GridCollector collector : collectors) {
            collector.flush(layout);
        }
    }
}
