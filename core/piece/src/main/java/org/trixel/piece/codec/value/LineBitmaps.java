package org.trixel.piece.codec.value;

import java.util.Arrays;
import org.trixel.piece.codec.bitmap.BitStreams;
import org.trixel.piece.rows.Slots;

/**
 * A bitmap for each step of a block, with each row at {@code row * steps + step}. So a line's rows lie together, in the
 * order of its slots, and transposing them gives each column's word.
 */
final class LineBitmaps {
    /** Loops take 32 slots of a line, however many are in use. */
    static final int LENGTH = (BitStreams.WORDS + 1) * Slots.MAX;

    /** Nobody may change it. */
    static final long[] NONE = new long[LENGTH];

    private long[] rows = NONE;
    private int present;

    void clear() {
        present = 0;
    }

    @SuppressWarnings("ReferenceEquality") // NONE is a sentinel.
    void put(int step, int steps, long[] bitmap) {
        long[] out = rows == NONE ? new long[LENGTH] : rows;
        for (int row = 0; row < BitStreams.WORDS; row++) {
            out[row * steps + step] = bitmap[row];
        }
        rows = out;
        present |= 1 << step;
    }

    /** Puts the same bitmap at every step. */
    @SuppressWarnings("ReferenceEquality") // Likewise.
    void putAll(int steps, long[] bitmap) {
        rows = rows == NONE ? new long[LENGTH] : rows;
        for (int row = 0; row < BitStreams.WORDS; row++) {
            Arrays.fill(rows, row * steps, (row + 1) * steps, bitmap[row]);
        }
    }

    /** A bit for each step that was put. The rows of the others are undefined. */
    int steps() {
        return present;
    }

    long[] rows() {
        return rows;
    }

    @SuppressWarnings("ReferenceEquality") // Likewise.
    int bytesHeld() {
        return rows == NONE ? 0 : LENGTH * Long.BYTES;
    }
}
