package org.trixel.storage.codec;

import java.util.Arrays;

/** Bitmaps of up to 2,048 cells, in the shortest of four forms. Cell {@code c} is bit {@code c % 64} of word {@code c / 64}. */
final class Bitmaps {
    static final int FORM_BITS = 2;

    private static final int EMPTY = 0;
    private static final int FULL = 1;
    private static final int PLAIN = 2;

    /** One int that marks the full words, one that marks the mixed words, and then the mixed words. */
    private static final int SUMMARISED = 3;

    private Bitmaps() {}

    static int words(int cells) {
        return Math.ceilDiv(cells, Long.SIZE);
    }

    /** Returns the form that it chose. */
    static int write(long[] bitmap, int cells, ByteWriter out) {
        int words = words(cells);
        int full = 0;
        int mixed = 0;
        for (int word = 0; word < words; word++) {
            if (bitmap[word] == allOf(word, cells)) {
                full |= 1 << word;
            } else if (bitmap[word] != 0) {
                mixed |= 1 << word;
            }
        }
        if (mixed == 0 && (full == 0 || Integer.bitCount(full) == words)) {
            return full == 0 ? EMPTY : FULL;
        }
        if (Integer.bitCount(mixed) + 1 >= words) {
            for (int word = 0; word < words; word++) {
                out.writeLowBytes(bitmap[word], bytesOf(word, cells));
            }
            return PLAIN;
        }
        out.writeInt(full);
        out.writeInt(mixed);
        for (; mixed != 0; mixed &= mixed - 1) {
            out.writeLong(bitmap[Integer.numberOfTrailingZeros(mixed)]);
        }
        return SUMMARISED;
    }

    /** Returns how many bits are set. */
    static int read(ByteReader in, int form, int cells, long[] bitmap) {
        int words = words(cells);
        switch (form) {
            case EMPTY -> Arrays.fill(bitmap, 0, words, 0);
            case FULL -> Arrays.fill(bitmap, 0, words, -1);
            case PLAIN -> {
                for (int word = 0; word < words; word++) {
                    bitmap[word] = in.readLowBytes(bytesOf(word, cells));
                }
            }
            default -> {
                int full = in.readInt();
                int mixed = in.readInt();
                for (int word = 0; word < words; word++) {
                    bitmap[word] = -(full >>> word & 1);
                }
                for (mixed &= -1 >>> -words; mixed != 0; mixed &= mixed - 1) {
                    bitmap[Integer.numberOfTrailingZeros(mixed)] = in.readLong();
                }
            }
        }
        bitmap[words - 1] &= allOf(words - 1, cells);
        int count = 0;
        for (int word = 0; word < words; word++) {
            count += Long.bitCount(bitmap[word]);
        }
        return count;
    }

    private static long allOf(int word, int cells) {
        return -1L >>> -Math.min(Long.SIZE, cells - word * Long.SIZE);
    }

    private static int bytesOf(int word, int cells) {
        return Math.min(Long.BYTES, (cells - word * Long.SIZE + 7) >> 3);
    }
}
