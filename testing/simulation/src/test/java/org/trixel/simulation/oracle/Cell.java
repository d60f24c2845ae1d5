package org.trixel.simulation.oracle;

import org.trixel.mesh.Htm;
import org.trixel.model.cells.IngestUnit;

/**
 * A cell in the oracle's model of the data. Positions are whole degrees and values whole numbers, so that the oracle's
 * plain sums are exact.
 */
public record Cell(int lat, int lon, IngestUnit.Step step, int value) {
    private static final double EARTH_KM = 6371.0088;

    long time() {
        return step.time();
    }

    boolean isLong(long bucketMillis) {
        return step.bounds().length() > 3 * bucketMillis;
    }

    double kilometresTo(Cell other) {
        double north = Math.sin(Math.toRadians(lat - other.lat) / 2);
        double east = Math.sin(Math.toRadians(lon - other.lon) / 2);
        double narrowing = Math.cos(Math.toRadians(lat)) * Math.cos(Math.toRadians(other.lat));
        return 2 * EARTH_KM * Math.asin(Math.sqrt(north * north + narrowing * east * east));
    }

    long trixel(int level) {
        return Htm.idOf(lat * 1_000_000, lon * 1_000_000, level);
    }
}
