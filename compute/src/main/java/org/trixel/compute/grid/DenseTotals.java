package org.trixel.compute.grid;

import java.util.Arrays;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.compute.scan.Router;
import org.trixel.compute.state.Moments;
import org.trixel.storage.codec.Bits;
import org.trixel.storage.piece.GridPatch;
import org.trixel.storage.piece.Layer;

/**
 * Totals of a dense float32 layer for each cell, over steps whose non-zero cells are the same. The loops are plain
 * additions over whole arrays, which the JIT compiles to vector instructions, and groups are looked up only at the end.
 *
 * <p>They never round. A step is taken only if its values lie below a <i>ceiling</i> and are multiples of 2^-48 of it, so
 * 32 of them add up to 53 bits at most. A square is split at 2^-47 of the ceiling's square, and each part likewise.
 */
final class DenseTotals {
    /** Below this share of the non-zeros, or this number, it is quicker to pick the kept values one by one. */
    private static final int LEAST_SHARE = 16;

    private static final int FEWEST_CELLS = 32;
    /** After a period with this many steps alike, the next is taken from its first step on. */
    private static final int FEWEST_STEPS = 3;

    private static final double FINEST_QUANTUM = 0x1p-48;
    /** Adding this multiple of a power of two, and taking it away again, rounds to a multiple of 2^-47 of that power. */
    private static final double SPLITTER = 0x1.8p5;

    private final Moments state;
    private final Router router;
    private final ClassCounts counts = new ClassCounts();
    /** The non-zero cells of the last step. Totals are by rank among them. */
    private final long[] cells = new long[GridPatch.ROWS];

    private final long[] keptByRank = new long[Bits.WORDS + 1];
    private final double[] bounds = new double[2];
    private final float[] values = new float[GridPatch.MAX_CELLS];
    private final double[] sums = new double[GridPatch.MAX_CELLS];
    private final double[] highSquares;
    private final double[] lowSquares;
    private final int[] places = new int[RowBitmaps.LIST_LENGTH];
    private final long[] times;
    private int cellCount;
    private int stepsAlike;
    private double ceiling;

    /** @param times scratch space for a count for each cell */
    DenseTotals(Moments state, Router router, long[] times) {
        this.state = state;
        this.router = router;
        this.times = times;
        highSquares = new double[state.needsSquares() ? GridPatch.MAX_CELLS : 0];
        lowSquares = new double[highSquares.length];
    }

    /** Takes {@code count} of the frame's non-zero cells, or returns false and leaves them to the caller. */
    boolean add(GridLayout layout, DriverFrame frame, long[] kept, int count) {
        if (!Arrays.equals(frame.nonZero(), cells)) {
            // Totals pay only if they last, which one step cannot show.
            drain(layout);
            System.arraycopy(frame.nonZero(), 0, cells, 0, cells.length);
            cellCount = 0;
            return false;
        }
        stepsAlike++;
        if (cellCount == 0) {
            cellCount = RowBitmaps.count(cells);
        }
        if (state.needsSums()) {
            if (count < Math.max(FEWEST_CELLS, cellCount / LEAST_SHARE) || !addsExactly(frame.layer(), frame.step())) {
                return false;
            }
            Bits.extract(kept, cells, keptByRank);
            addValues(frame.layer().floats(frame.step(), keptByRank, values));
        }
        counts.add(kept);
        if (counts.isFull()) {
            drain(layout);
        }
        return true;
    }

    private boolean addsExactly(Layer layer, int step) {
        layer.bound(step, bounds);
        double largest = Math.max(-bounds[0], bounds[1]);
        if (counts.isEmpty()) {
            // With room for later steps to be a few times larger.
            ceiling = Math.scalb(1.0, Math.getExponent(largest) + 3);
        }
        double quantum = layer.floatQuantum(step);
        return quantum > 0 && largest < ceiling && quantum >= ceiling * FINEST_QUANTUM;
    }

    private void addValues(int count) {
        for (int i = 0; i < count; i++) {
            sums[i] += values[i];
        }
        if (state.needsSquares()) {
            addSquares(count, SPLITTER * ceiling * ceiling);
        }
    }

    private void addSquares(int count, double splitter) {
        for (int i = 0; i < count; i++) {
            double square = (double) values[i] * values[i];
            double high = square + splitter - splitter;
            highSquares[i] += high;
            lowSquares[i] += square - high;
        }
    }

    /** Called before the layout or the period changes. */
    void flush(GridLayout layout) {
        drain(layout);
        if (stepsAlike < FEWEST_STEPS) {
            Arrays.fill(cells, 0);
        }
        stepsAlike = 0;
    }

    private void drain(GridLayout layout) {
        if (counts.isEmpty()) {
            return;
        }
        int classes = counts.drain(layout.classes(Classes.Grain.GROUP), places, times);
        router.withSlots(places, classes, slots -> state.addCounts(slots, times, classes));
        if (state.needsSums()) {
            RowBitmaps.listPlaces(cells, places, 0);
            router.withSlots(places, cellCount, this::addTotals);
            Arrays.fill(sums, 0, cellCount, 0);
            Arrays.fill(highSquares, 0);
            Arrays.fill(lowSquares, 0);
        }
    }

    private void addTotals(int[] slots) {
        state.addSums(slots, sums, cellCount);
        if (state.needsSquares()) {
            state.addSquares(slots, highSquares, cellCount);
            state.addSquares(slots, lowSquares, cellCount);
        }
    }
}
