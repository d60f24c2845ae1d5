package org.trixel.compute.rows;

/**
 * A stored value as the cells of the current {@link Line} see it: their own, or their partners'. What it gives holds for
 * the cells that the line keeps, until the line moves on, and nobody may change it.
 */
interface Operand {
    /** False only if all the cells that the line keeps are {@link #valid}. */
    boolean mayHaveMissing();

    /** A word for each column, whose clear bits are missing. So may be others, among the {@link #gaps}. */
    int[] valid();

    /** For each strip, the slots at which a valid cell may be anything but +0. */
    int[] live();

    /** For each strip, those live slots at which even a valid cell may be missing. */
    int[] gaps();

    /** Fills a register for some of the line's live slots. Cells that are missing, or are not kept, get NaN. */
    void write(int[] entries, double[] register);
}
