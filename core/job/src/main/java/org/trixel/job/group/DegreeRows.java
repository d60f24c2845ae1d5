package org.trixel.job.group;

import java.util.Arrays;
import org.trixel.mesh.Box;

/**
 * The latitude axis of a job that groups by {@code degrees}. Its rows are the bands of latitude, with edges at
 * multiples of the size from the south pole, that overlap the job's region.
 */
public final class DegreeRows {
    private static final int POLE = Box.WORLD.north();

    private final int size;
    private final Box region;
    private final int firstBand;
    private final int count;

    DegreeRows(int size, Box region) {
        this.size = size;
        this.region = region;
        this.firstBand = bandOf(region.south());
        this.count = ResultLimits.checkAxis("lat", bandOf(region.north() - 1) - firstBand + 1);
    }

    int size() {
        return size;
    }

    int count() {
        return count;
    }

    int indexOf(int latitude) {
        return region.containsLatitude(latitude) ? bandOf(Math.min(latitude, POLE - 1)) - firstBand : -1;
    }

    /** The southern edge of a row, cut to the region. That of row {@link #count} is the region's northern edge. */
    int edge(int row) {
        return Math.clamp((long) (firstBand + row) * size - POLE, region.south(), region.north());
    }

    double[] centres() {
        double[] centres = new double[count];
        Arrays.setAll(centres, row -> ((firstBand + row + 0.5) * size - POLE) / 1e6);
        return centres;
    }

    private int bandOf(int latitude) {
        return (latitude + POLE) / size;
    }
}
