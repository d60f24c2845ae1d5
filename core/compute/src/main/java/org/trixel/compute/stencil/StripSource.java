package org.trixel.compute.stencil;

import org.trixel.piece.GridPatch;

/** One step's values for the cells of a driving rectangle, which are worked out only for the <i>strips</i> of its rows that are asked for. */
public interface StripSource {
    int STRIP_WIDTH = 16;
    /** In a row. */
    int STRIPS = GridPatch.COLUMNS / STRIP_WIDTH;

    /** A bit for each row in which a strip may have a value other than +0. */
    int rowsNotZero(int strip);

    /** Writes a strip of each of some rows, one after the other from index {@code at} on, with NaN for missing. A place that is no cell may get any value. */
    void write(int strip, int rows, double[] out, int at);
}
