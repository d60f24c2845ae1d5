package org.trixel.job.region;

import java.util.List;
import java.util.function.IntConsumer;

/**
 * Point-in-polygon search: finds the regions that hold a position, exactly, in whole microdegrees. It casts a ray: a
 * position is inside a polygon if a line due east from it crosses an odd number of the polygon's edges. Immutable.
 */
public final class RegionIndex {
    private static final int FULL_TURN = 360_000_000;

    private final List<Polygon> polygons;
    private final LatitudeIndex byLatitude;
    private final long bytesHeld;

    /** The polygons must be in order of region. */
    RegionIndex(List<Polygon> polygons) {
        this.polygons = polygons;
        this.byLatitude = new LatitudeIndex(
                polygons.stream().mapToInt(Polygon::south).toArray(),
                polygons.stream().mapToInt(Polygon::north).toArray());
        bytesHeld = byLatitude.bytesHeld()
                + polygons.stream().mapToLong(Polygon::bytesHeld).sum();
    }

    /** Roughly, in the heap. */
    public long bytesHeld() {
        return bytesHeld;
    }

    /** Gives each region that holds the position, once, in ascending order. */
    public void forEachAt(int latitude, int longitude, IntConsumer region) {
        int found = -1;
        for (int candidate : byLatitude.candidatesAt(Polygon.stripOf(latitude))) {
            Polygon polygon = polygons.get(candidate);
            if (polygon.region() != found && holds(polygon, latitude, longitude)) {
                found = polygon.region();
                region.accept(found);
            }
        }
    }

    /** Files draw shapes across the antimeridian with longitudes beyond 180 degrees. */
    private static boolean holds(Polygon polygon, int latitude, int longitude) {
        return polygon.contains(latitude, longitude)
                || polygon.contains(latitude, longitude + FULL_TURN)
                || polygon.contains(latitude, longitude - FULL_TURN);
    }
}
