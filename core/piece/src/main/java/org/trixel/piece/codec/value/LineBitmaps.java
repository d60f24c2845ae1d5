package org.trixel.piece.codec.value;

import java.util.Arrays;
import org.trixel.piece.codec.bitmap.BitStreams;
import org.trixel.piece.rows.Slots;

/**
 * A bitmap for each step of a block, filed so that a line is two square matrices of bits: the western and eastern halves
 * of its rows, slot by slot. Transposing those gives each column's word of slots.
 */
final class LineBitmaps {
    static final int BYTES = BitStreams.WORDS * Long.SIZE * Integer.BYTES;

    private int[] halves = {};
    private int fold;
    private int steps;

    /** A bit for each line in which anything is set. */
    private int lines;

    void clear(Slots slots) {
        if (lines != 0) {
            int end = Integer.SIZE - Integer.numberOfLeadingZeros(lines);
            Arrays.fill(halves, Integer.numberOfTrailingZeros(lines) * Long.SIZE, end * Long.SIZE, 0);
        }
        lines = 0;
        fold = slots.fold();
        steps = slots.steps();
    }

    void put(int step, long[] bitmap) {
        if (halves.length == 0) {
            halves = new int[BYTES / Integer.BYTES];
        }
        int[] out = halves;
        int log = Integer.numberOfTrailingZeros(fold);
        int found = 0;
        for (int row = 0; row < BitStreams.WORDS; row++) {
            long word = bitmap[row];
            int at = (row >> log) * Long.SIZE + (row & fold - 1) * steps + step;
            out[at] = (int) word;
            out[at + Integer.SIZE] = (int) (word >>> Integer.SIZE);
            found |= (int) ((word | -word) >>> 63) << (row >> log);
        }
        lines |= found;
    }

    boolean isEmpty() {
        return lines == 0;
    }

    boolean has(int line) {
        return (lines >>> line & 1) != 0;
    }

    void toWords(int line, LineLoops loops, int[] words, int at) {
        if (has(line)) {
            loops.transpose(halves, line * Long.SIZE, words, at);
        } else {
            Arrays.fill(words, at, at + Long.SIZE, 0);
        }
    }
}
