package org.trixel.compute.scan;

import java.util.Arrays;
import org.trixel.piece.Patch;
import org.trixel.piece.PointPatch;

/** The positions of a patch's cells, in microdegrees. The arrays must not be changed. */
public record CellCentres(int[] latitudes, int[] longitudes) {

    public static CellCentres of(Patch patch) {
        if (patch instanceof PointPatch points) {
            return new CellCentres(
                    points.positions().latitudes(), points.positions().longitudes());
        }
        CellCentres centres = new CellCentres(new int[patch.cellCount()], new int[patch.cellCount()]);
        Arrays.setAll(centres.latitudes, patch::latitude);
        Arrays.setAll(centres.longitudes, patch::longitude);
        return centres;
    }

    int count() {
        return latitudes.length;
    }
}
