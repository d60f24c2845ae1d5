package org.trixel.job.region;

import java.util.List;
import java.util.function.IntConsumer;

/**
 * Point-in-polygon search: finds the regions that hold a position, exactly, in whole microdegrees. It casts a ray: a
 * position is inside a polygon if a line due east from it crosses an odd number of the polygon's edges. Immutable.
 */
public final class RegionIndex {
    private static final int FULL_TURN = 360_000_000;
    private static final int NORTH_POLE = 90_000_000;

    private final List<Polygon> polygons;
    private final LatitudeIndex byLatitude;
    private final long bytesHeld;

    /** A position counts to the strip, a microdegree high, that begins at its latitude, but to none beyond this one. */
    private final int lastStrip;

    /** The polygons must be in order of region. The north pole belongs to the side south of it. */
    RegionIndex(List<Polygon> polygons) {
        this(polygons, NORTH_POLE - 1);
    }

    private RegionIndex(List<Polygon> polygons, int lastStrip) {
        this.lastStrip = lastStrip;
        this.polygons = polygons;
        this.byLatitude = new LatitudeIndex(
                polygons.stream().mapToInt(Polygon::south).toArray(),
                polygons.stream().mapToInt(Polygon::north).toArray());
        bytesHeld = byLatitude.bytesHeld()
                + polygons.stream().mapToLong(Polygon::bytesHeld).sum();
    }

    /** The same regions, but those that end at 90 N do not hold the pole. */
    public RegionIndex withPoleToTheNorth() {
        return reachesNorthPole() ? new RegionIndex(polygons, NORTH_POLE) : this;
    }

    public boolean reachesNorthPole() {
        return polygons.stream().anyMatch(polygon -> polygon.north() >= NORTH_POLE);
    }

    /** Roughly, in the heap. */
    public long bytesHeld() {
        return bytesHeld;
    }

    /** Gives each region that holds the position, once, in ascending order. */
    public void forEachAt(int latitude, int longitude, IntConsumer region) {
        int found = -1;
        int strip = Math.min(latitude, lastStrip);
        for (int candidate : byLatitude.candidatesAt(strip)) {
            Polygon polygon = polygons.get(candidate);
            if (polygon.region() != found && holds(polygon, strip, latitude, longitude)) {
                found = polygon.region();
                region.accept(found);
            }
        }
    }

    /** Files draw shapes across the antimeridian with longitudes beyond 180 degrees. */
    private static boolean holds(Polygon polygon, int strip, int latitude, int longitude) {
        return polygon.contains(strip, latitude, longitude)
                || polygon.contains(strip, latitude, longitude + FULL_TURN)
                || polygon.contains(strip, latitude, longitude - FULL_TURN);
    }
}
