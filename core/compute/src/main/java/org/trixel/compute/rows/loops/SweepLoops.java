package org.trixel.compute.rows.loops;

import static org.trixel.piece.rows.Sheet.LANES;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.trixel.piece.simd.VectorKernels;

/**
 * The loops that bring partners' values to driving cells. Each works on one strip of 16 doubles, at some {@code levels}:
 * a bit for each, of which number {@code n} lies {@code n} strides on.
 */
public class SweepLoops {
    @SuppressWarnings("ClassInitializationDeadlock") // The lambda runs only after this class is initialised.
    private static final VectorKernels<SweepLoops> KERNELS =
            new VectorKernels<>(new SweepLoops(), () -> new VectorSweepLoops(), SweepLoops::warmUpTask);

    SweepLoops() {}

    public static SweepLoops best() {
        return KERNELS.best();
    }

    public void fill(double value, int levels, double[] out, int to, int stride) {
        for (; levels != 0; levels &= levels - 1) {
            int at = to + stride * Integer.numberOfTrailingZeros(levels);
            Arrays.fill(out, at, at + LANES, value);
        }
    }

    /** Copies some lanes of a strip whose levels lie side by side. The other lanes stay at the kept levels, or become 0. */
    public void blend(double[] in, int from, int lanes, int levels, int kept, double[] out, int to, int stride) {
        for (; levels != 0; levels &= levels - 1) {
            int level = Integer.numberOfTrailingZeros(levels);
            for (int lane = 0, at = to + stride * level; lane < LANES; lane++, at++) {
                out[at] = (lanes >>> lane & 1) != 0
                        ? in[from + level * LANES + lane]
                        : (kept >>> level & 1) != 0 ? out[at] : 0;
            }
        }
    }

    /** Writes an extreme of the strips at some offsets. */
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

    /** Turns extremes into a join's values: an infinity stands for none, and minus zero becomes zero. */
    public void settle(int levels, double[] values, int from, int stride) {
        for (; levels != 0; levels &= levels - 1) {
            int first = from + stride * Integer.numberOfTrailingZeros(levels);
            for (int at = first; at < first + LANES; at++) {
                values[at] += values[at] * 0 + 0.0;
            }
        }
    }

    private static Runnable warmUpTask(SweepLoops loops) {
        double[] values = new double[16 * LANES];
        int[] near = IntStream.range(0, LANES).map(lane -> lane / 2 - 1).toArray();
        int[] far = IntStream.range(0, LANES).map(lane -> 3 * lane).toArray();
        int[] none = IntStream.range(0, LANES).map(_ -> -1).toArray();
        Fold[] folds = Fold.values();
        return () -> {
            loops.fill(0, 0x35, values, 0, LANES);
            loops.blend(values, 0, 0x1234, 0x35, 0xf, values, 0, LANES);
            for (Fold fold : folds) {
                loops.fold(fold, values, 0, LANES, far, 3 * fold.ordinal(), 0x35, values, 0, LANES);
                loops.pick(fold, values, 0, LANES, near, far, fold.ordinal() & 1, 0, 0x35, values, 0, LANES);
            }
            loops.pick(Fold.LEAST, values, 0, LANES, far, far, 0, 0, 1, values, 0, LANES);
            loops.pick(Fold.LEAST, values, 0, LANES, none, none, 1, 0, 1, values, 0, LANES);
            loops.settle(0x35, values, 0, LANES);
        };
    }
}
