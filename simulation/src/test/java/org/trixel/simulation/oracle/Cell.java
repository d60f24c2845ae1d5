package org.trixel.simulation.oracle;

import org.trixel.mesh.Htm;

/** Positions are whole degrees and values whole numbers, so that the oracle's plain sums are exact. */
public record Cell(int lat, int lon, long time, int value) {
    long trixel(int level) {
        return Htm.idOf(lat * 1_000_000, lon * 1_000_000, level);
    }
}
