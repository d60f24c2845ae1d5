package org.trixel.piece.rows;

/** The codes of one line at all its slots, strip by strip, as a {@link RowSource} decodes them. Not thread-safe. */
public final class Sheet {
    /** The columns of a strip. */
    public static final int LANES = 16;

    /** From one strip to the next, however many slots are in use. */
    public static final int STRIP = LANES * Slots.MAX;

    private final int[] codes;
    private int[] lows = {};

    /** @param columns a multiple of 64 */
    public Sheet(int columns) {
        codes = new int[columns * Slots.MAX];
    }

    /** Where a cell is in both arrays. */
    public static int index(int column, int slot) {
        return (column & -LANES) * Slots.MAX + slot * LANES + (column & LANES - 1);
    }

    public int[] codes() {
        return codes;
    }

    /** The low halves of the codes of {@link Coding.Kind#DOUBLE}. The array is made when it is first asked for. */
    public int[] lows() {
        if (lows.length == 0) {
            lows = new int[codes.length];
        }
        return lows;
    }
}
