package org.trixel.compute.grid;

import java.util.EnumSet;
import java.util.Set;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.compute.scan.GroupRouter;
import org.trixel.compute.scan.ScanState;
import org.trixel.compute.state.Moments;
import org.trixel.job.expression.Expression;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Layer;
import org.trixel.piece.codec.value.FrameReader;
import org.trixel.piece.codec.value.OctetAdder;

/**
 * A fast path for the count and sum of a driver's stored layer, as in {@code mean(rain.rate)}, which takes a run of steps
 * at a time. Cells are counted from bitmaps. Values are added as plain doubles, one for each column of a band of
 * {@link CellClasses}, and groups are looked up only at the end.
 *
 * <p>Nothing rounds: each frame says what power of two divides its values and how large they can be, and the
 * {@link ColumnSums} are drained before one could need more bits than a double has. Values with many digits, such as
 * those with a scale and an offset, are split in two.
 */
final class ColumnTotals {
    private static final Set<Moments.Part> SUPPORTED_PARTS = EnumSet.of(Moments.Part.SUM);
    /** A value is split unless a column could take it at this many steps. */
    private static final int STEPS_TO_FIT = 8;
    /** A split value's high part is a multiple of this share of the power of two below the frame's bound. */
    private static final double HIGH_QUANTUM = 0x1p-34;
    /** Adding this many quanta rounds a value to a whole number of them. */
    private static final double SPLITTER = 0x1.8p52;
    /** Keeps all of that well within the range of doubles. */
    private static final double MAX_VALUE = 0x1p900;

    /** With fewer steps in a period, sums by rank cost more to fold than they save. */
    private static final int MIN_STEPS_TO_DEFER = 3;

    private final Expression.Value value;
    private final Moments state;
    private final GroupRouter router;
    private final ClassCounts counts = new ClassCounts();
    private final ColumnSums highs = new ColumnSums();
    private final ColumnSums lows = new ColumnSums();
    private final OctetAdder adder;
    private final double[] bounds = new double[2];
    private final double[] totals = new double[GridPatch.MAX_CELLS];
    private final int[] places = new int[RowBitmaps.LIST_LENGTH];
    private final long[] times = new long[RowBitmaps.LIST_LENGTH];

    /** @param range of the values that it takes, which must be all unless the state has sums */
    ColumnTotals(ScanState.Target target, ValueRange range, GroupRouter router) {
        MemoryAccount.current().add(MemoryUse.FORMULAS, GridCollector.SCRATCH_BYTES);
        this.router = router;
        value = (Expression.Value) target.argument();
        state = (Moments) target.state();
        adder = new OctetAdder(range.least(), range.limit(), highs.sums, lows.sums, counts.bitmaps());
    }

    static boolean supports(ScanState.Target target) {
        return target.argument() instanceof Expression.Value value
                && value.join() == Expression.Value.DRIVER
                && target.state() instanceof Moments moments
                && moments.needsOnly(SUPPORTED_PARTS);
    }

    /**
     * Takes a run of steps that read the same layer, and returns a bit for each that it leaves to the caller.
     *
     * @param kept a row bitmap for each step of the patch
     */
    int add(GridStep at, int from, int to, long[] kept) {
        CellClasses classes = at.layout().classes(CellClasses.Grain.GROUP);
        Layer layer = at.driver(value).layer();
        int declined = 0;
        for (int step = from; step < to; step++) {
            FrameReader frame = layer.frame(step);
            if (frame == null || !add(classes, frame, kept, step * GridPatch.ROWS, to - from >= MIN_STEPS_TO_DEFER)) {
                declined |= 1 << step;
            }
        }
        return declined;
    }

    private boolean add(CellClasses classes, FrameReader frame, long[] kept, int from, boolean mayDefer) {
        if (adder.select(frame, kept, from, counts.nextStart()) && state.needsSums()) {
            double finest = frame.quantum(bounds);
            double largest = -bounds[0] > bounds[1] ? -bounds[0] : bounds[1];
            int rows = classes.tallestBand();
            boolean isWhole = ColumnSums.areExact(finest, largest * (rows * STEPS_TO_FIT));
            double coarse = isWhole ? finest : Math.ulp(largest) * (HIGH_QUANTUM / Math.ulp(1.0));
            double highReach = (largest + coarse) * rows;
            double lowReach = isWhole ? 0 : coarse * rows;
            if (!(largest < MAX_VALUE && finest > 0 && ColumnSums.areExact(finest, lowReach))) {
                return false;
            }
            if (!highs.hasRoomFor(coarse, highReach) || !isWhole && !lows.hasRoomFor(finest, lowReach)) {
                drain(classes);
                adder.select(frame, kept, from, counts.nextStart());
            }
            highs.reserve(coarse, highReach);
            if (!isWhole) {
                lows.reserve(finest, lowReach);
            }
            adder.add(frame, bounds, classes.firstPlaces(), isWhole ? 0 : SPLITTER * coarse, mayDefer);
        }
        counts.addNext();
        if (counts.isFull()) {
            drain(classes);
        }
        return true;
    }

    /** Called before the layout or the period changes. */
    void flush(GridLayout layout) {
        if (!counts.isEmpty()) {
            drain(layout.classes(CellClasses.Grain.GROUP));
        }
    }

    private void drain(CellClasses classes) {
        adder.fold(classes.firstPlaces());
        int count = counts.drain(classes, places, times);
        router.withGroupIndexes(places, count, groupIndexes -> state.addCounts(groupIndexes, times, count));
        drainClasses(highs, classes, count);
        drainClasses(lows, classes, count);
        drainColumns(highs);
        drainColumns(lows);
    }

    /** Only a class that has counted cells can have a sum. */
    private void drainClasses(ColumnSums sums, CellClasses classes, int count) {
        if (!sums.isEmpty() && sums.addUpExactly()) {
            sums.drainClasses(classes, places, count, totals);
            addTotals(count);
        }
    }

    private void drainColumns(ColumnSums sums) {
        if (!sums.isEmpty()) {
            addTotals(sums.drainColumns(places, totals));
        }
    }

    private void addTotals(int count) {
        router.withGroupIndexes(places, count, groupIndexes -> state.addSums(groupIndexes, totals, count));
    }
}
