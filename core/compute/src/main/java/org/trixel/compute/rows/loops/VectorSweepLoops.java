package org.trixel.compute.rows.loops;

import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.I2L;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.MAX;
import static jdk.incubator.vector.VectorOperators.MIN;
import static org.trixel.compute.rows.loops.Species.HALF;
import static org.trixel.compute.rows.loops.Species.HALF_INTS;
import static org.trixel.compute.rows.loops.Species.WIDE;
import static org.trixel.piece.rows.Sheet.LANES;
import static org.trixel.piece.simd.PreferredSpecies.DOUBLES;
import static org.trixel.piece.simd.PreferredSpecies.LONGS;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;

final class VectorSweepLoops extends SweepLoops {
    @Override
    public void fill(double value, int levels, double[] out, int to, int stride) {
        DoubleVector values = DoubleVector.broadcast(DOUBLES, value);
        for (; levels != 0; levels &= levels - 1) {
            for (int lane = 0, at = to + stride * Integer.numberOfTrailingZeros(levels); lane < LANES; lane += HALF) {
                values.intoArray(out, at + lane);
            }
        }
    }

    @Override
    public void blend(double[] in, int from, int lanes, int levels, int kept, double[] out, int to, int stride) {
        fill(0, levels & ~kept, out, to, stride);
        for (int lane = 0; lane < LANES; lane += HALF) {
            VectorMask<Double> taken = VectorMask.fromLong(DOUBLES, lanes >>> lane);
            for (int left = (lanes >>> lane & (1 << HALF) - 1) == 0 ? 0 : levels; left != 0; left &= left - 1) {
                int level = Integer.numberOfTrailingZeros(left);
                DoubleVector.fromArray(DOUBLES, out, to + stride * level + lane)
                        .blend(DoubleVector.fromArray(DOUBLES, in, from + level * LANES + lane), taken)
                        .intoArray(out, to + stride * level + lane);
            }
        }
    }

    @Override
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
        double sign = fold == Fold.LEAST ? -1 : 1;
        for (; levels != 0; levels &= levels - 1) {
            int level = Integer.numberOfTrailingZeros(levels);
            for (int lane = 0; lane < LANES; lane += WIDE) {
                DoubleVector some = DoubleVector.broadcast(DOUBLES, Double.NEGATIVE_INFINITY);
                DoubleVector more = some;
                // Not a counted loop, which the JIT would unroll at a cost that so few turns never repay.
                for (int left = count, first = from + stride * level + lane; left != 0; left = left - 1 & 0xffffff) {
                    DoubleVector values = DoubleVector.fromArray(DOUBLES, in, first + offsets[left - 1])
                            .mul(sign);
                    DoubleVector others = DoubleVector.fromArray(DOUBLES, in, first + offsets[left - 1] + HALF)
                            .mul(sign);
                    some = some.blend(values, some.lt(values));
                    more = more.blend(others, more.lt(others));
                }
                some.mul(sign).intoArray(out, to + outStride * level + lane);
                more.mul(sign).intoArray(out, to + outStride * level + lane + HALF);
            }
        }
    }

    /** One permutation serves a vector whose places lie within one vector, as they do unless the partner is finer. */
    @Override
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
        for (int lane = 0; lane < LANES; lane += HALF) {
            IntVector starts = IntVector.fromArray(HALF_INTS, places, x + lane);
            IntVector limits = IntVector.fromArray(HALF_INTS, ends, x + lane).add(offset == 0 ? 1 : -offset);
            VectorMask<Integer> areIdle = starts.lt(0).or(starts.compare(GE, limits));
            int least = starts.blend(Integer.MAX_VALUE, areIdle).reduceLanes(MIN);
            int greatest = starts.blend(-1, areIdle).reduceLanes(MAX);
            if (greatest < 0) {
                continue;
            }
            if (greatest - least < HALF) {
                permute(
                        fold,
                        in,
                        from + least + offset,
                        stride,
                        places,
                        ends,
                        offset,
                        least,
                        x + lane,
                        levels,
                        out,
                        to + lane,
                        outStride);
                continue;
            }
            for (int i = lane; i < lane + HALF; i++) {
                pickOne(fold, in, from, stride, places[x + i], ends[x + i], offset, levels, out, to + i, outStride);
            }
        }
    }

    private static void permute(
            Fold fold,
            double[] in,
            int from,
            int stride,
            int[] places,
            int[] ends,
            int offset,
            int least,
            int x,
            int levels,
            double[] out,
            int to,
            int outStride) {
        LongVector starts =
                (LongVector) IntVector.fromArray(HALF_INTS, places, x).convertShape(I2L, LONGS, 0);
        LongVector limits = (LongVector) IntVector.fromArray(HALF_INTS, ends, x).convertShape(I2L, LONGS, 0);
        VectorMask<Double> areTaken = starts.compare(GE, 0)
                .and(starts.lt(limits.add(offset == 0 ? 1 : -offset)))
                .cast(DOUBLES);
        // Each double moves as two ints.
        LongVector lowHalves = starts.sub(least).and(HALF - 1).lanewise(LSHL, 1);
        IntVector halves =
                lowHalves.or(lowHalves.add(1).lanewise(LSHL, Integer.SIZE)).reinterpretAsInts();
        boolean replaces = fold == Fold.REPLACE;
        double sign = fold == Fold.LEAST ? -1 : 1;
        for (; levels != 0; levels &= levels - 1) {
            int level = Integer.numberOfTrailingZeros(levels);
            DoubleVector values = halves.selectFrom(DoubleVector.fromArray(DOUBLES, in, from + stride * level)
                            .reinterpretAsInts())
                    .reinterpretAsDoubles();
            int at = to + outStride * level;
            DoubleVector results = DoubleVector.fromArray(DOUBLES, out, at);
            if (replaces) {
                results.blend(values, areTaken).intoArray(out, at);
            } else {
                results.blend(values, results.mul(sign).lt(values.mul(sign)).and(areTaken))
                        .intoArray(out, at);
            }
        }
    }

    @Override
    public void settle(int levels, double[] values, int from, int stride) {
        for (; levels != 0; levels &= levels - 1) {
            for (int lane = 0, at = from + stride * Integer.numberOfTrailingZeros(levels); lane < LANES; lane += HALF) {
                DoubleVector some = DoubleVector.fromArray(DOUBLES, values, at + lane);
                some.add(some.mul(0).add(0.0)).intoArray(values, at + lane);
            }
        }
    }
}
