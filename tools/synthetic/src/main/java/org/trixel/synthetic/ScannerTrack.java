package org.trixel.synthetic;

import org.trixel.model.cells.CellPositions;

/**
 * The geometry of a synthetic scanning instrument: where each pixel of each granule lies. Granules are numbered by
 * their time. A {@link SwathProduct} adds the values.
 */
interface ScannerTrack {
    /** A granule's rows. */
    int scans();

    int pixels();

    /** Whether the scanner is on during a granule's time. */
    default boolean has(int granule) {
        return true;
    }

    /** @param start the time of the granule's first scan */
    CellPositions positions(int granule, long start, int firstScan, int scanCount);
}
