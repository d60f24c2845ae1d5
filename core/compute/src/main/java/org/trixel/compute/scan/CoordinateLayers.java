package org.trixel.compute.scan;

import org.trixel.job.expression.CellCoordinate;
import org.trixel.piece.Patch;

/** Gives a patch's positions and times as if they were stored layers, for a job that names a partner's own. */
public final class CoordinateLayers {
    private CoordinateLayers() {}

    /** Writes a value for each cell of the patch. The layer is a {@link CellCoordinate}'s. */
    public static void decode(Patch patch, int layer, int step, double[] values) {
        CellCoordinate coordinate = CellCoordinate.ofLayer(layer);
        CellCentres centres = CellCentres.of(patch);
        for (int cell = 0; cell < patch.cellCount(); cell++) {
            values[cell] = coordinate.of(centres.latitudes()[cell], centres.longitudes()[cell], patch.time(step, cell));
        }
    }
}
