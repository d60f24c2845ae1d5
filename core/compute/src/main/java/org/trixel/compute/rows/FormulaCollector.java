package org.trixel.compute.rows;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.groups.GroupSink;
import org.trixel.compute.scan.GroupRouter;
import org.trixel.compute.scan.ScanState;
import org.trixel.compute.state.Moments;

/** The general {@link Collector}, for any expression and any state. It evaluates a {@link Formula}, and hands on its registers. */
final class FormulaCollector implements Collector {
    private final Formula formula;
    private final List<ScanState.Target> targets;
    private final List<ScanState.PairTarget> pairs;
    private final ValueLists lists;

    /** By target. Null if its state takes values one by one. */
    private final @Nullable ColumnMoments[] totals;

    private final RestCounts[] rests;

    FormulaCollector(
            ScanState state,
            List<ScanState.Target> targets,
            List<ScanState.PairTarget> pairs,
            Walk walk,
            Formula.Leaves leaves) {
        this.targets = targets;
        this.pairs = pairs;
        formula = new Formula(GroupRouter.argumentsOf(targets, pairs), pairs.isEmpty(), walk.line, leaves);
        lists = new ValueLists(state, walk);
        GroupSink sink = new GroupSink(state);
        totals = targets.stream()
                .map(target ->
                        target.state() instanceof Moments moments && moments.needsOnly(ColumnMoments.SUPPORTED_PARTS)
                                ? new ColumnMoments(moments, walk, sink)
                                : null)
                .toArray(ColumnMoments[]::new);
        rests = targets.stream()
                .map(target -> new RestCounts(target.state(), walk, sink))
                .toArray(RestCounts[]::new);
    }

    @Override
    public void load() {
        formula.run();
        for (int i = 0; i < totals.length; i++) {
            if (totals[i] != null) {
                totals[i].load(formula.register(i), formula.entries);
            }
        }
    }

    @Override
    public void add() {
        for (int i = 0; i < totals.length; i++) {
            ColumnMoments moments = totals[i];
            if (moments == null || !moments.tryToAdd(formula.register(i), formula.entries)) {
                lists.add(targets.get(i).state(), formula.register(i), formula.entries);
            }
            double rest = formula.restValue(i);
            if (!Double.isNaN(rest)
                    && !(rest == 0 && moments != null && moments.tryToAddZeros(formula.rest, formula.entries))) {
                rests[i].add(rest, formula.rest, formula.entries);
            }
        }
        for (int i = 0, output = totals.length; i < pairs.size(); i++, output += 2) {
            lists.add(pairs.get(i).state(), formula.register(output), formula.register(output + 1), formula.entries);
        }
    }

    @Override
    public void flush() {
        for (int i = 0; i < totals.length; i++) {
            if (totals[i] != null) {
                totals[i].flush();
            }
            rests[i].flush();
        }
    }
}
