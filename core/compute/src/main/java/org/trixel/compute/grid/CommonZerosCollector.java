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
    /** After a step without such cells, so many are not examined. */
    private static final int STEPS_LEFT_ALONE = 7;

    private final Expression.Value[] values;
    private final CellClasses.Grain grain;
    private final CellCollector counted;
    private final GridCollector others;
    private final long[] zeros = new long[GridPatch.ROWS];
    private final long[] rest = new long[GridPatch.ROWS];
    private final ClassCounts zeroCounts = new ClassCounts();
    private long[] times = {};
    private int stepsToLeave;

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
        if (stepsToLeave > 0 || !findZeros(at, kept)) {
            stepsToLeave = stepsToLeave > 0 ? stepsToLeave - 1 : STEPS_LEFT_ALONE;
            others.add(at, kept);
            return;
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

    private boolean findZeros(GridStep at, long[] kept) {
        for (int i = 0; i < values.length; i++) {
            if (!at.findZeros(values[i], i == 0 ? kept : zeros, zeros)) {
                return false;
            }
        }
        return true;
    }

    @Override
    public void flush(GridLayout layout) {
        stepsToLeave = 0;
        others.flush(layout);
        counted.addCounted(layout, grain, zeroCounts, 0, times);
    }
}
