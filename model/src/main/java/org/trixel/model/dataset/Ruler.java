package org.trixel.model.dataset;

/**
 * Evenly spaced intervals of microdegrees, which can be told apart without dividing.
 *
 * @param origin where interval number {@code first} starts
 */
public record Ruler(int origin, int size, int first) {
    /** The most intervals that {@link #measure} can tell apart. */
    public static final int MOST_INTERVALS = 1 << 11;

    private static final int KEPT_BITS = 15;
    private static final int FRACTION_BITS = 19;

    /** Of a value at or past the origin. */
    public int intervalOf(int value) {
        return first + (value - origin) / size;
    }

    /**
     * Writes {@link #intervalOf} each value, less {@code base}. Values lie from the origin to {@code greatest}, in at most
     * {@link #MOST_INTERVALS}. The guess from their highest bits is too low by less than one, and is then mended: all in
     * 32 bits and without a branch, so that it becomes vector code.
     */
    public void measure(int[] values, int count, int greatest, int base, int[] intervals) {
        int shift = Math.max(0, Integer.SIZE - Integer.numberOfLeadingZeros(greatest - origin) - KEPT_BITS);
        int factor = (int) ((1L << shift + FRACTION_BITS) / size);
        int start = origin;
        int length = size;
        int added = first - base;
        for (int i = 0; i < count; i++) {
            int offset = values[i] - start;
            int guess = (offset >> shift) * factor >> FRACTION_BITS;
            intervals[i] = guess + (guess * length + (length - 1) - offset >>> 31) + added;
        }
    }
}
