package org.trixel.compute.rows.loops;

import static org.trixel.piece.GridPatch.COLUMNS;
import static org.trixel.piece.rows.Sheet.LANES;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.trixel.job.join.Reduce;
import org.trixel.piece.simd.VectorKernels;

/** The loops of a sweep's exact sums, which are in limbs of ints. They take {@code levels} as {@link SweepLoops} do. */
public class LimbLoops {
    @SuppressWarnings("ClassInitializationDeadlock") // The lambda runs only after this class is initialised.
    private static final VectorKernels<LimbLoops> KERNELS =
            new VectorKernels<>(new LimbLoops(), () -> new VectorLimbLoops(), LimbLoops::warmUpTask);

    /** From one level to the next in the totals that {@link #finish} takes: a row of a patch, and a strip more. */
    public static final int STRIDE = COLUMNS + LANES;

    LimbLoops() {}

    public static LimbLoops best() {
        return KERNELS.best();
    }

    /**
     * Writes the nearest multiples of a {@link Limbs#magic} number's quantum, for a strip whose levels lie side by side,
     * with 0 for NaN. The strip may be left with the rest. Some other levels are wiped.
     */
    public void split(
            double[] strip, double magic, boolean leavesRest, int levels, int wiped, int[] out, int to, int stride) {
        wipe(wiped, out, to, stride);
        for (; levels != 0; levels &= levels - 1) {
            int level = Integer.numberOfTrailingZeros(levels);
            for (int lane = 0, at = level * LANES; lane < LANES; lane++, at++) {
                double value = Double.isNaN(strip[at]) ? 0 : strip[at];
                out[to + level * stride + lane] = (int) Double.doubleToRawLongBits(value + magic);
                strip[at] = value - (value + magic - magic);
            }
        }
    }

    /** Likewise, it writes 1 for NaN and otherwise 0. */
    public void markMissing(double[] strip, int levels, int wiped, int[] out, int to, int stride) {
        wipe(wiped, out, to, stride);
        for (; levels != 0; levels &= levels - 1) {
            int level = Integer.numberOfTrailingZeros(levels);
            for (int lane = 0; lane < LANES; lane++) {
                out[to + level * stride + lane] = Double.isNaN(strip[level * LANES + lane]) ? 1 : 0;
            }
        }
    }

    public void wipe(int levels, int[] out, int to, int stride) {
        for (; levels != 0; levels &= levels - 1) {
            int at = to + stride * Integer.numberOfTrailingZeros(levels);
            Arrays.fill(out, at, at + LANES, 0);
        }
    }

    /** Replaces each of some strips' ints by the sum of those up to it and itself. */
    public void addUp(int levels, int[] plane, int from, int width, int stride) {
        for (; levels != 0; levels &= levels - 1) {
            int first = from + stride * Integer.numberOfTrailingZeros(levels);
            for (int at = first + 1; at < first + width; at++) {
                plane[at] += plane[at - 1];
            }
        }
    }

    /** Writes the sum of the strips at some offsets. */
    public void add(
            int[] in, int from, int stride, int[] offsets, int count, int levels, int[] out, int to, int outStride) {
        for (; levels != 0; levels &= levels - 1) {
            int level = Integer.numberOfTrailingZeros(levels);
            for (int lane = 0; lane < LANES; lane++) {
                int sum = 0;
                for (int i = 0; i < count; i++) {
                    sum += in[from + stride * level + offsets[i] + lane];
                }
                out[to + outStride * level + lane] = sum;
            }
        }
    }

    /**
     * Adds the sum of each column's run to totals that are {@link #STRIDE} apart, from a row of prefix sums. No run starts at
     * the row's first place, and a column has none if its start is negative.
     */
    public void addRuns(int[] in, int from, int stride, int[] starts, int[] ends, int x, int levels, int[] out) {
        for (int lane = x; lane < x + LANES; lane++) {
            addRun(in, from, stride, starts[lane], ends[lane], levels, out, lane);
        }
    }

    static void addRun(int[] in, int from, int stride, int start, int end, int levels, int[] out, int to) {
        for (; levels != 0 && start >= 0; levels &= levels - 1) {
            int level = Integer.numberOfTrailingZeros(levels);
            out[to + level * STRIDE] += in[from + level * stride + end - 1] - in[from + level * stride + start - 1];
        }
    }

    /**
     * Turns totals into a join's values, in a register as {@link RegisterLoops#widen} does.
     *
     * @param totals by limb, and last those of the missing cells. The lower two, and the higher two, add without rounding.
     * @param counts by column: how many partners it has at one step, and {@code times} how many steps count
     * @param first the slot of level 0
     */
    public void finish(
            Reduce reduce,
            int[][] totals,
            double[] units,
            double[] counts,
            double times,
            int[] words,
            int x,
            int first,
            int levels,
            int among,
            double[] out,
            int to) {
        for (; levels != 0; levels &= levels - 1) {
            int start = x + STRIDE * Integer.numberOfTrailingZeros(levels);
            int place = to + LANES * RegisterLoops.rank(levels << first, among);
            for (int lane = 0, at = start; lane < LANES; lane++, at++) {
                double sum = (totals[0][at] * units[0] + totals[1][at] * units[1])
                        + (totals[2][at] * units[2] + totals[3][at] * units[3])
                        + 0.0;
                double count = counts[x + lane] * times - totals[4][at];
                double value = reduce == Reduce.COUNT
                        ? count
                        : count == 0 ? Double.NaN : reduce == Reduce.SUM ? sum : sum / count;
                out[place + lane] = (words[x + lane] & (levels & -levels) << first) == 0 ? Double.NaN : value;
            }
        }
    }

    private static Runnable warmUpTask(LimbLoops loops) {
        double[] values = new double[16 * LANES];
        int[] ints = new int[16 * STRIDE];
        int[] near = IntStream.range(0, LANES).map(lane -> lane / 2 + 1).toArray();
        int[] far = IntStream.range(0, LANES).map(lane -> 3 * lane + 1).toArray();
        int[] none = IntStream.range(0, LANES).map(_ -> -1).toArray();
        int[][] totals = {ints, ints, ints, ints, ints};
        double[][] units = {{1, 0, 0, 0}, {1, 1, 0, 0}, {1, 1, 1, 1}};
        Reduce[] reduces = {Reduce.COUNT, Reduce.SUM, Reduce.MEAN};
        return () -> {
            loops.markMissing(values, 0x35, 0x42, ints, 0, LANES);
            loops.addUp(0x35, ints, 0, 3 * LANES, STRIDE);
            loops.addRuns(ints, 0, LANES, near, near, 0, 0x35, ints);
            loops.addRuns(ints, 0, LANES, far, far, 0, 1, ints);
            loops.addRuns(ints, 0, LANES, none, none, 0, 1, ints);
            for (int i = 0; i < 3; i++) {
                loops.split(values, 1, i > 0, 0x35, i, ints, 0, LANES);
                loops.add(ints, 0, LANES, far, 3 * i, 0x35, ints, 0, LANES);
                loops.finish(reduces[i], totals, units[i], values, 1, near, 0, 0, 0x35, -1, values, 0);
            }
        };
    }
}
