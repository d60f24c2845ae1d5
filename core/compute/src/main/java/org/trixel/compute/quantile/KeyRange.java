package org.trixel.compute.quantile;

/**
 * The range of values in which a quantile is known to lie, which each pass of the radix selection narrows. A value's
 * <i>key</i> is a long that sorts as the value does, and the range holds the keys that share all but their lowest
 * {@code bits} with {@code floor}. A key ends in as many zeros as its value's mantissa does, so float32 and whole
 * numbers are found in fewer passes.
 */
public record KeyRange(long floor, int bits) {
    public static final KeyRange ALL = new KeyRange(Long.MIN_VALUE, Long.SIZE);

    /** Sign, exponent and four bits of mantissa: real data fills a few hundred of these buckets. */
    private static final int FIRST_DIGIT_BITS = 16;

    private static final int DIGIT_BITS = 12;

    static long keyOf(double value) {
        long bits = Double.doubleToRawLongBits(value);
        long sign = bits >> 63;
        return (bits & Long.MAX_VALUE ^ sign) - sign;
    }

    static double valueOf(long key) {
        return key < 0 ? -Double.longBitsToDouble(-key) : Double.longBitsToDouble(key);
    }

    /**
     * Buckets of at least {@code 2^this} keys are counts. Finer ones are taken for cell values, and stay at their site.
     */
    int finestCountingShift() {
        return Math.max(0, bits - (bits == Long.SIZE ? FIRST_DIGIT_BITS : DIGIT_BITS));
    }
}
