package org.trixel.synthetic;

import org.trixel.model.cells.CellPositions;

/** Where a scanner looks, in granules that are numbered by their time. */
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
