package org.trixel.compute.grid;

import java.util.List;
import org.trixel.compute.eval.ExpressionInputs;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.compute.scan.GroupRouter;
import org.trixel.compute.scan.ScanState;
import org.trixel.job.expression.Expression;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.GridPatch;

/**
 * A {@link GridCollector} for expressions of the driver's values and those of stencils, which exploits sparse data. Cells at which all those
 * values are zero are only counted, as in a {@link SparseCollector}. The others go to the collector that it wraps.
 */
final class CommonZerosCollector implements GridCollector {
    private final Expression.Value[] values;
    private final CellClasses.Grain grain;
    private final CellCollector counted;
    private final GridCollector others;
    private final long[] zeros = new long[GridPatch.ROWS];
    private final long[] rest = new long[GridPatch.ROWS];
    private final ClassCounts zeroCounts = new ClassCounts();
    private long[] times = {};

    /** For aggregates that no other collector suits. */
    static GridCollector of(List<ScanState.Target> targets, GroupRouter router) {
        ExpressionInputs inputs = ExpressionInputs.of(GroupRouter.argumentsOf(targets, List.of()));
        CellCollector cells = new CellCollector(targets, router);
        GridCollector others = DenseCollector.before(cells, null, targets, router);
        return inputs.areStoredOrPositional() && !inputs.values().isEmpty()
                ? new CommonZerosCollector(inputs, cells, others)
                : others;
    }

    private CommonZerosCollector(ExpressionInputs inputs, CellCollector counted, GridCollector others) {
        this.counted = counted;
        this.others = others;
        values = inputs.values().toArray(Expression.Value[]::new);
        grain = CellClasses.Grain.of(inputs);
    }

    @Override
    public void add(GridStep at, long[] kept) {
        long[] candidates = kept;
        for (Expression.Value value : values) {
            if (!at.findZeros(value, candidates, zeros)) {
                others.add(at, kept);
                return;
            }
            candidates = zeros;
        }
        RowBitmaps.subtract(kept, zeros, zeros, rest, 0);
        if (!RowBitmaps.isEmpty(rest)) {
            others.add(at, rest);
        }
        if (times.length == 0) {
            MemoryAccount.current().add(MemoryUse.FORMULAS, GridCollector.SCRATCH_BYTES / 3);
            times = new long[RowBitmaps.LIST_LENGTH];
        }
        zeroCounts.add(zeros);
        if (zeroCounts.isFull()) {
            counted.addCounted(at.layout(), grain, zeroCounts, 0, times);
        }
    }

    @Override
    public void flush(GridLayout layout) {
        others.flush(layout);
        counted.addCounted(layout, grain, zeroCounts, 0, times);
    }
}
