package org.trixel.compute.stencil;

import java.util.Arrays;
import org.trixel.compute.exact.ExactSums;
import org.trixel.job.join.Reduce;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.GridPatch;

/**
 * The counts, sums and means of a {@link StencilReducer}. Sums are exact, and rounded once. Plain doubles do if the canvas's bounds
 * prove that none rounds. Otherwise each value is split into a high and a low part, and if those could round too, each partner goes to
 * {@link ExactSums}. So do the totals of several steps. Not thread-safe.
 */
final class StencilSums {
    static final double MAX_QUANTA = 0x1p52;
    /** Adding this many quanta rounds a value to a whole number of them. */
    private static final double SPLITTER = 0x1.8p52;
    /** Keeps splitters and sums well within the range of doubles. */
    private static final double MAX_REACH = 0x1p900;

    private final Canvas canvas;
    private final ExactSums exact = new ExactSums(GridPatch.MAX_CELLS);
    private final double[] more = new double[GridPatch.MAX_CELLS];
    private final double[] totals = new double[GridPatch.MAX_CELLS];

    StencilSums(Canvas canvas) {
        this.canvas = canvas;
    }

    /** Of the canvas alone. */
    void reduce(Stencil stencil, int rows, Reduce reduce, double[] out) {
        if (reduce != Reduce.COUNT && canSweep(stencil)) {
            addMore(sweep(stencil, rows, out) ? rows : 0, 1, out);
        } else if (reduce != Reduce.COUNT) {
            addEachPartner(stencil, rows, 1, exact);
            PlacedValues.forEachStretch(rows, (from, to) -> exact.roundRange(from, to, out));
            exact.clearBelow(GridPatch.MAX_CELLS);
        }
        if (canvas.hasAnyMissing()) {
            System.arraycopy(stencil.counts(), 0, totals, 0, totals.length);
            countMissing(stencil, 1, totals);
        }
        finish(rows, reduce, canvas.hasAnyMissing() ? totals : stencil.counts(), out);
    }

    /** Adds the canvas to a window, or takes it out if the sign is -1. */
    void add(Stencil stencil, Reduce reduce, double sign, MovingWindow window) {
        if (canvas.hasAnyMissing()) {
            countMissing(stencil, sign, window.counts);
        }
        if (reduce == Reduce.COUNT || !canvas.hasAnyValues()) {
            return;
        }
        int rows = stencil.rowsReaching(canvas.hasValues);
        if (!canSweep(stencil)) {
            addEachPartner(stencil, rows, sign, window.exactSums());
            return;
        }
        boolean isSplit = sweep(stencil, rows, totals);
        double reach = canvas.largest * stencil.maxTerms();
        // Values that had to be split are too large for the window's plain sums too.
        window.add(totals, rows, sign, reach, canvas.quantum);
        window.add(more, isSplit ? rows : 0, sign, reach, canvas.quantum);
    }

    /** Of a window of so many steps. */
    void finish(Stencil stencil, Reduce reduce, int steps, MovingWindow window, double[] out) {
        double[] all = stencil.counts();
        PlacedValues.forEachStretch(stencil.rows(), (from, to) -> {
            window.roundSums(from, to, out);
            addTimes(all, steps, window.counts, from, to, totals);
        });
        finish(stencil.rows(), reduce, totals, out);
    }

    static void addTimes(double[] terms, double times, double[] others, int from, int to, double[] out) {
        for (int place = from; place < to; place++) {
            out[place] = terms[place] * times + others[place];
        }
    }

    private static void finish(int rows, Reduce reduce, double[] counts, double[] out) {
        if (reduce == Reduce.MEAN) {
            StencilLoops.best().divide(out, counts, rows);
        } else if (reduce == Reduce.SUM) {
            PlacedValues.forEachStretch(rows, (from, to) -> finishSums(counts, from, to, out));
        } else {
            PlacedValues.forEachStretch(rows, (from, to) -> System.arraycopy(counts, from, out, from, to - from));
        }
    }

    /** Takes the missing partners from the counts, or gives them back if the sign is -1. */
    private void countMissing(Stencil stencil, double sign, double[] counts) {
        int rows = stencil.rowsReaching(canvas.hasMissing);
        canvas.markMissing(canvas.zeros, -1);
        stencil.sum(canvas.zeros, canvas.hasMissing, rows, canvas.scratch, more);
        canvas.markMissing(canvas.zeros, 0);
        addMore(rows, sign, counts);
    }

    private void addMore(int rows, double sign, double[] out) {
        PlacedValues.forEachStretch(rows, (from, to) -> addTimes(more, sign, out, from, to, out));
    }

    /** Whether plain doubles hold the canvas's sums, at least once its values are split. */
    private boolean canSweep(Stencil stencil) {
        double reach = canvas.largest * stencil.maxTerms();
        return reach < MAX_REACH && 4 * Math.ulp(reach) * stencil.maxTerms() <= canvas.quantum * MAX_QUANTA;
    }

    /** Returns whether it has split the values. The sums of their low parts are then in {@link #more}. */
    private boolean sweep(Stencil stencil, int rows, double[] out) {
        double reach = canvas.largest * stencil.maxTerms();
        boolean isSplit = reach > canvas.quantum * MAX_QUANTA;
        if (isSplit) {
            split(canvas.values, canvas.zeros, stencil.layout().size(), SPLITTER * 4 * Math.ulp(reach));
            stencil.sum(canvas.zeros, canvas.hasValues, rows, canvas.scratch, more);
            Arrays.fill(canvas.zeros, 0, stencil.layout().size(), 0);
        }
        stencil.sum(canvas.values, canvas.hasValues, rows, canvas.scratch, out);
        return isSplit;
    }

    private static void split(double[] values, double[] lows, int size, double splitter) {
        for (int index = 0; index < size; index++) {
            double high = values[index] + splitter - splitter;
            lows[index] = values[index] - high;
            values[index] = high;
        }
    }

    private void addEachPartner(Stencil stencil, int rows, double sign, ExactSums sums) {
        for (; rows != 0; rows &= rows - 1) {
            YieldPoint.offer();
            stencil.forEachRun(Integer.numberOfTrailingZeros(rows), (place, from, to) -> {
                for (int index = from; index < to; index++) {
                    sums.add(place, sign * canvas.values[index]);
                }
            });
        }
    }

    /** What is added is +0, which mends a minus zero; or NaN, if there was no value. */
    private static void finishSums(double[] counts, int from, int to, double[] out) {
        for (int place = from; place < to; place++) {
            out[place] += 0 / counts[place];
        }
    }
}
