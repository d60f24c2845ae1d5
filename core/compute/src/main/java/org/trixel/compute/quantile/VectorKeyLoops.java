package org.trixel.compute.quantile;

import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.LT;
import static jdk.incubator.vector.VectorOperators.NE;
import static org.trixel.piece.simd.PreferredSpecies.INTS;
import static org.trixel.piece.simd.PreferredSpecies.LONGS;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;

/** {@link KeyLoops} with the Vector API. */
final class VectorKeyLoops extends KeyLoops {
    private static final int LANES = LONGS.length();

    /** Neighbours of one group go together. */
    @Override
    int append(int[] groups, long[] keys, int from, int to, long[][] lists, int[] lengths) {
        while (from < to && from + 2 * LANES <= groups.length && groups[from] >= 0) {
            int group = groups[from];
            long others =
                    IntVector.fromArray(INTS, groups, from).compare(NE, group).toLong();
            int run = Math.min(Long.numberOfTrailingZeros(others | 1L << 2 * LANES), to - from);
            int length = lengths[group];
            long[] list = lists[group];
            if (length + run + SLACK > list.length) {
                break;
            }
            LongVector.fromArray(LONGS, keys, from).intoArray(list, length);
            LongVector.fromArray(LONGS, keys, from + LANES).intoArray(list, length + LANES);
            lengths[group] = length + run;
            from += run;
        }
        return from;
    }

    @Override
    long partition(long[] keys, int length, long pivot, long[] greater) {
        LongVector pivots = LongVector.broadcast(LONGS, pivot);
        pivots.intoArray(keys, length);
        int below = 0;
        int above = 0;
        for (int i = 0; i < length; i += LANES) {
            LongVector some = LongVector.fromArray(LONGS, keys, i);
            VectorMask<Long> areBelow = some.compare(LT, pivots);
            VectorMask<Long> areAbove = some.compare(GT, pivots);
            some.compress(areBelow).intoArray(keys, below);
            some.compress(areAbove).intoArray(greater, above);
            below += areBelow.trueCount();
            above += areAbove.trueCount();
        }
        return (long) above << Integer.SIZE | below;
    }
}
