package org.trixel.synthetic;

import org.trixel.model.cells.CellPositions;

/**
 * The track of a sea-ice scanner: an {@link Orbit} on which the instrument is switched on only for the tenth of each
 * lap that is nearest the north pole. It makes the polar hot spot of the {@link SkewedArchive}.
 */
record ArcticPasses(Orbit orbit) implements ScannerTrack {
    @Override
    public int scans() {
        return orbit.scans();
    }

    @Override
    public int pixels() {
        return orbit.pixels();
    }

    @Override
    public boolean has(int granule) {
        int pastThePole = granule % Orbit.GRANULES_A_LAP - Orbit.GRANULES_A_LAP / 4;
        return pastThePole == -1 || pastThePole == 0;
    }

    @Override
    public CellPositions positions(int granule, long start, int firstScan, int scanCount) {
        return orbit.positions(granule, start, firstScan, scanCount);
    }
}
