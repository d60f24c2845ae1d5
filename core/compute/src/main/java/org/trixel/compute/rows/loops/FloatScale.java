package org.trixel.compute.rows.loops;

import org.trixel.piece.rows.Coding;

/**
 * How codes become float32, and those two {@link Limbs} of ints.
 *
 * @param step 0 if the codes are floats' bits. Otherwise a number is {@code code * (step + rest)}.
 * @param high the magic number of the high limb, and {@code low} that of the other
 */
public record FloatScale(float step, float rest, float high, float low) {
    /** Up to here, {@link #number} is the coding's for the steps that {@link #canMultiply} admits. */
    public static final int MAX_MULTIPLE = 1 << 21;

    /** @param exponent that of the low limb's quantum */
    public static FloatScale of(Coding coding, int exponent) {
        double step = switch (coding.kind()) {
            case WHOLE -> 1;
            case STEPPED -> coding.step();
            case FLOAT, DOUBLE -> 0;
        };
        return new FloatScale(
                (float) step,
                (float) (step - (float) step),
                Limbs.floatMagic(exponent + Limbs.FLOAT_BITS),
                Limbs.floatMagic(exponent));
    }

    /** Whether a step is a modest power of two, or one of the decimal ones that a test has tried with every code. */
    public static boolean canMultiply(double step) {
        return step == 1e-1
                || step == 1e-2
                || step == 1e-3
                || step == 1e-4
                || (step == Math.scalb(1.0, Math.getExponent(step)) && step >= 0x1p-60 && step <= 0x1p60);
    }

    public float number(int code) {
        return step == 0 ? Float.intBitsToFloat(Coding.flip(code)) : Math.fma((float) code, step, code * rest);
    }
}
