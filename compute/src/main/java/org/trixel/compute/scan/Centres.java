package org.trixel.compute.scan;

import java.util.Arrays;
import org.trixel.storage.piece.Patch;

/** The positions of a patch's cells, in microdegrees. */
public record Centres(int[] latitudes, int[] longitudes) {

    public static Centres of(Patch patch) {
        Centres centres = new Centres(new int[patch.cellCount()], new int[patch.cellCount()]);
        Arrays.setAll(centres.latitudes, patch::latitude);
        Arrays.setAll(centres.longitudes, patch::longitude);
        return centres;
    }

    public int count() {
        return latitudes.length;
    }
}
