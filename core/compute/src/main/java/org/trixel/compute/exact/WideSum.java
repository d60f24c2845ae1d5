package org.trixel.compute.exact;

import java.math.BigInteger;
import java.util.Arrays;
import org.trixel.compute.wire.WireReader;
import org.trixel.compute.wire.WireWriter;

/**
 * A superaccumulator: a fixed-point sum as wide as it needs to be, for the terms that overflow the two doubles of
 * {@link ExactSums}. Its digits have 32 bits, and are kept in longs so that carries can wait. It stores only the digits
 * between the lowest and the highest that were touched: at most 70 for values, and 136 for squares.
 */
final class WideSum {
    private static final int DIGIT_BITS = 32;
    private static final long DIGIT_MASK = (1L << DIGIT_BITS) - 1;
    /** An addition moves a digit by at most 2^32, so this many cannot overflow a long. */
    private static final int ADDITIONS_BETWEEN_CARRIES = 1 << 29;
    /** No sum of up to 2^63 squares has a digit further than this from the units. */
    private static final int MAX_DIGIT = 80;

    private long[] digits = {};
    /** {@code digits[i]} counts in units of {@code 2^(32 * (firstDigit + i))}. */
    private int firstDigit;

    private int additions;

    void add(double value) {
        add(DyadicRational.mantissaOf(value), DyadicRational.exponentOf(value));
    }

    void addProduct(double left, double right) {
        long a = DyadicRational.mantissaOf(left);
        long b = DyadicRational.mantissaOf(right);
        int exponent = DyadicRational.exponentOf(left) + DyadicRational.exponentOf(right);
        long low = a * b;
        // The low half is added as a signed number, so the high half makes up for its sign.
        add(low, exponent);
        add(Math.multiplyHigh(a, b) + (low >>> 63), exponent + Long.SIZE);
    }

    void add(WideSum other) {
        for (int i = 0; i < other.digits.length; i++) {
            add(other.digits[i], (other.firstDigit + i) * DIGIT_BITS);
        }
    }

    void add(long mantissa, int exponent) {
        if (mantissa == 0) {
            return;
        }
        int digit = Math.floorDiv(exponent, DIGIT_BITS);
        int shift = Math.floorMod(exponent, DIGIT_BITS);
        if (digit < firstDigit || digit + 3 > firstDigit + digits.length) {
            widen(digit, digit + 3);
        }
        int at = digit - firstDigit;
        long upper = mantissa >> DIGIT_BITS - shift;
        digits[at] += mantissa << shift & DIGIT_MASK;
        digits[at + 1] += upper & DIGIT_MASK;
        digits[at + 2] += upper >> DIGIT_BITS;
        if (++additions == ADDITIONS_BETWEEN_CARRIES) {
            carry();
        }
    }

    private void widen(int from, int to) {
        if (digits.length == 0) {
            firstDigit = from;
        }
        int first = Math.min(from, firstDigit);
        long[] wider = new long[Math.max(to, firstDigit + digits.length) - first];
        System.arraycopy(digits, 0, wider, firstDigit - first, digits.length);
        digits = wider;
        firstDigit = first;
    }

    /** Brings every digit into the range of an int. Signed digits keep a negative sum from borrowing for ever. */
    private void carry() {
        for (int i = 0; i < digits.length; i++) {
            long excess = digits[i] - (int) digits[i] >> DIGIT_BITS;
            if (excess != 0) {
                if (i + 1 == digits.length) {
                    digits = Arrays.copyOf(digits, i + 2);
                }
                digits[i] = (int) digits[i];
                digits[i + 1] += excess;
            }
        }
        additions = 0;
    }

    DyadicRational value() {
        BigInteger sum = BigInteger.ZERO;
        for (int i = digits.length - 1; i >= 0; i--) {
            sum = sum.shiftLeft(DIGIT_BITS).add(BigInteger.valueOf(digits[i]));
        }
        return new DyadicRational(sum, firstDigit * DIGIT_BITS);
    }

    long bytesHeld() {
        return 40 + (long) Long.BYTES * digits.length;
    }

    void write(WireWriter out) {
        carry();
        int end = digits.length;
        while (end > 0 && digits[end - 1] == 0) {
            end--;
        }
        out.writeSigned(firstDigit);
        out.writeUnsigned(end);
        for (int i = 0; i < end; i++) {
            out.writeSigned(digits[i]);
        }
    }

    /** @param sign 1 to add the sum that was written, or -1 to take it away */
    void merge(WireReader in, int sign) {
        long first = in.readSigned();
        int length = in.readLength();
        in.require(first >= -MAX_DIGIT && first <= MAX_DIGIT - length);
        for (int i = 0; i < length; i++) {
            add(sign * in.readSigned(), (int) (first + i) * DIGIT_BITS);
        }
    }
}
