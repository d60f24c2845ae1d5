package org.trixel.compute.rows.loops;

import static jdk.incubator.vector.VectorOperators.BIT_COUNT;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.L2I;
import static jdk.incubator.vector.VectorOperators.LE;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.OR;
import static org.trixel.compute.rows.loops.Species.HALF;
import static org.trixel.compute.rows.loops.Species.HALF_INTS;
import static org.trixel.compute.rows.loops.Species.WIDE;
import static org.trixel.piece.GridPatch.COLUMNS;
import static org.trixel.piece.rows.Sheet.LANES;
import static org.trixel.piece.simd.PreferredSpecies.DOUBLES;
import static org.trixel.piece.simd.PreferredSpecies.INTS;
import static org.trixel.piece.simd.PreferredSpecies.LONGS;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import org.trixel.piece.rows.Sheet;

final class VectorWordLoops extends WordLoops {
    @Override
    public void fill(long columns, int slots, int old, int[] words) {
        IntVector added = IntVector.broadcast(INTS, slots);
        for (int x = 0; x < COLUMNS; x += WIDE) {
            IntVector.zero(INTS)
                    .blend(added, VectorMask.fromLong(INTS, columns >>> x))
                    .or(IntVector.fromArray(INTS, words, x).and(old))
                    .intoArray(words, x);
        }
    }

    @Override
    public void intersect(int[] some, int[] others, int[] words, int[] live) {
        for (int x = 0; x < COLUMNS; x += LANES) {
            IntVector both = IntVector.fromArray(INTS, some, x).and(IntVector.fromArray(INTS, others, x));
            both.intoArray(words, x);
            if (WIDE < LANES) {
                IntVector more =
                        IntVector.fromArray(INTS, some, x + WIDE).and(IntVector.fromArray(INTS, others, x + WIDE));
                more.intoArray(words, x + WIDE);
                both = both.or(more);
            }
            live[x / LANES] = both.reduceLanes(OR);
        }
    }

    @Override
    public void move(int[] in, int from, int slots, int rotation, int[] out, int to, int count) {
        for (int i = 0; i < count; i += WIDE) {
            IntVector some = IntVector.fromArray(INTS, in, from + i).and(slots);
            some.lanewise(LSHL, rotation)
                    .or(some.lanewise(LSHR, -rotation))
                    .or(IntVector.fromArray(INTS, out, to + i))
                    .intoArray(out, to + i);
        }
    }

    @Override
    public void count(int[] words, int[] except, int[] sets, int setCount, int[] counts) {
        for (int x = 0; x < COLUMNS; x += WIDE) {
            IntVector counted = IntVector.fromArray(INTS, words, x).and(~except[x / LANES]);
            for (int set = 0, at = x; set < setCount; set++, at += COLUMNS) {
                counted.and(sets[set])
                        .lanewise(BIT_COUNT)
                        .add(IntVector.fromArray(INTS, counts, at))
                        .intoArray(counts, at);
            }
        }
    }

    @Override
    public void selectBetween(int[] codes, int[] live, int slots, int least, int greatest, int[] words) {
        // One signed comparison then tests both ends.
        IntVector shift = IntVector.broadcast(INTS, Integer.MIN_VALUE - least);
        IntVector limit = shift.add(greatest);
        for (int x = 0; x < COLUMNS; x += WIDE) {
            IntVector found = IntVector.fromArray(INTS, words, x);
            int first = Sheet.index(x, 0);
            for (int left = live[x / LANES] & slots; left != 0; left &= left - 1) {
                IntVector some = IntVector.fromArray(INTS, codes, first + LANES * Integer.numberOfTrailingZeros(left));
                found = found.or(
                        IntVector.zero(INTS).blend(left & -left, some.add(shift).compare(LE, limit)));
            }
            found.intoArray(words, x);
        }
    }

    @Override
    public void selectTrue(double[] register, int[] entries, int[] words) {
        for (int x = 0, first = 0; x < COLUMNS; x += LANES) {
            int slots = entries[x / LANES];
            for (int lane = 0; lane < LANES; lane += HALF) {
                LongVector found = LongVector.zero(LONGS);
                for (int left = slots, at = first + lane; left != 0; left &= left - 1, at += LANES) {
                    VectorMask<Double> holds =
                            DoubleVector.fromArray(DOUBLES, register, at).abs().compare(GT, 0.0);
                    found = found.or(LongVector.zero(LONGS).blend(left & -left, holds.cast(LONGS)));
                }
                ((IntVector) found.convertShape(L2I, HALF_INTS, 0))
                        .or(IntVector.fromArray(HALF_INTS, words, x + lane))
                        .intoArray(words, x + lane);
            }
            first += LANES * Integer.bitCount(slots);
        }
    }

    @Override
    public void share(int[] some, int[] others, int[] out, int to) {
        for (int x = 0; x < COLUMNS; x += WIDE) {
            IntVector.fromArray(INTS, some, x)
                    .and(IntVector.fromArray(INTS, others, x))
                    .intoArray(out, to + x);
        }
    }

    @Override
    public void pick(
            int[] in, int[] starts, int firstLine, int endLine, int[] places, int from, int to, int[][] lines) {
        for (int first = from, end; first < to; first = end) {
            int x = first & -WIDE;
            end = Math.min(to, x + WIDE);
            int least = places[first];
            if (places[end - 1] - least >= WIDE) {
                super.pick(in, starts, firstLine, endLine, places, first, end, lines);
                continue;
            }
            IntVector picks = IntVector.fromArray(INTS, places, x).sub(least);
            VectorMask<Integer> taken = VectorMask.fromLong(INTS, (1L << end - x) - (1L << first - x));
            for (int line = firstLine; line < endLine; line++) {
                IntVector.fromArray(INTS, lines[line], x)
                        .blend(
                                picks.selectFrom(IntVector.fromArray(INTS, in, starts[line] + (least & COLUMNS - 1))),
                                taken)
                        .intoArray(lines[line], x);
            }
        }
    }

    @Override
    public void select(long columns, int slots, int[] others, int[] words, int[] live) {
        for (int x = 0; x < COLUMNS; x += LANES) {
            IntVector any = IntVector.zero(INTS);
            for (int lane = x; lane < x + LANES; lane += WIDE) {
                IntVector kept = IntVector.zero(INTS)
                        .blend(
                                IntVector.fromArray(INTS, others, lane).and(slots),
                                VectorMask.fromLong(INTS, columns >>> lane));
                kept.intoArray(words, lane);
                any = any.or(kept);
            }
            live[x / LANES] = any.reduceLanes(OR);
        }
    }

    @Override
    public void findLacking(int[] some, int[] others, int[] live) {
        for (int x = 0; x < COLUMNS; x += LANES) {
            IntVector lacking = IntVector.zero(INTS);
            for (int lane = x; lane < x + LANES; lane += WIDE) {
                lacking = lacking.or(IntVector.fromArray(INTS, some, lane)
                        .and(IntVector.fromArray(INTS, others, lane).not()));
            }
            live[x / LANES] = lacking.reduceLanes(OR);
        }
    }
}
