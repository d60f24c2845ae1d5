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
    private final double[] present = new double[GridPatch.MAX_CELLS];
    /** By place, the partners that are not missing: the stencil's own counts, or {@link #present}. */
    private double[] counts = {};

    StencilSums(Canvas canvas) {
        this.canvas = canvas;
    }

    /** Adds the canvas, as one of so many steps. After the last, the results are in {@code out}. */
    void add(Stencil stencil, int rows, Reduce reduce, int step, int steps, double[] out) {
        if (step == 0) {
            startCounts(stencil, rows, steps);
        }
        if (canvas.hasAnyMissing()) {
            subtractMissing(stencil);
        }
        boolean isRounded = reduce == Reduce.COUNT || addValues(stencil, rows, steps == 1, out);
        if (step < steps - 1) {
            return;
        }
        if (!isRounded) {
            PlacedValues.forEachStretch(rows, (from, to) -> round(from, to, out));
            exact.clearBelow(GridPatch.MAX_CELLS);
        }
        if (reduce == Reduce.MEAN) {
            StencilLoops.best().divide(out, counts, rows);
        } else if (reduce == Reduce.SUM) {
            PlacedValues.forEachStretch(rows, (from, to) -> finishSums(from, to, out));
        } else {
            PlacedValues.forEachStretch(rows, (from, to) -> System.arraycopy(counts, from, out, from, to - from));
        }
    }

    private void startCounts(Stencil stencil, int rows, int steps) {
        double[] all = stencil.counts();
        counts = steps == 1 && !canvas.hasAnyMissing() ? all : present;
        PlacedValues.forEachStretch(steps == 1 && !canvas.hasAnyMissing() ? 0 : rows, (from, to) -> {
            System.arraycopy(all, from, present, from, to - from);
            for (int place = steps == 1 ? to : from; place < to; place++) {
                present[place] *= steps;
            }
        });
    }

    private void subtractMissing(Stencil stencil) {
        int rows = stencil.rowsReaching(canvas.hasMissing);
        canvas.markMissing(canvas.zeros, -1);
        stencil.sum(canvas.zeros, canvas.hasMissing, rows, canvas.scratch, more);
        canvas.markMissing(canvas.zeros, 0);
        addMore(rows, present);
    }

    private void addMore(int rows, double[] totals) {
        PlacedValues.forEachStretch(rows, (from, to) -> {
            for (int place = from; place < to; place++) {
                totals[place] += more[place];
            }
        });
    }

    /** Returns true if that has given the rounded sums, and false if the values have gone to the exact ones. */
    private boolean addValues(Stencil stencil, int rows, boolean isOnlyStep, double[] out) {
        double reach = canvas.largest * stencil.maxTerms();
        double highQuantum = 4 * Math.ulp(reach);
        if (reach >= MAX_REACH || highQuantum * stencil.maxTerms() > canvas.quantum * MAX_QUANTA) {
            addEachPartner(stencil, rows);
            return false;
        }
        boolean isSplit = reach > canvas.quantum * MAX_QUANTA;
        if (isSplit) {
            split(canvas.values, canvas.zeros, stencil.layout().size(), SPLITTER * highQuantum);
            stencil.sum(canvas.zeros, canvas.hasValues, rows, canvas.scratch, more);
            Arrays.fill(canvas.zeros, 0, stencil.layout().size(), 0);
        }
        stencil.sum(canvas.values, canvas.hasValues, rows, canvas.scratch, out);
        if (isOnlyStep) {
            addMore(isSplit ? rows : 0, out);
        } else {
            addExactly(rows, out);
            addExactly(isSplit ? rows : 0, more);
        }
        return isOnlyStep;
    }

    private static void split(double[] values, double[] lows, int size, double splitter) {
        for (int index = 0; index < size; index++) {
            double high = values[index] + splitter - splitter;
            lows[index] = values[index] - high;
            values[index] = high;
        }
    }

    private void addExactly(int rows, double[] totals) {
        PlacedValues.forEachStretch(rows, (from, to) -> {
            for (int place = from; place < to; place++) {
                exact.addShort(place, totals[place]);
            }
        });
    }

    private void addEachPartner(Stencil stencil, int rows) {
        for (; rows != 0; rows &= rows - 1) {
            YieldPoint.offer();
            stencil.forEachRun(Integer.numberOfTrailingZeros(rows), (place, from, to) -> {
                for (int index = from; index < to; index++) {
                    exact.add(place, canvas.values[index]);
                }
            });
        }
    }

    private void round(int from, int to, double[] out) {
        for (int place = from; place < to; place++) {
            double sum = exact.round(place);
            out[place] = Double.isFinite(sum) ? sum : Double.NaN;
        }
    }

    /** What is added is +0, which mends a minus zero; or NaN, if there was no value. */
    private void finishSums(int from, int to, double[] out) {
        for (int place = from; place < to; place++) {
            out[place] += 0 / counts[place];
        }
    }
}
