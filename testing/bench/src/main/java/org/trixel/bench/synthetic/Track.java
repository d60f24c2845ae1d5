package org.trixel.bench.synthetic;

import org.trixel.model.cells.Positions;

/** Where a scanner looks, in granules that are numbered by their time. */
interface Track {
    /** A granule's rows. */
    int scans();

    int pixels();

    /** Whether the scanner is on during a granule's time. */
    default boolean has(int granule) {
        return true;
    }

    /** @param start the time of the granule's first scan */
    Positions positions(int granule, long start, int firstScan, int scanCount);
}
