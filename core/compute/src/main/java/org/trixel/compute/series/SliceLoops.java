package org.trixel.compute.series;

import java.util.Arrays;
import org.trixel.compute.exact.ExactSums;
import org.trixel.piece.GridPatch;
import org.trixel.piece.simd.VectorKernels;

/**
 * The inner loops of a {@link SeriesScanner}. Most take values by entry, and add them to totals by slot. This class is the
 * scalar fallback, and {@link VectorSliceLoops} overrides it with the Vector API.
 */
class SliceLoops {
    /** Kept apart, since a class whose initialiser makes an instance of its own subclass can deadlock. */
    private static final class Holder {
        static final VectorKernels<SliceLoops> KERNELS =
                new VectorKernels<>(new SliceLoops(), () -> new VectorSliceLoops(), SliceLoops::warmUp);
    }

    static SliceLoops best() {
        return Holder.KERNELS.best();
    }

    /** Counts the values that are not missing, and copies all with NaN in the padding, as the other loops take them. */
    void count(double[] values, Slices slices, double[] counts, double[] padded) {
        for (int slot = slices.firstSlot(), at = 0; slot < slices.endSlot(); slot += Slices.WIDTH) {
            for (int depth = 0; depth < slices.lengths()[slot]; depth++) {
                for (int lane = slot; lane < slot + Slices.WIDTH; lane++, at++) {
                    padded[at] = depth < slices.lengths()[lane] ? values[at] : Double.NaN;
                    counts[lane] += Double.isNaN(padded[at]) ? 0 : 1;
                }
            }
        }
    }

    /**
     * Adds to double-doubles, of which each slice has its high parts and then its low parts. Returns false, and then the
     * new sums are of no use, if any has rounded or overflowed.
     */
    boolean add(double[] padded, Slices slices, double[] sums, double[] newSums) {
        double lost = 0;
        for (int slot = slices.firstSlot(), start = 0, end;
                slot < slices.endSlot();
                slot += Slices.WIDTH, start = end) {
            end = start + Slices.WIDTH * (int) slices.lengths()[slot];
            for (int lane = 0; lane < Slices.WIDTH; lane++) {
                int place = 2 * (slot - slices.firstSlot()) + lane;
                double high = sums[place];
                double low = sums[place + Slices.WIDTH];
                for (int at = start + lane; at < end; at += Slices.WIDTH) {
                    double value = Double.isNaN(padded[at]) ? 0 : padded[at];
                    double error = ExactSums.errorOfSum(high, value, high + value);
                    lost += Math.abs(ExactSums.errorOfSum(low, error, low + error));
                    high += value;
                    low += error;
                }
                newSums[place] = high;
                newSums[place + Slices.WIDTH] = low;
            }
        }
        return lost == 0;
    }

    /** Keeps the greatest of the values times a sign. */
    void raise(double[] padded, double sign, Slices slices, double[] maxima) {
        for (int slot = slices.firstSlot(), at = 0; slot < slices.endSlot(); slot += Slices.WIDTH) {
            for (int depth = 0; depth < slices.lengths()[slot]; depth++) {
                for (int lane = slot; lane < slot + Slices.WIDTH; lane++, at++) {
                    maxima[lane] = sign * padded[at] > maxima[lane] ? sign * padded[at] : maxima[lane];
                }
            }
        }
    }

    private static Runnable warmUp(SliceLoops loops) {
        double[] lengths = new double[4 * Slices.WIDTH];
        Arrays.setAll(lengths, slot -> Math.max(1, 20 - slot));
        Slices slices = new Slices(0, lengths.length, lengths, new int[0], new double[0], false);
        double[] values = new double[GridPatch.MAX_CELLS];
        double[] padded = new double[GridPatch.MAX_CELLS];
        double[] totals = new double[2 * lengths.length];
        double[][] sums = {totals.clone(), totals.clone()};
        Arrays.fill(sums[1], Double.NaN);
        return () -> {
            for (double[] each : sums) {
                loops.count(values, slices, totals, padded);
                var _ = loops.add(padded, slices, each, totals);
                loops.raise(padded, -1, slices, totals);
            }
        };
    }
}
