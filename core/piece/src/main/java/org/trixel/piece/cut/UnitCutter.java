package org.trixel.piece.cut;

import org.trixel.model.cells.CellSource;

/**
 * The part of the {@link PieceCutter} that depends on the dataset's geometry. It cuts a source's units (time steps or a
 * granule) into frames, and gives those to the {@link StagingArea}.
 */
interface UnitCutter {
    /**
     * Returns how many of the source's cells have a place, over all its units.
     *
     * @param firstUnit the index in the ingest of the source's first unit
     */
    long add(CellSource source, int firstUnit);
}
