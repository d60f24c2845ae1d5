package org.trixel.compute.state;

import java.util.function.IntPredicate;

/** Sets of group indexes or of keys, with a bit for each in an array of words. */
public final class Bitmaps {
    private Bitmaps() {}

    public static int count(long[] words) {
        int count = 0;
        for (long word : words) {
            count += Long.bitCount(word);
        }
        return count;
    }

    /** The bits of the page that begins here; none if that is beyond the words. */
    public static long pageAt(long[] words, int first) {
        return first / Long.SIZE < words.length ? words[first / Long.SIZE] >>> first & (1L << GroupTable.PAGE) - 1 : 0;
    }

    /** The members from one up to another, ascending. */
    public static int[] list(long[] words, int from, int to) {
        long[] some = new long[from == to ? 0 : (to - 1) / Long.SIZE + 1 - from / Long.SIZE];
        for (int word = 0; word < some.length; word++) {
            some[word] = words[from / Long.SIZE + word]
                    & (word == 0 ? -1L << from : -1)
                    & (word == some.length - 1 ? -1L >>> -to : -1);
        }
        int[] members = new int[count(some)];
        for (int word = 0, next = 0; word < some.length; word++) {
            int first = (from & -Long.SIZE) + word * Long.SIZE;
            for (long left = some[word]; left != 0; left &= left - 1) {
                members[next++] = first + Long.numberOfTrailingZeros(left);
            }
        }
        return members;
    }

    /** Adds each index below an end whose count is not 0. */
    static void addCounted(long[] words, long[] counts, int end) {
        for (int first = 0; first < end; first += Long.SIZE) {
            long word = 0;
            for (int i = Math.min(end, first + Long.SIZE) - 1; i >= first; i--) {
                word = word << 1 | (counts[i] | -counts[i]) >>> 63;
            }
            words[first / Long.SIZE] |= word;
        }
    }

    public static void addEach(long[] words, int end, IntPredicate isMember) {
        for (int i = 0; i < end; i++) {
            words[i / Long.SIZE] |= isMember.test(i) ? 1L << i : 0;
        }
    }
}
