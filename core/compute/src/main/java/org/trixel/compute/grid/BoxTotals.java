package org.trixel.compute.grid;

import java.util.List;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.compute.scan.GroupRouter;
import org.trixel.compute.state.Moments;
import org.trixel.compute.stencil.StripBins;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.GridPatch;

/** The count and the sum of one expression of a {@link BoxCollector}. Groups are looked up only when those are drained. */
final class BoxTotals {
    /** With more strays at one step, the ceiling is lowered. */
    private static final int TOLERATED_STRAYS = 64;

    private final Moments state;
    private final GroupRouter router;
    private final ClassCounts counts = new ClassCounts();
    private final StripBins bins = new StripBins();
    private final long[] taken = new long[GridPatch.ROWS];
    private final int[] places = new int[RowBitmaps.LIST_LENGTH];
    private final long[] times = new long[RowBitmaps.LIST_LENGTH];
    private final double[] numbers = new double[RowBitmaps.LIST_LENGTH];

    BoxTotals(Moments state, GroupRouter router) {
        MemoryAccount.current().add(MemoryUse.FORMULAS, StripBins.BYTES + GridCollector.SCRATCH_BYTES / 2);
        this.state = state;
        this.router = router;
    }

    /** The kept cells outside the strips that have values are zeros. See {@link StripBins#add}. */
    void add(double[] values, int[] rows, long[] kept, CellClasses classes) {
        System.arraycopy(kept, 0, taken, 0, taken.length);
        double ceiling = bins.ceiling();
        if (bins.add(values, rows, classes.firstPlaces(), taken)) {
            int strays = bins.takeStrays(values, rows, places, numbers);
            router.add(places, strays, List.of(new GroupRouter.Feed(state, numbers)));
            ceiling = bins.ceilingFor(numbers, strays, strays > TOLERATED_STRAYS);
        }
        counts.add(taken);
        if (counts.isFull() || bins.isFull() || ceiling != bins.ceiling()) {
            drain(classes, ceiling);
        }
    }

    void flush(GridLayout layout) {
        if (!counts.isEmpty()) {
            drain(layout.classes(CellClasses.Grain.GROUP), bins.ceiling());
        }
    }

    private void drain(CellClasses classes, double nextCeiling) {
        int count = counts.drain(classes, places, times);
        router.withGroupIndexes(places, count, groupIndexes -> state.addCounts(groupIndexes, times, count));
        for (double[] sums : List.of(bins.highs, bins.lows)) {
            classes.drain(sums, places, count, numbers);
            if (state.needsSums()) {
                router.withGroupIndexes(places, count, groupIndexes -> state.addSums(groupIndexes, numbers, count));
            }
        }
        bins.restart(nextCeiling);
    }
}
