package org.trixel.piece.codec.bitmap;

/**
 * Converts a patch's bitmaps between two layouts, by parallel bit deposit and extract. A <i>stream</i> is dense: bit
 * {@code i} is bit {@code i % 64} of word {@code i / 64}. In <i>rows</i>, the same bits lie at the places that a mask
 * selects, with gaps between them.
 */
public final class BitStreams {
    /** The length of a stream, and the number of rows. */
    public static final int WORDS = 32;

    private BitStreams() {}

    public static int count(long[] bits) {
        int count = 0;
        for (int word = 0; word < WORDS; word++) {
            count += Long.bitCount(bits[word]);
        }
        return count;
    }

    /** Writes the stream's bits, in order, at the places that are set in {@code places}, and clears the others. */
    public static void deposit(long[] stream, long[] places, long[] rows) {
        for (int row = 0, bit = 0; row < WORDS; row++) {
            // Bits beyond the row's places are ignored, so it does no harm to wrap round at the end.
            long low = stream[bit >> 6 & WORDS - 1];
            long high = stream[(bit >> 6) + 1 & WORDS - 1];
            long mask = places[row];
            rows[row] = Long.expand(low >>> bit | high << 1 << ~bit, mask);
            bit += Long.bitCount(mask);
        }
    }

    /** Undoes {@link #deposit}. The stream needs a word to spare. */
    public static void extract(long[] rows, long[] places, long[] stream) {
        long word = 0;
        int bit = 0;
        for (int row = 0; row < WORDS; row++) {
            long bits = Long.compress(rows[row], places[row]);
            int next = bit + Long.bitCount(places[row]);
            word |= bits << bit;
            stream[bit >> 6] = word;
            int isFull = (bit >> 6) - (next >> 6);
            word = word & ~isFull | bits >>> 1 >>> ~bit;
            bit = next;
        }
        stream[bit >> 6] = word;
    }
}
