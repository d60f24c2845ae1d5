package org.trixel.compute.series;

import java.util.Arrays;
import org.trixel.compute.exact.ExactSums;
import org.trixel.piece.GridPatch;
import org.trixel.piece.simd.VectorKernels;

/**
 * The inner loops of a {@link SeriesScanner}. Most take values by entry, and add those of a slice, from some place in it on, to totals by slot. This class is the
 * scalar fallback, and {@link VectorSliceLoops} overrides it with the Vector API.
 */
class SliceLoops {
    /** Kept apart, since a class whose initialiser makes an instance of its own subclass can deadlock. */
    private static final class Holder {
        static final VectorKernels<SliceLoops> KERNELS =
                new VectorKernels<>(new SliceLoops(), () -> new VectorSliceLoops(), SliceLoops::warmUp);
    }

    /** A step's row bitmaps, and how its numbers become values. */
    record Frame(long[] cells, long[] nonZero, long[] missing, double scale, double offset) {}

    /** The worst that has happened to any of some products. Out of range, even its error may have been rounded. */
    enum Products {
        EXACT,
        ROUNDED,
        OUT_OF_RANGE
    }

    static SliceLoops best() {
        return Holder.KERNELS.best();
    }

    /** Writes every cell's value, given the numbers of the non-zero ones. Both arrays need a vector to spare. */
    void spread(float[] numbers, Frame frame, double[] values) {
        for (int row = 0, rank = 0, at = 0; row < GridPatch.ROWS; at += Long.bitCount(frame.cells[row++])) {
            Arrays.fill(values, at, at + Long.bitCount(frame.cells[row]), 0);
            for (long left = Long.compress(frame.nonZero[row], frame.cells[row]); left != 0; left &= left - 1) {
                values[at + Long.numberOfTrailingZeros(left)] = numbers[rank++] * frame.scale + frame.offset;
            }
            for (long left = Long.compress(frame.missing[row], frame.cells[row]); left != 0; left &= left - 1) {
                values[at + Long.numberOfTrailingZeros(left)] = Double.NaN;
            }
        }
    }

    /** Counts the values that are not missing. */
    void count(double[] values, Slices.Slice slice, int from, double[] counts) {
        for (int i = from; i < slice.length(); i++) {
            counts[slice.firstSlot() + i] += Double.isNaN(values[slice.firstEntry() + i]) ? 0 : 1;
        }
    }

    /** Adds to double-doubles, up to a value that would make its sum round or overflow. Returns the place that it has reached. */
    int add(double[] values, Slices.Slice slice, int from, double[] highs, double[] lows) {
        for (int i = from, slot = slice.firstSlot() + from; i < slice.length(); i++, slot++) {
            double value = Double.isNaN(values[slice.firstEntry() + i]) ? 0 : values[slice.firstEntry() + i];
            double error = ExactSums.errorOfSum(highs[slot], value, highs[slot] + value);
            if (ExactSums.errorOfSum(lows[slot], error, lows[slot] + error) != 0) {
                return i;
            }
            highs[slot] += value;
            lows[slot] += error;
        }
        return slice.length();
    }

    /** Writes each product, and what it has lost by rounding. It may run on to the end of a vector. */
    Products multiply(double[] lefts, double[] rights, int count, double[] products, double[] errors) {
        boolean isRounded = false;
        for (int i = 0; i < count; i++) {
            products[i] = lefts[i] * rights[i];
            errors[i] = Math.fma(lefts[i], rights[i], -products[i]);
            isRounded |= Math.abs(errors[i]) > 0;
            if (Double.isInfinite(products[i])
                    || (Math.abs(products[i]) < ExactSums.MIN_SAFE_PRODUCT && lefts[i] != 0 && rights[i] != 0)) {
                return Products.OUT_OF_RANGE;
            }
        }
        return isRounded ? Products.ROUNDED : Products.EXACT;
    }

    /** Keeps the greatest of the values times a sign. */
    void raise(double[] values, double sign, Slices.Slice slice, int from, double[] maxima) {
        for (int i = from, slot = slice.firstSlot() + from; i < slice.length(); i++, slot++) {
            double value = sign * values[slice.firstEntry() + i];
            maxima[slot] = value > maxima[slot] ? value : maxima[slot];
        }
    }

    private static Runnable warmUp(SliceLoops loops) {
        Slices.Slice slice = new Slices.Slice(0, 0, 131);
        long[] cells = new long[GridPatch.ROWS];
        Arrays.fill(cells, 0, 3, -2);
        Frame frame = new Frame(cells, cells, cells, 1, 0);
        float[] numbers = new float[GridPatch.MAX_CELLS];
        double[] values = new double[GridPatch.MAX_CELLS];
        double[][] totals = new double[2][slice.length()];
        totals[1][Long.SIZE] = Double.NaN;
        double[][] factors = {{0}, {0.1}, {Double.MAX_VALUE}};
        Arrays.setAll(factors, i -> Arrays.copyOf(factors[i], Long.SIZE));
        return () -> {
            for (double[] each : factors) {
                var _ = loops.multiply(each, each, each.length, values, values);
            }
            for (double[] each : totals) {
                loops.spread(numbers, frame, values);
                var _ = loops.add(values, slice, 0, each, each);
                loops.count(totals[0], slice, 0, values);
                loops.raise(totals[0], -1, slice, 0, values);
                Arrays.fill(totals[0], 0);
            }
        };
    }
}
