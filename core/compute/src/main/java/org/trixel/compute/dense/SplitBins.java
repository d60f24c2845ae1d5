package org.trixel.compute.dense;

/**
 * Exact summation by error-free splitting, for {@link StripTotals}: two doubles for each bin, which add values below a
 * <i>ceiling</i>, a power of two. The high double takes each value rounded to a multiple of 2^-37 of the ceiling, and
 * the low one takes the remainder. If all values are multiples of 2^-75 of the ceiling, then {@link #MAX_TERMS} of them
 * need at most 53 bits in either double, in any order, so nothing is ever rounded.
 */
record SplitBins(double[] high, double[] low) {
    static final int MAX_TERMS = 1 << 16;

    /** Adding this multiple of the ceiling, and taking it away again, gives the high part. */
    static final double SPLITTER = 0x1.8p15;

    static SplitBins of(boolean isNeeded) {
        int bins = isNeeded ? RowBands.MAX_BINS : 0;
        return new SplitBins(new double[bins], new double[bins]);
    }
}
