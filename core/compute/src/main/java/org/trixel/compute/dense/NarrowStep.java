package org.trixel.compute.dense;

import org.trixel.piece.codec.bitmap.BitStreams;

/**
 * The working arrays for the step that {@link NarrowTotals} is adding, with an element for each non-zero cell, by rank.
 * The JIT auto-vectorises its loops.
 */
final class NarrowStep {
    static final int MANTISSA = (1 << 23) - 1;
    static final int LOW_BITS = 12;

    final long[] kept = new long[BitStreams.WORDS + 1];
    final float[] numbers = new float[RankLoops.LENGTH];
    /** The bits of {@code number * scale + addend}, which are positive, for a kept cell; and 0 for any other. */
    final int[] terms = new int[RankLoops.LENGTH];
    /** The number of non-zero cells. */
    int count;

    float scale;
    float addend;

    /** Splits each term's mantissa into a high and a low part, and adds their three products. */
    void addSquares(int[] highs, int[] mixed, int[] lows) {
        for (int rank = 0, end = count; rank < end; rank++) {
            int high = (terms[rank] & MANTISSA) >>> LOW_BITS;
            int low = terms[rank] & (1 << LOW_BITS) - 1;
            highs[rank] += high * high;
            mixed[rank] += high * low;
            lows[rank] += low * low;
        }
    }

    /** Keeps the greatest of the kept mantissas, and of their complements. */
    void addExtremes(int[] greatest, int[] complements) {
        for (int rank = 0, end = count; rank < end; rank++) {
            int term = terms[rank];
            greatest[rank] = Math.max(greatest[rank], term & MANTISSA);
            complements[rank] = Math.max(complements[rank], ~term & MANTISSA & -term >> 31);
        }
    }
}
