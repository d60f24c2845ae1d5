package org.trixel.compute.quantile;

import java.util.Arrays;

/** Quickselect, with partitions that have no branch to mispredict. After too many poor pivots it sorts what is left. */
final class QuickSelect {
    private static final int MAX_PARTITIONS = 48;

    private QuickSelect() {}

    /** The key at a place, counted from 0, among some keys and so many copies of another. It reorders the keys. */
    static long select(long[] keys, int length, long other, long copies, long place) {
        int lesser = copies == 0 ? length : partition(keys, 0, length, other);
        if (place < lesser) {
            return select(keys, 0, lesser, (int) place);
        }
        return place < lesser + copies ? other : select(keys, lesser, length, (int) (place - copies));
    }

    private static long select(long[] keys, int from, int to, int place) {
        for (int partitions = 0; from <= place && to - from > 1; partitions++) {
            if (partitions == MAX_PARTITIONS) {
                Arrays.sort(keys, from, to);
                break;
            }
            long pivot = Math.clamp(
                    keys[(from + to) >>> 1], Math.min(keys[from], keys[to - 1]), Math.max(keys[from], keys[to - 1]));
            int middle = partition(keys, from, to, pivot);
            if (place < middle) {
                to = middle;
            } else {
                from = middle > from ? middle : partition(keys, from, to, pivot + 1);
            }
        }
        return keys[place];
    }

    /** Moves the keys that are less than a pivot to the front, and returns where they end. */
    private static int partition(long[] keys, int from, int to, long pivot) {
        int middle = from;
        for (int i = from; i < to; i++) {
            long key = keys[i];
            keys[i] = keys[middle];
            keys[middle] = key;
            // Half the difference, which cannot overflow.
            middle += (int) (((key ^ pivot) >> 1) - (~key & pivot) >>> 63);
        }
        return middle;
    }
}
