package org.trixel.compute.quantile;

import java.util.Arrays;

/** Quickselect, with partitions that have no branch to mispredict. After too many poor pivots it sorts what is left. Not thread-safe. */
final class QuickSelect {
    private static final int MAX_PARTITIONS = 48;

    private long[] scratch = {};

    /**
     * The key at a place, counted from 0, among some keys and so many copies of another. It spoils the keys, which must have
     * {@link KeyLoops#SLACK}.
     */
    long select(long[] keys, int length, long other, long copies, long place) {
        if (scratch.length < keys.length) {
            scratch = new long[keys.length];
        }
        long[] spare = scratch;
        for (int partitions = 0; partitions < MAX_PARTITIONS; partitions++) {
            if (place >= length + copies - 2) {
                return greatestOrNext(keys, length, other, copies, place == length + copies - 1);
            }
            long pivot = copies > 0 ? other : medianOf(keys[0], keys[length / 2], keys[length - 1]);
            long sizes = KeyLoops.best().partition(keys, length, pivot, spare);
            int above = (int) (sizes >>> Integer.SIZE);
            long firstAbove = length + copies - above;
            if (place < (int) sizes) {
                length = (int) sizes;
            } else if (place < firstAbove) {
                return pivot;
            } else {
                long[] spent = keys;
                keys = spare;
                spare = spent;
                length = above;
                place -= firstAbove;
            }
            copies = 0;
        }
        Arrays.sort(keys, 0, length);
        return keys[(int) place];
    }

    private static long medianOf(long first, long second, long third) {
        return Math.max(Math.min(first, second), Math.min(Math.max(first, second), third));
    }

    /** The high quantiles of small groups are one or the other. */
    private static long greatestOrNext(long[] keys, int length, long other, long copies, boolean wantsGreatest) {
        long greatest = copies > 0 ? other : Long.MIN_VALUE;
        long next = copies > 1 ? other : Long.MIN_VALUE;
        for (int i = 0; i < length; i++) {
            long swap = (greatest ^ keys[i]) & -KeyLoops.isLess(greatest, keys[i]);
            long lesser = keys[i] ^ swap;
            greatest ^= swap;
            next ^= (next ^ lesser) & -KeyLoops.isLess(next, lesser);
        }
        return wantsGreatest ? greatest : next;
    }
}
