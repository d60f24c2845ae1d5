package org.trixel.compute.quantile;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.trixel.piece.simd.VectorKernels;

/** The inner loops of quantiles. This class is the scalar fallback, and {@link VectorKeyLoops} overrides it with the Vector API. */
class KeyLoops {
    /** Every array must have so many elements after its last key, which may be overwritten. */
    static final int SLACK = 16;

    /** Kept apart, since a class whose initialiser makes an instance of its own subclass can deadlock. */
    private static final class Holder {
        static final VectorKernels<KeyLoops> KERNELS =
                new VectorKernels<>(new KeyLoops(), () -> new VectorKeyLoops(), KeyLoops::warmUp);
    }

    static KeyLoops best() {
        return Holder.KERNELS.best();
    }

    /**
     * Appends keys to the lists of their groups, from one index up to another. It stops at a key that has no group, or whose list has no
     * room, and returns the index that it has reached.
     */
    int append(int[] groups, long[] keys, int from, int to, long[][] lists, int[] lengths) {
        return appendEach(groups, keys, from, to, lists, lengths);
    }

    /** As {@link #append}, and quicker if neighbours are seldom of one group. */
    static int appendEach(int[] groups, long[] keys, int from, int to, long[][] lists, int[] lengths) {
        for (; from < to; from++) {
            int group = groups[from];
            if (group < 0 || lengths[group] + SLACK >= lists[group].length) {
                break;
            }
            lists[group][lengths[group]++] = keys[from];
        }
        return from;
    }

    /**
     * Moves the keys below a pivot to the front, and writes those above it to another array. Returns how many are below, plus 2^32 times
     * how many are above.
     */
    long partition(long[] keys, int length, long pivot, long[] greater) {

        int below = 0;
        int above = 0;
        for (int i = 0; i < length; i++) {
            long key = keys[i];
            keys[below] = key;
            greater[above] = key;
            below += isLess(key, pivot);
            above += isLess(pivot, key);
        }
        return (long) above << Integer.SIZE | below;
    }

    /** 1 or 0, without a branch: the sign of half the difference, which cannot overflow. */
    static int isLess(long first, long second) {
        return (int) (((first ^ second) >> 1) - (~first & second) >>> 63);
    }

    private static Runnable warmUp(KeyLoops loops) {
        int[] groups = IntStream.range(0, 80).map(i -> i == 40 ? -1 : i / 25).toArray();
        long[] keys = LongStream.range(0, 80).map(i -> i * 37 % 80).toArray();
        long[][] lists = {new long[80], new long[80], {}};
        int[] lengths = new int[lists.length];
        return () -> {
            for (int turn = 0; turn < 3; turn++) {
                lengths[0] = 0;
                lengths[1] = 0;
                var _ = loops.append(groups, keys, 21 * turn, 30 + 15 * turn, lists, lengths);
                var _ = loops.partition(lists[0], 25, 40, lists[1]);
            }
        };
    }
}
