package org.trixel.piece.rows;

import org.trixel.model.cells.Packing;

/**
 * What the codes at some slots of a {@link RowSource} stand for. A code gives a <i>number</i>, by its kind, and the
 * packing makes that a value. Numbers never fall as codes rise, so thresholds, extremes and ranks can work on codes.
 *
 * @param slots a word of the slots that it is for, which has the same steps in every row
 * @param step and {@code origin} are for {@link Kind#STEPPED}; the step is positive
 * @param packing {@link Packing#NONE} itself if there is none. Its scale may be negative.
 * @param least no code of a cell that is not +0 is lower, and none is above {@code greatest}. Cells need not have these
 *     codes, but both give finite numbers.
 * @param gap for floats and doubles: unless its number is a zero, no code has a {@code code ^ code >> 31}, the bits of its
 *     magnitude, below this
 * @param zero the code of a cell that is +0, if there is any. It may lie outside the bounds, and is 0 unless there is a
 *     packing or an origin.
 */
public record Coding(
        int slots, Kind kind, double step, double origin, Packing packing, int least, int greatest, int gap, int zero) {
    public enum Kind {
        /** The code itself. */
        WHOLE,

        /** The float32 nearest to {@code code * step + origin} in float64, as for values rounded to hundredths. */
        STEPPED,

        /** The float32 with the bits {@link Coding#flip flip(code)}. Minus zero is -1. */
        FLOAT,

        /** The float64 likewise, of whose code the sheet has the high half, as have the bounds, and the low apart. */
        DOUBLE
    }

    /** For whole numbers that are not packed. */
    public static Coding whole(int slots, int least, int greatest) {
        return new Coding(slots, Kind.WHOLE, 1, 0, Packing.NONE, least, greatest, 0, 0);
    }

    /** Turns a float's bits into a code that rises with it, and back. */
    public static int flip(int bits) {
        return bits ^ bits >> 31 >>> 1;
    }

    public static long flip(long bits) {
        return bits ^ bits >> 63 >>> 1;
    }

    public Coding withSlots(int others) {
        return new Coding(others, kind, step, origin, packing, least, greatest, gap, zero);
    }

    public boolean isPacked() {
        return !packing.equals(Packing.NONE);
    }

    /** @param low matters only to {@link Kind#DOUBLE} */
    public double number(int code, int low) {
        return switch (kind) {
            case WHOLE -> code;
            case STEPPED -> (float) (code * step + origin);
            case FLOAT -> Float.intBitsToFloat(flip(code));
            case DOUBLE -> Double.longBitsToDouble(flip((long) code << Integer.SIZE | Integer.toUnsignedLong(low)));
        };
    }

    /** The code whose number is nearest, in the high half, and the low half of a {@link Kind#DOUBLE}. */
    public long nearestCode(double number) {
        return switch (kind) {
            case WHOLE -> (long) (int) Math.rint(number) << Integer.SIZE;
            case STEPPED -> (long) (int) Math.rint((number - origin) / step) << Integer.SIZE;
            case FLOAT -> (long) flip(Float.floatToRawIntBits((float) number)) << Integer.SIZE;
            case DOUBLE -> flip(Double.doubleToRawLongBits(number));
        };
    }

    public double value(int code, int low) {
        return number(code, low) * packing.scale() + packing.offset();
    }
}
