package org.trixel.piece.codec.value;

import org.trixel.piece.rows.Coding;

/** What {@link StripLoops#include} has seen of the codes of one coding. */
final class CodeRange {
    final Coding coding;

    /** Whether the coding's {@code zero} stands for +0. In a coding without zeros it need not. */
    final boolean knowsZero;

    // Of the codes that are not that zero.
    int least = Integer.MAX_VALUE;
    int greatest = Integer.MIN_VALUE;

    /** One less than the least magnitude that is not 0. */
    int belowGap = Integer.MAX_VALUE - 1;

    // The bits that are set in any code, and in all.
    int any;
    int all = -1;

    boolean hasZeros;

    CodeRange(Coding coding) {
        this.coding = coding;
        knowsZero = Double.doubleToRawLongBits(coding.value(coding.zero(), 0)) == 0;
    }

    void include(int code) {
        boolean isZero = knowsZero && code == coding.zero();
        hasZeros |= isZero;
        least = isZero ? least : Math.min(least, code);
        greatest = isZero ? greatest : Math.max(greatest, code);
        belowGap = Math.min(belowGap, (code ^ code >> 31) - 1 & Integer.MAX_VALUE);
        any |= code;
        all &= code;
    }

    boolean fitsItsCoding() {
        return least >= coding.least() && greatest <= coding.greatest() && belowGap + 1 >= coding.gap();
    }

    /** The coding with exact bounds. It must have had a code that is not zero. */
    Coding narrowed() {
        int gap = coding.kind() == Coding.Kind.FLOAT ? belowGap + 1 : 0;
        return new Coding(
                coding.slots(),
                coding.kind(),
                coding.step(),
                coding.origin(),
                coding.packing(),
                least,
                greatest,
                gap,
                coding.zero());
    }
}
