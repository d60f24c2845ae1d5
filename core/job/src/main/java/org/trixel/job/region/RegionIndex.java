package org.trixel.job.region;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import org.trixel.model.work.YieldPoint;

/**
 * Point-in-polygon search: finds the regions that hold a position, exactly, in whole microdegrees. It casts a ray: a
 * position is inside a polygon if a line due east from it crosses an odd number of the polygon's edges. Immutable.
 */
public final class RegionIndex {
    private static final int FULL_TURN = 360_000_000;
    private static final int NORTH_POLE = 90_000_000;

    private final List<Polygon> polygons;
    private final LatitudeIndex byLatitude;
    /** By polygon. A raster looks at many, and these lie together in memory. */
    private final int[] wests;

    private final int[] easts;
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
        wests = polygons.stream().mapToInt(Polygon::west).toArray();
        easts = polygons.stream().mapToInt(Polygon::east).toArray();
        bytesHeld = byLatitude.bytesHeld()
                + 2L * Integer.BYTES * wests.length
                + polygons.stream().mapToLong(Polygon::bytesHeld).sum();
    }

    /** The same regions, but those that end at 90 N do not hold the pole. */
    public RegionIndex withPoleToTheNorth() {
        return reachesNorthPole() ? new RegionIndex(polygons, NORTH_POLE) : this;
    }

    public boolean reachesNorthPole() {
        return polygons.stream().anyMatch(polygon -> polygon.north() >= NORTH_POLE);
    }

    /** Whether a ring may take -180 and 180 for one place. Only a job at a snapshot before format 9 can have one. */
    public boolean hasDoubtfulTurn() {
        return polygons.stream().anyMatch(Polygon::hasDoubtfulTurn);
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

    /** Takes a region's positions in a rectangle: a word for each row, with a bit for each column. */
    public interface Raster {
        /** The array is used again afterwards. */
        void accept(int region, long[] rows);
    }

    /**
     * As {@link #forEachAt} for all the positions where some latitudes cross up to 64 longitudes, at a cost for each row
     * rather than for each position. It gives each region that holds any of them, once, in ascending order.
     */
    public void rasterise(int[] latitudes, int[] longitudes, Raster raster) {
        long[] rows = new long[latitudes.length];
        long any = 0;
        BitSet candidates = candidatesIn(latitudes, longitudes);
        for (int next = candidates.nextSetBit(0); next >= 0; ) {
            YieldPoint.offer();
            Polygon polygon = polygons.get(next);
            for (int from = 0, to; from < longitudes.length; from = to) {
                to = endOfRise(longitudes, from);
                any |= fill(next, latitudes, longitudes, from, to, rows);
            }
            next = candidates.nextSetBit(next + 1);
            if (any != 0 && (next < 0 || polygons.get(next).region() != polygon.region())) {
                raster.accept(polygon.region(), rows);
                Arrays.fill(rows, 0);
                any = 0;
            }
        }
    }

    @SuppressWarnings("ReferenceEquality") // Neighbouring rows mostly have the very same list.
    private BitSet candidatesIn(int[] latitudes, int[] longitudes) {
        int west = Ints.min(longitudes);
        int east = Ints.max(longitudes);
        BitSet candidates = new BitSet();
        int[] seen = null;
        for (int latitude : latitudes) {
            int[] listed = byLatitude.candidatesAt(Math.min(latitude, lastStrip));
            for (int i = 0; listed != seen && i < listed.length; i++) {
                if (mayMeet(listed[i], west, east, 0)
                        || mayMeet(listed[i], west, east, FULL_TURN)
                        || mayMeet(listed[i], west, east, -FULL_TURN)) {
                    candidates.set(listed[i]);
                }
            }
            seen = listed;
        }
        return candidates;
    }

    /** False only if a polygon has no position from one longitude to another, once a turn is added to those. */
    private boolean mayMeet(int polygon, int west, int east, int turn) {
        return east + turn >= wests[polygon] && west + turn < easts[polygon];
    }

    private static int endOfRise(int[] longitudes, int from) {
        int to = from + 1;
        while (to < longitudes.length && longitudes[to] >= longitudes[to - 1]) {
            to++;
        }
        return to;
    }

    /** Adds a polygon's positions in some ascending columns to the rows, and returns the columns that have any. */
    private long fill(int polygon, int[] latitudes, int[] longitudes, int from, int to, long[] rows) {
        long any = 0;
        for (int turn = -FULL_TURN; turn <= FULL_TURN; turn += FULL_TURN) {
            boolean mayMeet = mayMeet(polygon, longitudes[from], longitudes[to - 1], turn);
            for (int row = 0; mayMeet && row < rows.length; row++) {
                int strip = Math.min(latitudes[row], lastStrip);
                rows[row] |= polygons.get(polygon).columnsInside(strip, latitudes[row], longitudes, from, to, turn);
                any |= rows[row];
            }
        }
        return any;
    }

    /** Files draw shapes across the antimeridian with longitudes beyond 180 degrees. */
    private static boolean holds(Polygon polygon, int strip, int latitude, int longitude) {
        return polygon.contains(strip, latitude, longitude)
                || polygon.contains(strip, latitude, longitude + FULL_TURN)
                || polygon.contains(strip, latitude, longitude - FULL_TURN);
    }
}
