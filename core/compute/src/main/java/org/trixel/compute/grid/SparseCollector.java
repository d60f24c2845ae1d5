package org.trixel.compute.grid;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.eval.ExpressionInputs;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.compute.scan.GroupRouter;
import org.trixel.compute.scan.ScanState;
import org.trixel.job.expression.Expression;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.Layer;
import org.trixel.piece.Patch;

/**
 * A {@link GridCollector} for expressions of one driver layer and the position, which visits only the cells that are
 * not zero. Zeros are only counted, by {@link CellClasses}. When the period ends, the expressions are evaluated for one
 * zero of each class, and the value is added as many times as were counted. Missing cells are treated likewise, if any
 * expression has a value for them.
 */
final class SparseCollector implements GridCollector {
    private final Expression.Value value;
    private final CellCollector cells;
    private final CellClasses.Grain grain;
    private final ClassCounts zeros = new ClassCounts();
    private final @Nullable ClassCounts missings;

    private final long[] chosen = new long[Layer.WORDS];
    private final long[] times = new long[Patch.MAX_CELLS];

    SparseCollector(Expression.Value value, List<ScanState.Target> targets, GroupRouter router) {
        List<Expression> arguments =
                targets.stream().map(ScanState.Target::argument).toList();
        MemoryAccount.current().add(MemoryUse.FORMULAS, GridCollector.SCRATCH_BYTES);
        this.value = value;
        cells = new CellCollector(targets, router);
        grain = CellClasses.Grain.of(ExpressionInputs.of(arguments));
        missings = arguments.stream().allMatch(argument -> argument.isMissingWith(value)) ? null : new ClassCounts();
    }

    @Override
    public void add(GridStep at, long[] kept) {
        DriverFrame frame = at.driver(value);
        int count = RowBitmaps.intersect(kept, frame.nonZero(), chosen);
        if (count > 0) {
            cells.addNonZeros(at.layout(), frame, chosen, count);
        }
        zeros.addAllBut(kept, frame.missing(), frame.nonZero());
        if (zeros.isFull()) {
            cells.addCounted(at.layout(), grain, zeros, 0, times);
        }
        if (missings != null && RowBitmaps.intersect(kept, frame.missing(), chosen) > 0) {
            missings.add(chosen);
            if (missings.isFull()) {
                cells.addCounted(at.layout(), grain, missings, Double.NaN, times);
            }
        }
    }

    @Override
    public void flush(GridLayout layout) {
        cells.flush(layout);
        cells.addCounted(layout, grain, zeros, 0, times);
        if (missings != null) {
            cells.addCounted(layout, grain, missings, Double.NaN, times);
        }
    }
}
