package org.trixel.compute.rows;

import java.util.List;
import org.trixel.piece.rows.Coding;

/**
 * What the bounds of some codings prove about their values, for sums in fixed point.
 *
 * @param top every magnitude is below two to this power
 * @param quantum every value is a multiple of two to this power
 */
record ValueSpan(int top, int quantum) {
    /** Of zeros alone. */
    static final ValueSpan EMPTY = new ValueSpan(Double.MIN_EXPONENT, Double.MAX_EXPONENT);

    static ValueSpan of(List<Coding> codings) {
        ValueSpan span = EMPTY;
        for (Coding coding : codings) {
            span = span.with(of(coding));
        }
        return span;
    }

    static ValueSpan of(Coding coding) {
        double first = coding.value(coding.least(), 0);
        double last = coding.value(coding.greatest(), -1);
        int top = Math.getExponent(Math.max(Math.abs(first), Math.abs(last))) + 1;
        int ofNumbers = quantumOfNumbers(coding);
        if (!coding.isPacked()) {
            return new ValueSpan(top, ofNumbers);
        }
        // Rounding only ever gives a multiple of a coarser quantum.
        int ofTerms = Math.min(
                ofNumbers + lowestBit(coding.packing().scale()),
                lowestBit(coding.packing().offset()));
        return new ValueSpan(top, Math.max(ofTerms, ulpBetween(first, last, 52)));
    }

    private static int quantumOfNumbers(Coding coding) {
        double first = coding.number(coding.least(), 0);
        double last = coding.number(coding.greatest(), -1);
        return switch (coding.kind()) {
            case WHOLE -> 0;
            case STEPPED -> {
                int ofTerms = Math.min(lowestBit(coding.step()), lowestBit(coding.origin()));
                int ofStep = coding.origin() == 0 ? Math.getExponent(coding.step()) - 23 : ofTerms;
                yield Math.max(Math.max(ofTerms, ofStep), ulpBetween(first, last, 23));
            }
            case FLOAT ->
                Math.max(Math.getExponent(Float.intBitsToFloat(coding.gap())) - 23, ulpBetween(first, last, 23));
            case DOUBLE ->
                Math.max(
                        Math.getExponent(Double.longBitsToDouble((long) coding.gap() << Integer.SIZE)) - 52,
                        ulpBetween(first, last, 52));
        };
    }

    /** The exponent of the last place of any number between two, which have so many bits after their first. */
    private static int ulpBetween(double first, double last, int bits) {
        boolean shareSign = (first > 0 && last > 0) || (first < 0 && last < 0);
        return Math.getExponent(shareSign ? Math.min(Math.abs(first), Math.abs(last)) : 0) - bits;
    }

    static int lowestBit(double number) {
        long mantissa = Double.doubleToRawLongBits(number) | 1L << 52;
        return number == 0 ? Double.MAX_EXPONENT : Math.getExponent(number) - 52 + Long.numberOfTrailingZeros(mantissa);
    }

    ValueSpan with(ValueSpan other) {
        return other.top <= top && other.quantum >= quantum
                ? this
                : new ValueSpan(Math.max(top, other.top), Math.min(quantum, other.quantum));
    }

    /** How many bits a magnitude may need. */
    int bits() {
        return top - quantum;
    }
}
