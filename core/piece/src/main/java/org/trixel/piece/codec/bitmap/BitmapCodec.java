package org.trixel.piece.codec.bitmap;

import java.util.Arrays;
import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.codec.ChecksummedBlock;
import org.trixel.piece.codec.LittleEndian;

/**
 * Encodes and decodes a bitmap with one bit for each cell of a {@link CellMask}. It takes the shortest of four forms:
 * empty, full, plain bits, or an {@link EdgeCodedBitmap}.
 */
public final class BitmapCodec {
    public static final int FORM_BITS = 2;
    static final int FORM_MASK = (1 << FORM_BITS) - 1;

    public static final int EMPTY = 0;
    static final int FULL = 1;

    /** A bit for each cell, without the gaps between them. */
    static final int PLAIN = 2;

    /** For patchy fields: see {@link EdgeCodedBitmap}. */
    static final int EDGES = 3;

    private BitmapCodec() {}

    public static int words(int cells) {
        return Math.ceilDiv(cells, Long.SIZE);
    }

    /**
     * Takes a stream of {@link BitStreams}, one for each cell, and returns the form that it chose.
     *
     * @param scratch of {@link BitStreams#WORDS}
     */
    public static int write(long[] stream, CellMask cells, long[] scratch, ByteWriter out) {
        int count = cells.count();
        int set = 0;
        for (int word = words(count) - 1; word >= 0; word--) {
            set += Long.bitCount(stream[word]);
        }
        if (set == 0 || set == count) {
            return set == 0 ? EMPTY : FULL;
        }
        int plainBytes = Math.ceilDiv(count, Byte.SIZE);
        if (EdgeCodedBitmap.write(stream, cells, plainBytes - 1, scratch, out)) {
            return EDGES;
        }
        for (int word = 0; word < words(count); word++) {
            out.writeLowBytes(stream[word], Math.min(Long.BYTES, plainBytes - word * Long.BYTES));
        }
        return PLAIN;
    }

    /** The reader must be that of a {@link ChecksummedBlock}. */
    static void read(ByteReader in, int form, CellMask cells, long[] bitmap) {
        switch (form) {
            case EMPTY -> Arrays.fill(bitmap, 0);
            case FULL -> System.arraycopy(cells.words(), 0, bitmap, 0, BitStreams.WORDS);
            case PLAIN -> readPlain(in.array(), in.skip(Math.ceilDiv(cells.count(), Byte.SIZE)), cells, bitmap);
            default -> EdgeCodedBitmap.read(in, cells, bitmap);
        }
    }

    /** Most halo patches are this thin. */
    private static void spread(long bits, long[] cells, long[] bitmap) {
        for (int word = 0; word < BitStreams.WORDS; word++) {
            bitmap[word] = Long.expand(bits, cells[word]);
            bits >>>= Long.bitCount(cells[word]);
        }
    }

    /** Words without cells may be left alone: nothing ever sets a bit in them. */
    private static void readPlain(byte[] bytes, int start, CellMask cells, long[] bitmap) {
        long[] words = cells.words();
        if (cells.count() <= Long.SIZE) {
            spread(LittleEndian.longAt(bytes, start), words, bitmap);
            return;
        }
        for (int left = cells.wordsInUse(), bit = 0; left != 0; left &= left - 1) {
            int word = Integer.numberOfTrailingZeros(left);
            int at = start + (bit >>> 3);
            long bits = LittleEndian.longAt(bytes, at) >>> (bit & 7)
                    | (long) bytes[at + Long.BYTES] << 1 << (63 - (bit & 7));
            bitmap[word] = Long.expand(bits, words[word]);
            bit += Long.bitCount(words[word]);
        }
    }
}
