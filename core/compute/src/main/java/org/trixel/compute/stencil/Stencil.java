package org.trixel.compute.stencil;

import java.util.List;
import org.trixel.piece.GridPatch;

/**
 * A sparse matrix from the cells of a partner's grid to those of one driving rectangle. Both grids are fixed, so it is found once and
 * serves every step. A {@link StencilReducer} applies it. Not thread-safe.
 *
 * <p>Its <i>sweeps</i> take an array of terms that is laid out as its {@link Canvas}, and write a plain double for each place of some
 * driving rows, which are given as bits. Their scratch space is as long as the terms.
 */
public sealed interface Stencil permits BoxStencil, RunStencil {
    /** Takes the partners of a place that lie from one index of the canvas up to another. */
    interface RunConsumer {
        void accept(int place, int from, int to);
    }

    CanvasLayout layout();

    List<CanvasLayout.Source> sources();

    /** For each place, the number of its partners. */
    double[] counts();

    /** The row bitmap of the cells that have none. */
    long[] unmatched();

    /** The driving rows that have cells. */
    int rows();

    /** No sum that a sweep forms has more. */
    int maxTerms();

    /** The driving rows that may have partners in the marked rows of the canvas. */
    int rowsReaching(boolean[] marked);

    /** @param marked the rows of the canvas that have terms other than zero */
    void sum(double[] terms, boolean[] marked, int rows, double[] scratch, double[] out);

    /** A cell without partners gets minus infinity. The terms are spoilt. */
    void greatest(double[] terms, int rows, double[] scratch, double[] out);

    /** For cells that have one partner. */
    void copy(double[] terms, int rows, double[] out);

    void forEachRun(int row, RunConsumer action);

    long bytesHeld();

    /** How many cells of a row bitmap have no partner. */
    default int countUnmatched(long[] cells) {
        int count = 0;
        for (int row = 0; row < GridPatch.ROWS; row++) {
            count += Long.bitCount(cells[row] & unmatched()[row]);
        }
        return count;
    }
}
