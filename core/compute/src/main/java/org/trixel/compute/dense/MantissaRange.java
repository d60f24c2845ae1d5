package org.trixel.compute.dense;

import java.util.Optional;

/**
 * Lets floats that lie close together be summed exactly as integers, for {@link NarrowTotals}. The range is the 2^23
 * values {@code (first + m) * quantum}, and m is called a value's <i>mantissa</i>. One multiply and add, {@code value *
 * scale + addend}, maps each of them into [2^17, 2^18) without rounding. All floats there share an exponent, so the
 * result's bits are 9 * 2^27 + m. With a quantum of 2^-16, a range spans 128 K of temperature.
 */
record MantissaRange(double quantum, long first, float scale, float addend) {
    static final MantissaRange NONE = new MantissaRange(Double.NaN, 0, 0, 0);

    private static final int SIZE = 1 << 23;
    private static final double MIN_RESULT = 0x1p17;
    private static final double RESULT_QUANTUM = MIN_RESULT / SIZE;
    private static final double MAX_FIRST = 0x1p30;

    /**
     * A range that holds the multiples of {@code divisor}, a power of two, between two bounds, with as much room again
     * on either side. Empty if there is none.
     */
    static Optional<MantissaRange> around(double least, double greatest, double divisor) {
        double spread = greatest - least;
        // Smaller values may have a finer quantum.
        double quantum = 6 * spread < SIZE * divisor ? divisor / 2 : divisor;
        double first = 8 * Math.rint((least + greatest) / quantum / 16) - 0.5 * SIZE;
        double addend = MIN_RESULT - first * RESULT_QUANTUM;
        boolean suits = 3 * spread < SIZE * quantum
                && quantum >= Float.MIN_NORMAL
                && Math.abs(first) < MAX_FIRST
                && addend == (float) addend;
        return suits
                ? Optional.of(
                        new MantissaRange(quantum, (long) first, (float) (RESULT_QUANTUM / quantum), (float) addend))
                : Optional.empty();
    }

    boolean holds(double least, double greatest, double divisor) {
        return quantum <= divisor && least >= valueOf(0) && greatest < valueOf(SIZE);
    }

    double valueOf(int mantissa) {
        return (double) (first + mantissa) * quantum;
    }
}
