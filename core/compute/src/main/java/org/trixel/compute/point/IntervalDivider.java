package org.trixel.compute.point;

import org.trixel.model.dataset.EvenIntervals;

/**
 * Division by a reciprocal multiplication: computes {@link EvenIntervals#intervalOf} in 32 bits, with neither a
 * division nor a branch, so that it can be vectorised. The estimate from an offset's highest 15 bits is too low by less
 * than one, and is then corrected.
 */
record IntervalDivider(int origin, int size, int shift, int factor, int added) {
    static final int MAX_INTERVALS = 1 << 11;
    static final int FRACTION_BITS = 19;

    private static final int KEPT_BITS = 15;

    /**
     * For values from the origin to the greatest, in at most {@link #MAX_INTERVALS}. Numbers count from {@code base}.
     */
    static IntervalDivider of(EvenIntervals evenIntervals, int greatest, int base) {
        int shift =
                Math.max(0, Integer.SIZE - Integer.numberOfLeadingZeros(greatest - evenIntervals.origin()) - KEPT_BITS);
        int factor = (int) ((1L << shift + FRACTION_BITS) / evenIntervals.size());
        return new IntervalDivider(
                evenIntervals.origin(), evenIntervals.size(), shift, factor, evenIntervals.first() - base);
    }

    int intervalOf(int value) {
        int offset = value - origin;
        int guess = (offset >> shift) * factor >> FRACTION_BITS;
        return guess + (guess * size + (size - 1) - offset >>> 31) + added;
    }
}
