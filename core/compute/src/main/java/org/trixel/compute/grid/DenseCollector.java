package org.trixel.compute.grid;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.dense.CellStrips;
import org.trixel.compute.dense.NarrowTotals;
import org.trixel.compute.dense.RowBands;
import org.trixel.compute.dense.StripTotals;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.compute.scan.GroupRouter;
import org.trixel.compute.scan.ScanState;
import org.trixel.compute.state.Moments;
import org.trixel.job.expression.Expression;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.GridPatch;

/**
 * Chooses, step by step, between the vectorised fast paths and a collector of single cells, which it wraps. It takes
 * the steps at which many neighbouring cells have to be visited. A stored layer without arithmetic goes to
 * {@link NarrowTotals} if its values suit, and anything else to a {@link StripCollector}. Steps that are sparse, or
 * that both decline, go to the wrapped collector. The fast paths' memory is taken only when they are first used.
 */
final class DenseCollector implements GridCollector {
    /** A layer is sparse if more than one in so many of its kept values is zero. */
    private static final int MAX_ZEROS = 8;
    /** A layer that was found sparse is not examined again for this many steps. */
    private static final int STEPS_LEFT_ALONE = 24;

    private static final int MIN_CELLS = 16;

    /** About the memory of one {@link NarrowTotals}, or that which the strips of all aggregates share. */
    private static final int TOTALS_BYTES = 160 << 10;

    private final List<ScanState.Target> targets;
    private final GroupRouter router;
    private final Expression.@Nullable Value sparse;
    private final GridCollector others;
    private final boolean suitsNarrow;
    private final boolean suitsStrips;
    private final long[] chosen = new long[GridPatch.ROWS];
    private final long[] zeros = new long[GridPatch.ROWS];

    private @Nullable RowBands bands;
    private @Nullable GridLayout layoutOfBands;
    private @Nullable NarrowTotals narrow;
    private @Nullable StripCollector strips;
    private int stepsToLeave;

    /** @param sparse the driver's value whose zeros the other collector need not visit, if any */
    static GridCollector before(
            GridCollector others,
            Expression.@Nullable Value sparse,
            List<ScanState.Target> targets,
            GroupRouter router) {
        return targets.stream().allMatch(target -> target.state() instanceof Moments)
                ? new DenseCollector(others, sparse, targets, router)
                : others;
    }

    private DenseCollector(
            GridCollector others,
            Expression.@Nullable Value sparse,
            List<ScanState.Target> targets,
            GroupRouter router) {
        this.others = others;
        this.sparse = sparse;
        this.targets = targets;
        this.router = router;
        suitsNarrow = targets.size() == 1
                && targets.getFirst().argument().equals(sparse)
                && NarrowTotals.supports(targets.getFirst().state());
        suitsStrips = targets.stream()
                .allMatch(target -> StripTotals.supports(target.state()) && StripCollector.suits(target.argument()));
    }

    @Override
    public void add(GridStep at, long[] kept) {
        if (stepsToLeave > 0) {
            stepsToLeave--;
        } else if (sparse == null ? addStrips(at, kept) : addIfDense(at, at.driver(sparse), kept)) {
            return;
        }
        others.add(at, kept);
    }

    private boolean addIfDense(GridStep at, DriverFrame frame, long[] kept) {
        if (frame.layer().hasOnlyNonZeros(frame.step())) {
            return RowBitmaps.count(kept) >= MIN_CELLS && (addNarrow(at, frame, kept) || addStrips(at, kept));
        }
        long[] nonZero = frame.nonZero();
        long[] missing = frame.missing();
        int count = 0;
        int zeroCount = 0;
        for (int row = 0; row < GridPatch.ROWS; row++) {
            chosen[row] = kept[row] & nonZero[row];
            zeros[row] = kept[row] & ~(nonZero[row] | missing[row]);
            count += Long.bitCount(chosen[row]);
            zeroCount += Long.bitCount(zeros[row]);
        }
        if (MAX_ZEROS * zeroCount > count + zeroCount) {
            stepsToLeave = STEPS_LEFT_ALONE;
            return false;
        }
        if (count < MIN_CELLS) {
            return false;
        }
        if (!addNarrow(at, frame, chosen)) {
            return addStrips(at, kept);
        }
        if (zeroCount > 0) {
            others.add(at, zeros);
        }
        return true;
    }

    private boolean addNarrow(GridStep at, DriverFrame frame, long[] cells) {
        if (!suitsNarrow) {
            return false;
        }
        RowBands bands = bandsOf(at.layout());
        if (narrow == null) {
            MemoryAccount.current().add(MemoryUse.FORMULAS, TOTALS_BYTES);
            narrow = new NarrowTotals((Moments) targets.getFirst().state(), router, bands);
        }
        return narrow.add(frame.layer(), frame.step(), cells);
    }

    private boolean addStrips(GridStep at, long[] kept) {
        if (!suitsStrips || !CellStrips.areReady()) {
            return false;
        }
        RowBands bands = bandsOf(at.layout());
        if (strips == null) {
            MemoryAccount.current().add(MemoryUse.FORMULAS, TOTALS_BYTES);
            strips = new StripCollector(targets, router, bands);
        }
        return strips.add(at, kept);
    }

    private RowBands bandsOf(GridLayout layout) {
        if (bands == null) {
            bands = new RowBands();
        }
        if (layout != layoutOfBands) {
            CellClasses classes = layout.classes(CellClasses.Grain.GROUP);
            bands.set(classes::endOfBand, classes::startsIn);
            layoutOfBands = layout;
        }
        return bands;
    }

    @Override
    public void flush(GridLayout layout) {
        others.flush(layout);
        if (narrow != null) {
            narrow.drain();
        }
        if (strips != null) {
            strips.drain();
        }
    }
}
