package org.trixel.piece.codec.value;

import java.util.Arrays;
import org.trixel.piece.codec.bitmap.BitStreams;
import org.trixel.piece.rows.Sheet;

/**
 * The codes of some frames of a block, unpacked into ints, with the cells that have them. It suits frames with few codes,
 * and serves for any whose rows cannot be read where they lie.
 */
final class CodeStream {
    final LineBitmaps cells = new LineBitmaps();

    /** For each row of {@link #cells}, where its first code is. */
    final int[] starts = new int[LineBitmaps.LENGTH];

    int[] codes = {};

    /** For float64 alone, beside the codes. */
    int[] lows = {};

    private int size;

    void clear() {
        cells.clear();
        size = 0;
    }

    /** Returns where the step's codes are to be written. Sixteen more may be overwritten. */
    int add(int step, int steps, long[] bitmap) {
        cells.put(step, steps, bitmap);
        int first = size;
        int next = first;
        for (int row = 0; row < BitStreams.WORDS; row++) {
            starts[row * steps + step] = next;
            next += Long.bitCount(bitmap[row]);
        }
        size = next + Sheet.LANES;
        if (codes.length < size) {
            codes = Arrays.copyOf(codes, size + size / 2);
        }
        return first;
    }

    int[] lows() {
        if (lows.length < codes.length) {
            lows = Arrays.copyOf(lows, codes.length);
        }
        return lows;
    }

    int bytesHeld() {
        return cells.bytesHeld() + (starts.length + codes.length + lows.length) * Integer.BYTES;
    }
}
