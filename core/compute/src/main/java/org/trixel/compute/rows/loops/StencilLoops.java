package org.trixel.compute.rows.loops;

import static org.trixel.piece.rows.Sheet.LANES;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.trixel.job.join.Reduce;
import org.trixel.piece.simd.VectorKernels;

/**
 * The loops that bring partners' values to driving cells. Each works on one strip of 16 doubles, at some {@code levels}:
 * a bit for each, of which number {@code n} lies {@code n} strides on.
 */
public class StencilLoops {
    @SuppressWarnings("ClassInitializationDeadlock") // The lambda runs only after this class is initialised.
    private static final VectorKernels<StencilLoops> KERNELS =
            new VectorKernels<>(new StencilLoops(), () -> new VectorStencilLoops(), StencilLoops::warmUpTask);

    /** What an exact sum keeps of each value. A missing one has neither limb. */
    public enum Part {
        /** Rounded by a {@link Limbs#magic} number, or whole if that is 0. */
        HIGH,
        LOW,
        /** 1 if it is missing. */
        MISSING
    }

    StencilLoops() {}

    public static StencilLoops best() {
        return KERNELS.best();
    }

    public void fill(double value, int levels, double[] out, int to, int stride) {
        for (; levels != 0; levels &= levels - 1) {
            int at = to + stride * Integer.numberOfTrailingZeros(levels);
            Arrays.fill(out, at, at + LANES, value);
        }
    }

    /** Copies some lanes of a strip whose levels lie side by side. */
    public void blend(double[] in, int lanes, int levels, double[] out, int to, int stride) {
        for (; levels != 0; levels &= levels - 1) {
            int level = Integer.numberOfTrailingZeros(levels);
            for (int left = lanes; left != 0; left &= left - 1) {
                int lane = Integer.numberOfTrailingZeros(left);
                out[to + stride * level + lane] = in[level * LANES + lane];
            }
        }
    }

    /** Writes a part of each value at the same place of another array. */
    public void split(Part part, double magic, double[] in, int from, int stride, int levels, double[] out) {
        for (; levels != 0; levels &= levels - 1) {
            int first = from + stride * Integer.numberOfTrailingZeros(levels);
            for (int at = first; at < first + LANES; at++) {
                double value = Double.isNaN(in[at]) ? 0 : in[at];
                out[at] = switch (part) {
                    case HIGH -> value + magic - magic;
                    case LOW -> value - (value + magic - magic);
                    case MISSING -> Double.isNaN(in[at]) ? 1 : 0;
                };
            }
        }
    }

    /** Writes the sum or an extreme of the strips at some offsets. */
    public void fold(
            Fold fold,
            double[] in,
            int from,
            int stride,
            int[] offsets,
            int count,
            int levels,
            double[] out,
            int to,
            int outStride) {
        for (; levels != 0; levels &= levels - 1) {
            int level = Integer.numberOfTrailingZeros(levels);
            for (int lane = 0; lane < LANES; lane++) {
                double result = fold.identity;
                for (int i = 0; i < count; i++) {
                    result = fold.apply(result, in[from + stride * level + offsets[i] + lane]);
                }
                out[to + outStride * level + lane] = result;
            }
        }
    }

    /**
     * Takes into each result the value at its column's place plus an offset. It passes over a column whose place is
     * negative, and one for which an offset other than 0 reaches its end.
     */
    public void pick(
            Fold fold,
            double[] in,
            int from,
            int stride,
            int[] places,
            int[] ends,
            int offset,
            int x,
            int levels,
            double[] out,
            int to,
            int outStride) {
        for (int lane = 0; lane < LANES; lane++) {
            pickOne(
                    fold,
                    in,
                    from,
                    stride,
                    places[x + lane],
                    ends[x + lane],
                    offset,
                    levels,
                    out,
                    to + lane,
                    outStride);
        }
    }

    static void pickOne(
            Fold fold,
            double[] in,
            int from,
            int stride,
            int place,
            int end,
            int offset,
            int levels,
            double[] out,
            int to,
            int outStride) {
        for (; levels != 0 && place >= 0 && (offset == 0 || place + offset < end); levels &= levels - 1) {
            int level = Integer.numberOfTrailingZeros(levels);
            int at = to + outStride * level;
            out[at] = fold.apply(out[at], in[from + stride * level + place + offset]);
        }
    }

    /**
     * Turns the {@link Part}s' totals, or an extreme in place of the high one, into a join's values.
     *
     * @param counts by column: how many partners it has at one step, and {@code times} how many steps count
     */
    public void finish(
            Reduce reduce,
            double[] highs,
            double[] lows,
            double[] missing,
            double[] counts,
            double times,
            int x,
            int levels,
            int stride,
            double[] out,
            int to) {
        for (; levels != 0; levels &= levels - 1) {
            int first = x + stride * Integer.numberOfTrailingZeros(levels);
            for (int lane = 0, at = first; lane < LANES; lane++, at++) {
                double sum = highs[at] + lows[at] + 0.0;
                double count = counts[x + lane] * times - missing[at];
                out[to + at] = switch (reduce) {
                    case COUNT -> count;
                    case SUM -> count == 0 ? Double.NaN : sum;
                    case MEAN -> sum / count;
                    // An infinity stands for no value.
                    case MIN, MAX -> sum + sum * 0;
                };
            }
        }
    }

    private static Runnable warmUpTask(StencilLoops loops) {
        double[] values = new double[16 * LANES];
        int[] near = IntStream.range(0, LANES).map(lane -> lane / 2 - 1).toArray();
        int[] far = IntStream.range(0, LANES).map(lane -> 3 * lane).toArray();
        Part[] parts = Part.values();
        Fold[] folds = Fold.values();
        Reduce[] reduces = Reduce.values();
        return () -> {
            loops.fill(0, 0x35, values, 0, LANES);
            loops.blend(values, 0x1234, 0x35, values, 0, LANES);
            for (Part part : parts) {
                loops.split(part, 1, values, 0, LANES, 0x35, values);
            }
            for (Fold fold : folds) {
                loops.fold(fold, values, 0, LANES, far, 3, 0x35, values, 0, LANES);
                loops.pick(fold, values, 0, LANES, near, far, fold.ordinal() & 1, 0, 0x35, values, 0, LANES);
            }
            loops.pick(Fold.ADD, values, 0, LANES, far, far, 0, 0, 1, values, 0, LANES);
            loops.pick(Fold.ADD, values, 0, LANES, far, far, 1, 0, 1, values, 0, LANES);
            for (Reduce reduce : reduces) {
                loops.finish(reduce, values, values, values, values, 1, 0, 0x35, LANES, values, 0);
            }
        };
    }
}
