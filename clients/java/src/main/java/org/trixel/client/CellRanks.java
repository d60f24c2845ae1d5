package org.trixel.client;

import com.google.common.primitives.Longs;
import java.util.stream.LongStream;

/** A set of cells' indexes in their file, as a bitmap that numbers its members in order once it is complete. */
final class CellRanks {
    private long[] words = new long[0];
    private long[] before = {0};

    /** Thread-safe. */
    synchronized void addAll(long[] indexes) {
        for (long index : indexes) {
            int word = Math.toIntExact(index / Long.SIZE);
            words = Longs.ensureCapacity(words, word + 1, word / 2);
            words[word] |= 1L << index;
        }
    }

    /** Ends the adding, and returns how many it has. */
    synchronized long complete() {
        before = new long[words.length + 1];
        for (int word = 0; word < words.length; word++) {
            before[word + 1] = before[word] + Long.bitCount(words[word]);
        }
        return before[words.length];
    }

    /** How many members come before one. */
    long rankOf(long index) {
        int word = (int) (index / Long.SIZE);
        return before[word] + Long.bitCount(words[word] & ((1L << index) - 1));
    }

    LongStream indexes() {
        return LongStream.range(0, (long) Long.SIZE * words.length)
                .filter(index -> (words[(int) (index / Long.SIZE)] >>> index & 1) != 0);
    }
}
