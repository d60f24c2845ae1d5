package org.trixel.storage.codec;

import java.util.stream.LongStream;

/**
 * A patchy bitmap. One int marks the words whose cells are all set, and one the mixed words. A mixed word is stored as its
 * edges, the cells that differ from the one before. First comes a byte for each such word, which says which of its bytes
 * have any edges; then all those bytes.
 */
final class Edges {
    /** Widens each bit of the index to a byte. */
    static final long[] BYTE_MASKS = LongStream.range(0, 256)
            .map(bits -> Long.expand(bits, 0x0101010101010101L) * 0xFF)
            .toArray();

    private Edges() {}

    /** Takes a stream of {@link Bits}. Writes nothing, and returns false, if it would take more than {@code most} bytes. */
    static boolean write(long[] stream, Cells cells, int most, ByteWriter out) {
        long[] mixedEdges = new long[Bits.WORDS];
        int full = 0;
        int mixed = 0;
        int count = 0;
        int bytes = 2 * Integer.BYTES;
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
                bytes += 1 + Integer.bitCount(Bytes.nonZeroBytes(mixedEdges[count++]));
            }
            bit += length;
        }
        if (bytes > most) {
            return false;
        }
        out.writeInt(full);
        out.writeInt(mixed);
        for (int i = 0; i < count; i++) {
            out.writeByte(Bytes.nonZeroBytes(mixedEdges[i]));
        }
        for (int i = 0; i < count; i++) {
            int present = Bytes.nonZeroBytes(mixedEdges[i]);
            out.writeLowBytes(Long.compress(mixedEdges[i], BYTE_MASKS[present]), Integer.bitCount(present));
        }
        return true;
    }

    /** The reader must be that of a {@link Block}. */
    static void read(ByteReader in, Cells cells, long[] bitmap) {
        int full = in.readInt();
        int mixed = in.readInt();
        int start = in.skip(Integer.bitCount(mixed));
        in.skip(decode(in.array(), start, full, mixed, cells.words(), bitmap));
    }

    /** Returns the number of bytes of edges. Damage may make it too large, but never makes it read beyond the array. */
    static int decode(byte[] bytes, int start, int full, int mixed, long[] cells, long[] bitmap) {
        for (int word = 0; word < Bits.WORDS; word++) {
            bitmap[word] = cells[word] & -(full >>> word & 1);
        }
        int first = start + Integer.bitCount(mixed);
        int last = bytes.length - Long.BYTES;
        int at = first;
        for (int next = start; mixed != 0; mixed &= mixed - 1) {
            int word = Integer.numberOfTrailingZeros(mixed);
            int present = bytes[next++] & 0xFF;
            long edges = Long.expand(Bytes.longAt(bytes, Math.min(at, last)), BYTE_MASKS[present]);
            at += Integer.bitCount(present);
            // Edges start and end runs in turn, and an end minus its start sets all the bits of a run.
            long starts = Long.expand(0x5555555555555555L, edges);
            bitmap[word] = (edges ^ starts) - starts & cells[word];
        }
        return at - first;
    }
}
