package org.trixel.compute.rows;

import org.trixel.compute.rows.loops.Fold;

/** Where the partners of one driving patch's cells lie in a {@link RowRing}, and how to sweep over them. */
sealed interface Sweep permits RunSweep, WindowSweep {
    interface PartnerAction {
        void accept(int partnerRow, int column);
    }

    RingColumns columns();

    /** No driving row's partners span more rows. */
    int depth();

    /** No cell has more partners at one level. */
    int maxTerms();

    /** Whether sums are swept over prefix sums along the rows, in place of the values. */
    boolean needsPrefixes();

    /** The first of the partner's rows that it looks into, and the one after the last. */
    int firstPartnerRow();

    int endPartnerRow();

    /** The partner's rows that a driving row looks into. */
    int[] partnerRows(int row);

    /** The first of the ring's strips that a driving strip looks into, and the one after the last. */
    int firstStrip(int strip);

    int endStrip(int strip);

    /** How many partners each column of a row has, counting any that the ring holds as missing. */
    double[] counts(int row);

    /** The cells of a row that have none. */
    long unmatched(int row);

    /** Whether the tile has the partners of all of a row's cells. */
    boolean isCovered(RowRing ring, int row);

    /** Whether each cell of a row with partners has just one, {@link #shift} columns along in the ring. */
    default boolean isShifted() {
        return false;
    }

    default int shift() {
        return 0;
    }

    /**
     * Sums the partners of a row's cells, level by level. The totals are {@link LimbLoops#STRIDE} apart.
     *
     * @param plane one of the ring's
     * @param levels those that each strip wants
     * @param scratch has room for a row of the ring
     */
    void sum(RowRing ring, int[] plane, int row, int[] levels, int[] scratch, int[] out);

    /** Likewise, it folds the ring's values. */
    void fold(Fold fold, RowRing ring, int row, int[] levels, double[] scratch, double[] out);

    void forEachPartner(int row, int x, PartnerAction action);
}
