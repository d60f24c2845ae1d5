package org.trixel.compute.rows;

import static org.trixel.piece.GridPatch.COLUMNS;
import static org.trixel.piece.rows.Sheet.LANES;

import org.trixel.compute.rows.loops.Fold;

/** Where the partners of one driving patch's cells lie in a {@link Canvas}, and how to sweep over them. */
sealed interface Stencil permits RunStencil, WindowStencil {
    /** From one level to the next in a sweep's result: a row of a patch, and one cache line more. */
    int STRIDE = COLUMNS + LANES / 2;

    interface PartnerAction {
        void accept(int partnerRow, int column);
    }

    CanvasColumns columns();

    /** No driving row's partners span more rows. */
    int depth();

    /** No sum on the way has more terms, for one level. */
    int maxTerms();

    /** Whether sums are swept over prefix sums along the rows, in place of the values. */
    boolean needsPrefixes();

    /** The partner's rows that a driving row looks into. */
    int[] partnerRows(int row);

    /** The first of the canvas's strips that a driving strip looks into, and the one after the last. */
    int firstStrip(int strip);

    int endStrip(int strip);

    /** How many partners each column of a row has, counting any that the canvas holds as missing. */
    double[] counts(int row);

    /** The cells of a row that have none. */
    long unmatched(int row);

    /** Whether the tile has the partners of all of a row's cells. */
    boolean isCovered(Canvas canvas, int row);

    /**
     * Folds the partners of a row's cells, level by level.
     *
     * @param plane laid out as the canvas's values
     * @param levels those that each strip wants
     * @param scratch has room for a row of the canvas
     */
    void sweep(Fold fold, Canvas canvas, double[] plane, int row, int[] levels, double[] scratch, double[] out, int to);

    void forEachPartner(int row, int x, PartnerAction action);
}
