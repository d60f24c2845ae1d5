package org.trixel.job.group;

import java.util.Arrays;
import org.trixel.mesh.Box;

/**
 * The longitude axis of a job that groups by {@code degrees}. Its columns are the bands of longitude, with edges at
 * multiples of the size from the antimeridian, that overlap the job's region: each once, eastward from the region's
 * western edge.
 */
public final class DegreeColumns {
    private static final int HALF_TURN = Box.WORLD.east();

    private final int size;
    private final Box region;
    private final int bandsRoundTheGlobe;
    /** Equals {@link #bandsRoundTheGlobe} for a western edge of 180 degrees, where all lies past the antimeridian. */
    private final int firstBand;

    private final int count;

    DegreeColumns(int size, Box region) {
        this.size = size;
        this.region = region;
        this.bandsRoundTheGlobe = Math.ceilDiv(2 * HALF_TURN, size);
        this.firstBand = region.west() == HALF_TURN ? bandsRoundTheGlobe : bandOf(region.west());
        int endBand = bandOf(region.east() - 1) + 1 + (region.west() > region.east() ? bandsRoundTheGlobe : 0);
        this.count = ResultLimits.checkAxis("lon", Math.min(endBand - firstBand, bandsRoundTheGlobe));
    }

    int count() {
        return count;
    }

    int indexOf(int longitude) {
        return region.containsLongitude(longitude)
                ? Math.floorMod(bandOf(longitude) - firstBand, bandsRoundTheGlobe)
                : -1;
    }

    /** Holds the part of the region that lies between two parallels, in the columns from first up to end. */
    Box bound(int south, int north, int first, int end) {
        if (first == 0 && end == count) {
            return new Box(south, north, region.west(), region.east());
        }
        // A region that nearly circles the globe can end in the column where it began.
        boolean endsInFirstColumn = region.west() > region.east() && bandOf(region.east() - 1) == firstBand;
        int west = first == 0 && !endsInFirstColumn ? region.west() : bandAt(first) * size - HALF_TURN;
        int east = end == count && !endsInFirstColumn
                ? region.east()
                : Math.min((bandAt(end - 1) + 1) * size - HALF_TURN, HALF_TURN);
        return new Box(south, north, west, east);
    }

    double[] centres() {
        double[] centres = new double[count];
        Arrays.setAll(centres, column -> {
            int origin = firstBand + column < bandsRoundTheGlobe ? -HALF_TURN : HALF_TURN;
            return ((bandAt(column) + 0.5) * size + origin) / 1e6;
        });
        return centres;
    }

    private int bandAt(int column) {
        return (firstBand + column) % bandsRoundTheGlobe;
    }

    private int bandOf(int longitude) {
        return Math.floorDiv(longitude + HALF_TURN, size);
    }
}
