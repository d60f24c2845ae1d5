package org.trixel.storage.codec;

/** Moves bits between a <i>stream</i>, whose bit {@code i} is bit {@code i % 64} of word {@code i / 64}, and rows. */
public final class Bits {
    /** Of a stream, and of the rows. */
    public static final int WORDS = 32;

    private Bits() {}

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
}
