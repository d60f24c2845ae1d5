package org.trixel.compute.match.search;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Indirect sorting, as numpy's {@code argsort}, and binary search, on primitive arrays. An <i>order</i> is an array of
 * item numbers, sorted by keys that are kept in another array.
 */
public final class IndexSorting {
    private static final int MAX_DIGIT_BITS = 11;

    private IndexSorting() {}

    public static int[] identity(int size) {
        int[] order = new int[size];
        Arrays.setAll(order, item -> item);
        return order;
    }

    public static int[] sortedBy(long[] keys) {
        int[] order = identity(keys.length);
        sort(order, 0, order.length, keys);
        return order;
    }

    /** Sorts a range by {@code keys[item]}, keeping the order of equals. A radix sort of the bits that vary. */
    static void sort(int[] order, int from, int to, long[] keys) {
        int[] source = Arrays.copyOfRange(order, from, to);
        long least = Long.MAX_VALUE;
        long greatest = Long.MIN_VALUE;
        for (int item : source) {
            least = Math.min(least, keys[item]);
            greatest = Math.max(greatest, keys[item]);
        }
        int digitBits = Math.clamp(bitLength(source.length), 1, MAX_DIGIT_BITS);
        int[] target = new int[source.length];
        for (int shift = 0; shift < bitLength(greatest - least); shift += digitBits) {
            distribute(source, target, keys, least, shift, (1 << digitBits) - 1);
            int[] sorted = target;
            target = source;
            source = sorted;
        }
        System.arraycopy(source, 0, order, from, source.length);
    }

    private static void distribute(int[] source, int[] target, long[] keys, long least, int shift, int mask) {
        int[] next = new int[mask + 2];
        for (int item : source) {
            next[((int) (keys[item] - least >>> shift) & mask) + 1]++;
        }
        for (int digit = 0; digit < mask; digit++) {
            next[digit + 1] += next[digit];
        }
        for (int item : source) {
            target[next[(int) (keys[item] - least >>> shift) & mask]++] = item;
        }
    }

    public static long[] arranged(long[] values, int[] order) {
        long[] arranged = new long[order.length];
        for (int rank = 0; rank < order.length; rank++) {
            arranged[rank] = values[order[rank]];
        }
        return arranged;
    }

    public static double[] arranged(double[] values, int[] order) {
        double[] arranged = new double[order.length];
        for (int rank = 0; rank < order.length; rank++) {
            arranged[rank] = values[order[rank]];
        }
        return arranged;
    }

    /** Ascending. {@link LongStream#distinct} would box them all. */
    static LongStream distinct(LongStream values) {
        long[] sorted = values.sorted().toArray();
        return IntStream.range(0, sorted.length)
                .filter(i -> i == 0 || sorted[i] != sorted[i - 1])
                .mapToLong(i -> sorted[i]);
    }

    /** The first place in an ascending range that holds at least {@code key}, or the range's end. */
    static int firstAtLeast(long[] ascending, int from, int to, long key) {
        int low = from;
        int high = to;
        while (low < high) {
            int middle = low + high >>> 1;
            if (ascending[middle] < key) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private static int bitLength(long value) {
        return Long.SIZE - Long.numberOfLeadingZeros(value);
    }
}
