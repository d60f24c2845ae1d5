package org.trixel.compute.rows.loops;

import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.L2I;
import static jdk.incubator.vector.VectorOperators.MAX;
import static jdk.incubator.vector.VectorOperators.MIN;
import static jdk.incubator.vector.VectorOperators.NE;
import static org.trixel.compute.rows.loops.Species.HALF;
import static org.trixel.compute.rows.loops.Species.HALF_INTS;
import static org.trixel.compute.rows.loops.Species.WIDE;
import static org.trixel.compute.rows.loops.Species.doublesAt;
import static org.trixel.compute.rows.loops.Species.longsAt;
import static org.trixel.compute.rows.loops.Species.orMissing;
import static org.trixel.compute.rows.loops.Species.termsAt;
import static org.trixel.piece.rows.Sheet.LANES;
import static org.trixel.piece.simd.PreferredSpecies.DOUBLES;
import static org.trixel.piece.simd.PreferredSpecies.INTS;
import static org.trixel.piece.simd.PreferredSpecies.LONGS;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import org.trixel.job.join.Reduce;

final class VectorLimbLoops extends LimbLoops {
    @Override
    public void split(
            double[] strip, double magic, boolean leavesRest, int levels, int wiped, int[] out, int to, int stride) {
        wipe(wiped, out, to, stride);
        for (; levels != 0; levels &= levels - 1) {
            int level = Integer.numberOfTrailingZeros(levels);
            for (int lane = 0; lane < LANES; lane += HALF) {
                DoubleVector values = termsAt(strip, level * LANES + lane);
                DoubleVector rounded = values.add(magic);
                ((IntVector) rounded.reinterpretAsLongs().convertShape(L2I, HALF_INTS, 0))
                        .intoArray(out, to + level * stride + lane);
                if (leavesRest) {
                    values.sub(rounded.sub(magic)).intoArray(strip, level * LANES + lane);
                }
            }
        }
    }

    @Override
    public void markMissing(double[] strip, int levels, int wiped, int[] out, int to, int stride) {
        wipe(wiped, out, to, stride);
        for (; levels != 0; levels &= levels - 1) {
            int level = Integer.numberOfTrailingZeros(levels);
            for (int lane = 0; lane < LANES; lane += HALF) {
                DoubleVector values = DoubleVector.fromArray(DOUBLES, strip, level * LANES + lane);
                LongVector ones = LongVector.zero(LONGS)
                        .blend(1, values.compare(NE, values).cast(LONGS));
                ((IntVector) ones.convertShape(L2I, HALF_INTS, 0)).intoArray(out, to + level * stride + lane);
            }
        }
    }

    @Override
    public void wipe(int levels, int[] out, int to, int stride) {
        for (; levels != 0; levels &= levels - 1) {
            for (int lane = 0, at = to + stride * Integer.numberOfTrailingZeros(levels); lane < LANES; lane += WIDE) {
                IntVector.zero(INTS).intoArray(out, at + lane);
            }
        }
    }

    @Override
    public void addUp(int levels, int[] plane, int from, int width, int stride) {
        IntVector lanes = IntVector.zero(INTS).addIndex(1);
        for (int x = 0; x < width; x += WIDE) {
            for (int left = levels; left != 0; left &= left - 1) {
                int at = from + stride * Integer.numberOfTrailingZeros(left) + x;
                IntVector sums = IntVector.fromArray(INTS, plane, at);
                for (int reach = 1; reach < WIDE; reach += reach) {
                    sums = sums.add(lanes.sub(reach).selectFrom(sums).blend(0, lanes.lt(reach)));
                }
                sums.add(x == 0 ? 0 : plane[at - 1]).intoArray(plane, at);
            }
        }
    }

    @Override
    public void add(
            int[] in, int from, int stride, int[] offsets, int count, int levels, int[] out, int to, int outStride) {
        if (count == 3) {
            addThree(in, from + offsets[0], from + offsets[1], from + offsets[2], stride, levels, out, to, outStride);
            return;
        }
        for (; levels != 0; levels &= levels - 1) {
            int level = Integer.numberOfTrailingZeros(levels);
            for (int lane = 0; lane < LANES; lane += WIDE) {
                IntVector sums = IntVector.zero(INTS);
                // Not a counted loop, which the JIT would unroll at a cost that so few turns never repay.
                for (int left = count, first = from + stride * level + lane; left != 0; left = left - 1 & 0xffffff) {
                    sums = sums.add(IntVector.fromArray(INTS, in, first + offsets[left - 1]));
                }
                sums.intoArray(out, to + outStride * level + lane);
            }
        }
    }

    private static void addThree(
            int[] in, int first, int second, int third, int stride, int levels, int[] out, int to, int outStride) {
        for (; levels != 0; levels &= levels - 1) {
            int level = Integer.numberOfTrailingZeros(levels);
            for (int lane = 0; lane < LANES; lane += WIDE) {
                int at = stride * level + lane;
                IntVector.fromArray(INTS, in, first + at)
                        .add(IntVector.fromArray(INTS, in, second + at))
                        .add(IntVector.fromArray(INTS, in, third + at))
                        .intoArray(out, to + outStride * level + lane);
            }
        }
    }

    /** One load serves a vector whose runs lie within one vector, as they do if the partner is coarser. */
    @Override
    public void addRuns(int[] in, int from, int stride, int[] starts, int[] ends, int x, int levels, int[] out) {
        for (int lane = x; lane < x + LANES; lane += WIDE) {
            IntVector firsts = IntVector.fromArray(INTS, starts, lane);
            IntVector lasts = IntVector.fromArray(INTS, ends, lane);
            int least = firsts.and(Integer.MAX_VALUE).reduceLanes(MIN);
            int end = lasts.and(Integer.MAX_VALUE).reduceLanes(MIN);
            if (least == Integer.MAX_VALUE) {
                continue;
            }
            if (firsts.reduceLanes(MAX) - least >= WIDE || lasts.reduceLanes(MAX) - end >= WIDE) {
                for (int i = lane; i < lane + WIDE; i++) {
                    addRun(in, from, stride, starts[i], ends[i], levels, out, i);
                }
                continue;
            }
            IntVector has = firsts.lanewise(ASHR, 31).not();
            firsts = firsts.sub(least);
            lasts = lasts.sub(end);
            for (int left = levels; left != 0; left &= left - 1) {
                int level = Integer.numberOfTrailingZeros(left);
                int at = from + level * stride - 1;
                lasts.selectFrom(IntVector.fromArray(INTS, in, at + end))
                        .sub(firsts.selectFrom(IntVector.fromArray(INTS, in, at + least)))
                        .and(has)
                        .add(IntVector.fromArray(INTS, out, lane + level * STRIDE))
                        .intoArray(out, lane + level * STRIDE);
            }
        }
    }

    @Override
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
        int[] lowest = totals[0];
        int[] missing = totals[4];
        double unit = units[0];
        boolean hasTwo = units[1] != 0;
        boolean hasMore = units[2] != 0;
        for (int lane = 0; lane < LANES; lane += HALF) {
            DoubleVector all = DoubleVector.fromArray(DOUBLES, counts, x + lane).mul(times);
            LongVector kept = longsAt(words, x + lane);
            for (int left = levels << first; left != 0; left &= left - 1) {
                int at = x + lane + STRIDE * (Integer.numberOfTrailingZeros(left) - first);
                DoubleVector values = doublesAt(lowest, at).mul(unit);
                if (hasTwo) {
                    values = values.add(doublesAt(totals[1], at).mul(units[1]));
                    if (hasMore) {
                        values = values.add(doublesAt(totals[2], at)
                                .mul(units[2])
                                .add(doublesAt(totals[3], at).mul(units[3])));
                    }
                }
                DoubleVector present = all.sub(doublesAt(missing, at));
                if (reduce == Reduce.MEAN) {
                    values = values.div(present);
                } else if (reduce == Reduce.SUM) {
                    values = values.blend(Double.NaN, present.eq(0));
                } else {
                    values = present;
                }
                orMissing(values, kept, left & -left)
                        .intoArray(out, to + lane + LANES * RegisterLoops.rank(left, among));
            }
        }
    }
}
