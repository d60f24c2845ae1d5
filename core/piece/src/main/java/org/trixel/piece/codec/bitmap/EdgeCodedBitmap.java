package org.trixel.piece.codec.bitmap;

import java.util.stream.LongStream;
import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.codec.ChecksummedBlock;
import org.trixel.piece.codec.LittleEndian;

/**
 * A run-based encoding for bitmaps with long runs, such as the cells in which it rains. One bit for each word that has
 * cells says whether the word is mixed, and one bit for each other word says whether it is all set. A mixed word is
 * stored as its <i>edges</i>, the cells that differ from the one before: first a byte for each such word, which says
 * which of its bytes have any edges, and then all those bytes.
 */
public final class EdgeCodedBitmap {
    /** Widens each bit of the index to a byte. */
    public static final long[] BYTE_MASKS = LongStream.range(0, 256)
            .map(bits -> Long.expand(bits, 0x0101010101010101L) * 0xFF)
            .toArray();

    private EdgeCodedBitmap() {}

    /**
     * Takes a stream of {@link BitStreams}. Writes nothing, and returns false, if it would take more than
     * {@code maxBytes} bytes.
     *
     * @param mixedEdges scratch space of {@link BitStreams#WORDS}
     */
    static boolean write(long[] stream, CellMask cells, int maxBytes, long[] mixedEdges, ByteWriter out) {
        int full = 0;
        int mixed = 0;
        int count = 0;
        int bytes = 0;
        for (int left = cells.wordsInUse(), bit = 0; left != 0; left &= left - 1) {
            long places = cells.words()[Integer.numberOfTrailingZeros(left)];
            int length = Long.bitCount(places);
            long all = -1L >>> -length;
            long bits = (stream[bit >> 6] >>> bit | stream[bit + length - 1 >> 6] << 1 << ~bit) & all;
            if (bits == all) {
                full |= left & -left;
            } else if (bits != 0) {
                mixed |= left & -left;
                mixedEdges[count] = Long.expand(bits ^ bits << 1, places);
                bytes += 1 + Integer.bitCount(LittleEndian.nonZeroBytes(mixedEdges[count++]));
            }
            bit += length;
        }
        int inUse = cells.wordsInUse();
        int markBytes = markBytes(inUse, mixed);
        if (markBytes + bytes > maxBytes) {
            return false;
        }
        long fullMarks = Integer.toUnsignedLong(Integer.compress(full, inUse & ~mixed));
        out.writeLowBytes(
                Integer.toUnsignedLong(Integer.compress(mixed, inUse)) | fullMarks << Integer.bitCount(inUse),
                markBytes);
        for (int i = 0; i < count; i++) {
            out.writeByte(LittleEndian.nonZeroBytes(mixedEdges[i]));
        }
        for (int i = 0; i < count; i++) {
            int present = LittleEndian.nonZeroBytes(mixedEdges[i]);
            out.writeLowBytes(Long.compress(mixedEdges[i], BYTE_MASKS[present]), Integer.bitCount(present));
        }
        return true;
    }

    private static int markBytes(int inUse, int mixed) {
        return Integer.bitCount(inUse) + Integer.bitCount(inUse & ~mixed) + Byte.SIZE - 1 >> 3;
    }

    /** The reader must be that of a {@link ChecksummedBlock}. */
    static void read(ByteReader in, CellMask cells, long[] bitmap) {
        long kinds = readKinds(in, cells);
        int mixed = (int) kinds;
        int start = in.skip(Integer.bitCount(mixed));
        in.skip(BitmapLoops.KERNELS
                .best()
                .decodeEdges(in.array(), start, (int) (kinds >>> Integer.SIZE), mixed, cells.words(), bitmap));
    }

    /** Reads the marks. Returns a bit for each mixed word, and above those one for each full word. */
    static long readKinds(ByteReader in, CellMask cells) {
        int inUse = cells.wordsInUse();
        long marks = LittleEndian.longAt(in.array(), in.skip(0));
        int mixed = Integer.expand((int) marks, inUse);
        int full = Integer.expand((int) (marks >>> Integer.bitCount(inUse)), inUse & ~mixed);
        in.skip(markBytes(inUse, mixed));
        return Integer.toUnsignedLong(mixed) | (long) full << Integer.SIZE;
    }

    /** A mixed word, from its stored bytes of edges. Places without a cell may be set. */
    static long wordOf(long stored, int present) {
        long edges = Long.expand(stored, BYTE_MASKS[present]);
        // Edges start and end runs in turn, and an end minus its start sets all the bits of a run.
        long starts = Long.expand(0x5555555555555555L, edges);
        return (edges ^ starts) - starts;
    }
}
