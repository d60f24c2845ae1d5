package org.trixel.synthetic;

import org.trixel.model.cells.CellPositions;

/** A scanner for sea ice, which is on for the tenth of each lap that is nearest the north pole. */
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
