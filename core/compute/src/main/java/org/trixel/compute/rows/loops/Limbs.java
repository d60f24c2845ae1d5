package org.trixel.compute.rows.loops;

/**
 * Fixed point by floating-point addition. Adding {@link #magic} to a number rounds it to a multiple of a quantum, and
 * the sum's bits, less the magic number's, count those quanta. What was rounded off goes to the next <i>limb</i>.
 */
public final class Limbs {
    /** Of a long. A line's 32 terms can be added to one magic number, and a column's 2,048 to one total. */
    public static final int BITS = 45;

    /** Of an int, which takes a column's 1,024 terms. The sign is one of them. */
    public static final int FLOAT_BITS = 21;

    private Limbs() {}

    /** For the quantum {@code 2^exponent}, and numbers of less than 2^51 quanta. */
    public static double magic(int exponent) {
        return Math.scalb(0x1.8p52, exponent);
    }

    /** Likewise, for less than 2^22. */
    public static float floatMagic(int exponent) {
        return Math.scalb(0x1.8p23f, exponent);
    }

    /** Adds a number's nearest multiple to a total, and returns the rest. */
    static double add(double number, double magic, long[] totals, int at) {
        double sum = number + magic;
        totals[at] += Double.doubleToRawLongBits(sum) - Double.doubleToRawLongBits(magic);
        return number - (sum - magic);
    }
}
