package org.trixel.piece.codec.bitmap;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Says which bits of a patch's bitmaps stand for cells, since a patch need not fill its rectangle. Cells are numbered
 * word by word, from the lowest bit up. Immutable.
 */
public final class CellMask {
    public static final int MAX_CELLS = BitStreams.WORDS * Long.SIZE;

    private static final CellMask ALL = new CellMask(lowest(MAX_CELLS));

    /** Caches {@link #first}, by count. */
    private static final @Nullable CellMask[] FIRST = new CellMask[MAX_CELLS + 1];

    private final long[] words;
    private final int count;
    private final int wordsInUse;

    private CellMask(long[] words) {
        int cells = 0;
        int inUse = 0;
        for (int word = 0; word < BitStreams.WORDS; word++) {
            cells += Long.bitCount(words[word]);
            inUse |= (words[word] == 0 ? 0 : 1) << word;
        }
        this.words = words;
        this.count = cells;
        this.wordsInUse = inUse;
    }

    /** Takes ownership of a bitmap. */
    public static CellMask of(long[] words) {
        return Arrays.equals(words, ALL.words) ? ALL : new CellMask(words);
    }

    /** The first so many bits, with no gaps, so that a cell's number is that of its bit. */
    public static CellMask first(int count) {
        // A race only makes one twice: its fields are final.
        CellMask cells = FIRST[count];
        if (cells == null) {
            cells = count == MAX_CELLS ? ALL : new CellMask(lowest(count));
            FIRST[count] = cells;
        }
        return cells;
    }

    private static long[] lowest(int count) {
        long[] words = new long[BitStreams.WORDS];
        Arrays.fill(words, 0, count / Long.SIZE, -1);
        if (count % Long.SIZE != 0) {
            words[count / Long.SIZE] = (1L << count) - 1;
        }
        return words;
    }

    /** The bitmap of the cells, which the caller must not change. */
    public long[] words() {
        return words;
    }

    public int count() {
        return count;
    }

    /** A bit for each word that has any cell. */
    int wordsInUse() {
        return wordsInUse;
    }
}
