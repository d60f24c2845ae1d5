package org.trixel.compute.stencil;

import static org.trixel.compute.stencil.FloatCanvas.MARGIN;
import static org.trixel.compute.stencil.StripSource.STRIP_WIDTH;

import java.util.Arrays;
import org.trixel.model.cells.Packing;
import org.trixel.piece.GridPatch;
import org.trixel.piece.simd.VectorKernels;

/**
 * The inner loops of a {@link BoxReducer}, and of what takes its values. Those that take a column work on the strip that starts there, in some rows,
 * which are given as bits, and lay it out as {@link StripSource#write} does. This class is the scalar fallback, and {@link VectorBoxLoops} overrides it with the Vector API.
 */
class BoxLoops {
    /** For a sum and a count of each column of a strip, in each row of a canvas. */
    static final int SCRATCH_LENGTH = 2 * STRIP_WIDTH * FloatCanvas.MAX_ROWS;

    /** Kept apart, since a class whose initialiser makes an instance of its own subclass can deadlock. */
    private static final class Holder {
        static final VectorKernels<BoxLoops> KERNELS =
                new VectorKernels<>(new BoxLoops(), () -> new VectorBoxLoops(), BoxLoops::warmUp);
    }

    /**
     * @param pitch from one row of the canvas to the next
     * @param maxDivisor each sum is divided by its number of values, or by this if it is less
     */
    record Window(int pitch, int height, int width, int maxDivisor) {}

    static BoxLoops best() {
        return Holder.KERNELS.best();
    }

    static long columnsOf(int strip) {
        return (1L << STRIP_WIDTH) - 1 << strip * STRIP_WIDTH;
    }

    /** The rows in which either of two row bitmaps has any of some columns. */
    int rowsMeeting(long[] first, long[] second, long columns) {
        int rows = 0;
        for (int row = 0; row < GridPatch.ROWS; row++) {
            long met = (first[row] | second[row]) & columns;
            rows |= (int) ((met | -met) >>> 63) << row;
        }
        return rows;
    }

    /** Writes the wanted cells of some of a frame's rows to a canvas. The numbers of the non-zero cells lie by rank. */
    void place(
            float[] numbers, long[] nonZero, long[] missing, long[] wanted, int rows, int[] rowStarts, float[] canvas) {
        for (int row = 0, rank = 0; rows != 0; rows >>>= 1, rank += Long.bitCount(nonZero[row++])) {
            for (long left = wanted[row] & -(rows & 1); left != 0; left &= left - 1) {
                long cell = left & -left;
                canvas[MARGIN + rowStarts[row] + Long.numberOfTrailingZeros(left)] = (nonZero[row] & cell) != 0
                        ? numbers[rank + Long.bitCount(nonZero[row] & cell - 1)]
                        : (missing[row] & cell) != 0 ? Float.NaN : 0;
            }
        }
    }

    /** Unpacks a frame's strip. The numbers of its non-zero cells lie by rank. */
    void expand(
            float[] numbers,
            int[] firstRanks,
            long[] nonZero,
            long[] missing,
            Packing packing,
            int column,
            int rows,
            double[] out,
            int at) {
        for (; rows != 0; rows &= rows - 1) {
            int row = Integer.numberOfTrailingZeros(rows);
            for (int lane = 0; lane < STRIP_WIDTH; lane++) {
                long cell = 1L << column + lane;
                out[at++] = (nonZero[row] & cell) != 0
                        ? numbers[firstRanks[row] + Long.bitCount(nonZero[row] & cell - 1)] * packing.scale()
                                + packing.offset()
                        : (missing[row] & cell) != 0 ? Double.NaN : 0;
            }
        }
    }

    /** Gives each place the canvas's value at its own row and column. */
    void widen(float[] canvas, int pitch, int column, int rows, double[] out, int at) {
        for (; rows != 0; rows &= rows - 1) {
            int from = MARGIN + Integer.numberOfTrailingZeros(rows) * pitch + column;
            for (int lane = 0; lane < STRIP_WIDTH; lane++) {
                out[at++] = canvas[from + lane];
            }
        }
    }

    /**
     * Reduces the windows of a strip in so many neighbouring rows. The total of each row of the canvas joins a running one, and leaves
     * it again, so no sum of a window's values may round. Without any, it gives NaN.
     *
     * @param corner where the first window starts in the canvas
     */
    void sweep(float[] canvas, Window window, int corner, int rows, double[] scratch, double[] out, int at) {
        for (int lane = 0; lane < STRIP_WIDTH; lane++) {
            double sum = 0;
            double count = 0;
            for (int row = 0, top = 1 - window.height; top < rows; row++, top++) {
                double across = 0;
                int present = 0;
                for (int index = corner + row * window.pitch + lane, left = window.width; left > 0; left--, index++) {
                    if (!Float.isNaN(canvas[index])) {
                        across += canvas[index];
                        present++;
                    }
                }
                sum += scratch[2 * row] = across;
                count += scratch[2 * row + 1] = present;
                if (top >= 0) {
                    out[at + top * STRIP_WIDTH + lane] = sum / (count < window.maxDivisor ? count : window.maxDivisor);
                    sum -= scratch[2 * top];
                    count -= scratch[2 * top + 1];
                }
            }
        }
    }

    /** As {@link #sweep}, for a canvas without NaN. */
    void sweepWithoutGaps(float[] canvas, Window window, int corner, int rows, double[] scratch, double[] out, int at) {
        sweep(canvas, window, corner, rows, scratch, out, at);
    }

    /** Does {@link StripBins#add} for one strip. Returns zero unless there are strays. */
    long addUp(double[] values, int at, int column, int rows, int[] firstPlaces, long[] cells, StripBins bins) {
        double splitter = StripBins.SPLITTER * bins.ceiling;
        double fine = StripBins.FINE_SPLITTER * bins.ceiling;
        long any = 0;
        for (; rows != 0; rows &= rows - 1, at += STRIP_WIDTH) {
            int row = Integer.numberOfTrailingZeros(rows);
            for (long left = cells[row] & columnsOf(0) << column; left != 0; left &= left - 1) {
                double value = values[at + Long.numberOfTrailingZeros(left) - column];
                double high = value + splitter - splitter;
                double low = value - high;
                if (Math.abs(value) < bins.ceiling && low + fine - fine == low) {
                    bins.highs[firstPlaces[row] + Long.numberOfTrailingZeros(left)] += high;
                    bins.lows[firstPlaces[row] + Long.numberOfTrailingZeros(left)] += low;
                } else {
                    cells[row] ^= left & -left;
                    any |= bins.strays[row] |= Double.isNaN(value) ? 0 : left & -left;
                }
            }
        }
        return any;
    }

    private static Runnable warmUp(BoxLoops loops) {
        float[] numbers = new float[GridPatch.MAX_CELLS];
        float[] canvas = new float[GridPatch.MAX_CELLS];
        double[] out = new double[GridPatch.MAX_CELLS];
        double[] scratch = new double[SCRATCH_LENGTH];
        int[] starts = new int[GridPatch.ROWS];
        long[] cells = new long[GridPatch.ROWS];
        long[] found = new long[GridPatch.ROWS];
        Arrays.fill(cells, 0, 3, -2);
        cells[0] = -1;
        Window[] windows = {new Window(73, 3, 3, 9), new Window(73, 1, 1, 1), new Window(73, 2, 5, 1)};
        StripBins bins = new StripBins();
        double[] values = new double[GridPatch.MAX_CELLS];
        int[] firstPlaces = {0, 0, GridPatch.COLUMNS};
        values[3] = 5;
        return () -> {
            for (int turn = 0; turn < windows.length; turn++) {
                int rows = loops.rowsMeeting(cells, cells, 2L * turn);
                loops.place(numbers, cells, found, cells, rows & 5, starts, canvas);
                loops.expand(numbers, starts, cells, found, Packing.NONE, 0, rows, out, 0);
                loops.widen(canvas, 73, 0, rows, out, 0);
                loops.sweep(canvas, windows[turn], 0, 3, scratch, out, 0);
                loops.sweepWithoutGaps(canvas, windows[turn], 0, 3, scratch, out, 0);
                Arrays.fill(found, -1);
                var _ = loops.addUp(values, 0, 0, rows, firstPlaces, found, bins);
            }
        };
    }
}
