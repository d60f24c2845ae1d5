package org.trixel.compute.exact;

import java.math.BigInteger;

/**
 * The exact number {@code mantissa * 2^exponent}, in arbitrary precision. It is slow, and {@link ExactSums} uses it
 * only to round a finished sum or variance that doubles cannot settle.
 */
record DyadicRational(BigInteger mantissa, int exponent) {
    static final DyadicRational ZERO = new DyadicRational(BigInteger.ZERO, 0);
    /** The exponent of the least float64. */
    static final int MIN_EXPONENT = -1074;

    static DyadicRational of(double value) {
        if (value == 0) {
            return ZERO;
        }
        long mantissa = mantissaOf(value);
        int zeros = Long.numberOfTrailingZeros(mantissa);
        return new DyadicRational(BigInteger.valueOf(mantissa >> zeros), exponentOf(value) + zeros);
    }

    /** A finite value is {@code mantissaOf(value) * 2^exponentOf(value)}. */
    static long mantissaOf(double value) {
        long bits = Double.doubleToRawLongBits(value);
        long fraction = bits & (1L << 52) - 1;
        long magnitude = Math.getExponent(value) < Double.MIN_EXPONENT ? fraction : fraction | 1L << 52;
        return bits < 0 ? -magnitude : magnitude;
    }

    static int exponentOf(double value) {
        return Math.max(Math.getExponent(value) - 52, MIN_EXPONENT);
    }

    DyadicRational plus(DyadicRational other) {
        if (mantissa.signum() == 0 || other.mantissa.signum() == 0) {
            return mantissa.signum() == 0 ? other : this;
        }
        int least = Math.min(exponent, other.exponent);
        return new DyadicRational(
                mantissa.shiftLeft(exponent - least).add(other.mantissa.shiftLeft(other.exponent - least)), least);
    }

    DyadicRational times(DyadicRational other) {
        return new DyadicRational(mantissa.multiply(other.mantissa), exponent + other.exponent);
    }

    DyadicRational times(long factor) {
        return new DyadicRational(mantissa.multiply(BigInteger.valueOf(factor)), exponent);
    }

    /** The nearest float64, ties to even; infinite if it is too large. */
    double round() {
        BigInteger magnitude = mantissa.abs();
        int dropped = Math.max(magnitude.bitLength() - Double.PRECISION, MIN_EXPONENT - exponent);
        if (dropped <= 0) {
            return Math.scalb((double) mantissa.longValueExact(), exponent);
        }
        long kept = magnitude.shiftRight(dropped).longValueExact();
        boolean isHalfOrMore = magnitude.testBit(dropped - 1);
        if (isHalfOrMore && (kept % 2 == 1 || magnitude.getLowestSetBit() < dropped - 1)) {
            kept++;
        }
        return Math.scalb((double) (kept * mantissa.signum()), exponent + dropped);
    }

    /** The quotient, rounded once; NaN if the divisor is zero. */
    double roundDividedBy(DyadicRational divisor) {
        if (divisor.mantissa.signum() == 0) {
            return Double.NaN;
        }
        BigInteger above = mantissa.abs();
        BigInteger below = divisor.mantissa.abs();
        // With two bits to spare, one more that says "there was a remainder" rounds as the whole remainder would.
        int scale = Math.max(0, Double.PRECISION + 3 + below.bitLength() - above.bitLength());
        BigInteger[] division = above.shiftLeft(scale).divideAndRemainder(below);
        BigInteger quotient = division[1].signum() == 0 ? division[0] : division[0].setBit(0);
        return mantissa.signum()
                * divisor.mantissa.signum()
                * new DyadicRational(quotient, exponent - divisor.exponent - scale).round();
    }
}
