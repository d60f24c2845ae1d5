package org.trixel.piece.cut;

import org.trixel.model.cells.CellSource;

/** Cuts the units of one kind of geometry, and gives the patches to a {@link BatchBuilder}. */
interface UnitCutter {
    /**
     * Returns how many of the source's cells have a place, over all its units.
     *
     * @param firstUnit the index in the ingest of the source's first unit
     */
    long add(CellSource source, int firstUnit);

    /** Gives up whatever it still holds. */
    default void finish() {}
}
