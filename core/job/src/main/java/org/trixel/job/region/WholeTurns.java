package org.trixel.job.region;

import org.trixel.mesh.Microdegrees;

/**
 * Judges the edges of a ring that span a whole turn of longitude, or more. Such an edge is drawn right across the map,
 * which is what a band or a cap means. But a ring that takes -180 and 180 for one place means no distance by it.
 */
final class WholeTurns {
    private static final int POLE = 90_000_000;

    private final int[] ring;
    private final int corners;

    private WholeTurns(int[] ring) {
        this.ring = ring;
        corners = ring.length / 2;
    }

    /**
     * Whether it has such an edge that neither lies along a pole nor closes a band.
     *
     * @param ring latitudes and longitudes in turn
     */
    static boolean areInDoubt(int[] ring) {
        return new WholeTurns(ring).areInDoubt();
    }

    private boolean areInDoubt() {
        int closingEdges = 0;
        for (int from = 0; from < corners; from++) {
            if (Math.abs(longitude(from + 1) - longitude(from)) >= Microdegrees.FULL_TURN && !isAlongPole(from)) {
                // A band has two sides. That also bounds the walks round the ring.
                if (++closingEdges > 2 || !closesBand(from)) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean isAlongPole(int from) {
        return Math.abs(latitude(from)) >= POLE && latitude(from) == latitude(from + 1);
    }

    /** The ring leaves both its ends along their meridians, and keeps to one side of it. */
    private boolean closesBand(int from) {
        boolean hasNorth = false;
        boolean hasSouth = false;
        for (int corner = 0; corner < corners; corner++) {
            long side = (latitude(corner) - latitude(from)) * (longitude(from + 1) - longitude(from))
                    - (longitude(corner) - longitude(from)) * (latitude(from + 1) - latitude(from));
            hasNorth |= side > 0;
            hasSouth |= side < 0;
        }
        return hasNorth != hasSouth && leavesAlongMeridian(from, -1) && leavesAlongMeridian(from + 1, 1);
    }

    private boolean leavesAlongMeridian(int end, int direction) {
        int next = end + direction;
        while (latitude(next) == latitude(end) && longitude(next) == longitude(end)) {
            next += direction;
        }
        return longitude(next) == longitude(end);
    }

    private long latitude(int corner) {
        return ring[2 * Math.floorMod(corner, corners)];
    }

    private long longitude(int corner) {
        return ring[2 * Math.floorMod(corner, corners) + 1];
    }
}
