package org.trixel.storage.codec;

import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * Bitmaps of up to 2,048 cells, in the shortest of four forms. Cell {@code c} is bit {@code c % 64} of word {@code c /
 * 64}.
 */
final class Bitmaps {
    static final int FORM_BITS = 2;

    private static final int EMPTY = 0;
    private static final int FULL = 1;
    private static final int PLAIN = 2;

    /**
     * For patchy fields. One int marks the full words and one the mixed words. A mixed word is stored as its edges,
     * where a bit differs from the one below: a byte that says which bytes have any, and then those bytes.
     */
    private static final int EDGES = 3;

    private static final long EVEN_BITS = 0x5555555555555555L;

    /** Widens each bit of the index to a byte. */
    private static final long[] BYTE_MASKS = LongStream.range(0, 256)
            .map(bits -> Long.expand(bits, 0x0101010101010101L) * 0xFF)
            .toArray();

    private Bitmaps() {}

    static int words(int cells) {
        return Math.ceilDiv(cells, Long.SIZE);
    }

    /** Returns the form that it chose. */
    static int write(long[] bitmap, int cells, ByteWriter out) {
        int words = words(cells);
        int full = 0;
        int mixed = 0;
        int edgesBytes = 2 * Integer.BYTES;
        for (int word = 0; word < words; word++) {
            if (bitmap[word] == allOf(word, cells)) {
                full |= 1 << word;
            } else if (bitmap[word] != 0) {
                mixed |= 1 << word;
                edgesBytes += 1 + Integer.bitCount(Bytes.nonZeroBytes(edges(bitmap[word])));
            }
        }
        if (mixed == 0 && (full == 0 || Integer.bitCount(full) == words)) {
            return full == 0 ? EMPTY : FULL;
        }
        if (edgesBytes < Math.ceilDiv(cells, Byte.SIZE)) {
            writeEdges(bitmap, full, mixed, out);
            return EDGES;
        }
        for (int word = 0; word < words; word++) {
            out.writeLowBytes(bitmap[word], bytesOf(word, cells));
        }
        return PLAIN;
    }

    /** Returns how many bits are set. The reader must be that of a {@link Block}. */
    static int read(ByteReader in, int form, int cells, long[] bitmap) {
        int words = words(cells);
        if (form == EMPTY) {
            Arrays.fill(bitmap, 0, words, 0);
            return 0;
        }
        switch (form) {
            case FULL -> Arrays.fill(bitmap, 0, words, -1);
            case PLAIN -> {
                int start = in.skip(Math.ceilDiv(cells, Byte.SIZE));
                for (int word = 0; word < words; word++) {
                    bitmap[word] = Bytes.longAt(in.array(), start + word * Long.BYTES);
                }
            }
            default -> readEdges(in, words, bitmap);
        }
        bitmap[words - 1] &= allOf(words - 1, cells);
        int count = 0;
        for (int word = 0; word < words; word++) {
            count += Long.bitCount(bitmap[word]);
        }
        return count;
    }

    private static void writeEdges(long[] bitmap, int full, int mixed, ByteWriter out) {
        out.writeInt(full);
        out.writeInt(mixed);
        for (; mixed != 0; mixed &= mixed - 1) {
            long edges = edges(bitmap[Integer.numberOfTrailingZeros(mixed)]);
            int present = Bytes.nonZeroBytes(edges);
            out.writeByte(present);
            out.writeLowBytes(Long.compress(edges, BYTE_MASKS[present]), Integer.bitCount(present));
        }
    }

    private static void readEdges(ByteReader in, int words, long[] bitmap) {
        int full = in.readInt();
        int mixed = in.readInt() & -1 >>> -words;
        for (int word = 0; word < words; word++) {
            bitmap[word] = -(full >>> word & 1);
        }
        byte[] bytes = in.array();
        int start = in.skip(0);
        int last = start + in.remaining() - 1;
        int at = start;
        for (; mixed != 0 && at <= last; mixed &= mixed - 1) {
            int present = bytes[at] & 0xFF;
            long edges = Long.expand(Bytes.longAt(bytes, at + 1), BYTE_MASKS[present]);
            at += 1 + Integer.bitCount(present);
            // Edges start and end runs in turn, and an end minus its start sets all the bits of a run.
            bitmap[Integer.numberOfTrailingZeros(mixed)] =
                    Long.expand(~EVEN_BITS, edges) - Long.expand(EVEN_BITS, edges);
        }
        Damage.check(mixed == 0, "a bitmap is cut short");
        in.skip(at - start);
    }

    private static long edges(long word) {
        return word ^ word << 1;
    }

    private static long allOf(int word, int cells) {
        return -1L >>> -Math.min(Long.SIZE, cells - word * Long.SIZE);
    }

    private static int bytesOf(int word, int cells) {
        return Math.min(Long.BYTES, (cells - word * Long.SIZE + 7) >> 3);
    }
}
