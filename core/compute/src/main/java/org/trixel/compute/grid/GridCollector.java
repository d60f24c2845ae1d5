package org.trixel.compute.grid;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.trixel.compute.eval.ExpressionInputs;
import org.trixel.compute.scan.GroupRouter;
import org.trixel.compute.scan.ScanState;
import org.trixel.job.expression.Expression;

/**
 * The aggregation operator of a {@link GridScanner}: adds the cells that pass the filter to the states of some of the
 * job's aggregates. {@link #of} divides the aggregates among the implementations, by the shape of their arguments.
 */
interface GridCollector {
    /** About how much memory a collector holds besides its programs. */
    int SCRATCH_BYTES = 96 << 10;

    /** Takes the cells of a row bitmap. It may hold some back until {@link #flush}. */
    void add(GridStep at, long[] cells);

    /** Called before the layout or the period changes. */
    void flush(GridLayout layout);

    /**
     * Makes the collectors for some aggregates. Arguments that read only one driver layer and the position share a
     * {@link SparseCollector} for that layer. Each product of a driver layer gets a {@link ProductCollector}, and all
     * other arguments share a {@link CellCollector}, behind a {@link BoxCollector} and a {@link CommonZerosCollector}. Each is wrapped in a {@link DenseCollector} unless it serves a
     * quantile. Aggregates of pairs share a {@link CellCollector} of their own.
     */
    static List<GridCollector> of(
            List<ScanState.Target> targets, List<ScanState.PairTarget> pairs, GroupRouter router) {
        Map<Expression.Value, List<ScanState.Target>> byLayer = new LinkedHashMap<>();
        List<GridCollector> collectors = new ArrayList<>();
        List<ScanState.Target> rest = new ArrayList<>();
        for (ScanState.Target target : targets) {
            Optional<Expression.Value> only = onlyDriverValue(target.argument());
            if (only.isPresent()) {
                byLayer.computeIfAbsent(only.get(), _ -> new ArrayList<>()).add(target);
            } else {
                ProductCollector.of(target, router).ifPresentOrElse(collectors::add, () -> rest.add(target));
            }
        }
        byLayer.forEach((value, served) -> collectors.add(
                DenseCollector.before(new SparseCollector(value, served, router), value, served, router)));
        if (!rest.isEmpty()) {
            collectors.add(BoxCollector.before(CommonZerosCollector.of(rest, router), rest, router));
        }
        if (!pairs.isEmpty()) {
            collectors.add(new CellCollector(List.of(), pairs, router));
        }
        return collectors;
    }

    private static Optional<Expression.Value> onlyDriverValue(Expression argument) {
        ExpressionInputs inputs = ExpressionInputs.of(argument);
        List<Expression.Value> values = inputs.values();
        return inputs.areStoredOrPositional()
                        && values.size() == 1
                        && values.getFirst().join() == Expression.Value.DRIVER
                ? Optional.of(values.getFirst())
                : Optional.empty();
    }
}
