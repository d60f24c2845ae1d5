package org.trixel.compute.match.search;

import java.util.Arrays;
import java.util.List;
import org.trixel.job.join.TimeEligibility;
import org.trixel.mesh.Box;
import org.trixel.mesh.Distance;
import org.trixel.mesh.Microdegrees;
import org.trixel.mesh.Trigonometry;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.Patch;
import org.trixel.piece.PointPatch;

/**
 * A scalar nearest-neighbour search in a swath for the usual case, in which the partner is close by and cells are
 * spread evenly. It builds a small {@link VicinityGrid} for each driving patch. Queries that it cannot decide cheaply
 * (in crowds, with far partners, or at the poles) are left {@link #OPEN} for {@link NearestSearch}.
 *
 * <p>Lengths are microdegrees of arc. If two positions differ by at most {@code m} radians in latitude and longitude,
 * the root of {@link VicinityGrid#squaredDistance} is within a factor of {@code 1 + m * m / 20} of their distance.
 * Whatever that error and the rounding to millimetres leave in doubt is settled by exact distances.
 */
public final class VicinitySearch {
    public static final int NONE = -1;
    public static final int OPEN = -2;

    static final double MILLIMETRES = Distance.EARTH_RADIUS_MILLIMETRES * Microdegrees.RADIANS;

    /** Distances that differ by more than this are different whole millimetres, with as much again to spare. */
    private static final double DOUBT = 2 / MILLIMETRES;

    /** Limits on {@code m}, and on the latitude, beyond which a cosine has too few good digits. */
    private static final double MAX_ANGLE = 0.1 / Microdegrees.RADIANS;

    private static final int MAX_LATITUDE = 89_900_000;

    /** A bucket's side in units of the cells' spacing. No position is farther than 0.71 from a square lattice. */
    private static final double SIDE = 0.75;

    /** How far a search goes, in buckets. Three strips span it. */
    private static final int MAX_BUCKETS = 4;

    private static final int MAX_RUN = 48;
    private static final long ENTRY_MASK = (1 << VicinityGrid.ENTRY_BITS) - 1;

    private final TimeEligibility.Within within;
    private final long millimetres;
    private final double radius;
    private final VicinityGrid vicinity = new VicinityGrid();
    private final int[] listed = new int[4 * MAX_RUN];

    /** All cells this near to a query are in the vicinity. */
    private double reach;

    /** And all this near are in the nine buckets around it. */
    private double side;

    /** More than the factor between two estimates of one distance. */
    private double slack;

    public VicinitySearch(TimeEligibility.Within within, long millimetres) {
        this.within = within;
        this.millimetres = millimetres;
        radius = millimetres / MILLIMETRES + 2 * DOUBT;
    }

    /**
     * @param extent holds the queries
     * @param near every patch that may hold a partner
     * @param eligible holds the time of every partner
     * @return for each query {@link #NONE}, {@link #OPEN}, or its partner's patch times {@link Patch#MAX_CELLS} plus
     *     its cell there
     */
    public int[] search(QueryPoints queryPoints, long[] times, Box extent, List<PointPatch> near, TimeRange eligible) {
        int[] found = new int[times.length];
        if (prepare(times.length, extent, near, eligible)) {
            searchAround(queryPoints, times, found);
        } else {
            Arrays.fill(found, OPEN);
        }
        return found;
    }

    /** Returns false where a vicinity would be wrong, or would cost more than an index that many patches share. */
    private boolean prepare(int queries, Box extent, List<PointPatch> near, TimeRange eligible) {
        double spacing = spacingOf(near);
        reach = Math.min(radius, MAX_BUCKETS * SIDE * spacing);
        Box box = TrixelCover.around(extent, (long) (reach * MILLIMETRES) + 2);
        int highest = Math.max(Math.abs(box.south()), Math.abs(box.north()));
        double narrowing = Trigonometry.quickCos(highest) / 1.01;
        if (highest > MAX_LATITUDE || box.width() > Microdegrees.HALF_TURN || reach > MAX_ANGLE * narrowing) {
            return false;
        }
        long examined = near.stream().mapToLong(Patch::cellCount).sum();
        if (examined > 8192 + 16L * queries || !vicinity.collect(near, box, eligible, 1024 + 2 * queries)) {
            return false;
        }
        int height = box.north() - box.south();
        double width = box.width() * narrowing;
        int cells = Math.max(vicinity.count(), 1);
        double even = Math.max(Math.sqrt(height * width / cells), (height + width) / cells);
        side = SIDE * Math.clamp(spacing, even / 2, even);
        vicinity.sort((int) side + 1, (int) Math.min(side / narrowing, Microdegrees.FULL_TURN) + 1);
        reach = Math.min(reach, MAX_BUCKETS * side);
        double widest = reach / narrowing * Microdegrees.RADIANS;
        slack = 1 + widest * widest / 8 + 1e-9;
        return true;
    }

    /** An estimate from headers alone, which affects only speed. The largest patch fills its extent best. */
    static double spacingOf(List<PointPatch> near) {
        Patch largest = near.getFirst();
        for (Patch patch : near) {
            largest = patch.cellCount() > largest.cellCount() ? patch : largest;
        }
        Box box = largest.extent();
        double width = box.width() * Trigonometry.quickCos((box.south() + box.north()) / 2);
        return largest.cellCount() < 8
                ? Double.POSITIVE_INFINITY
                : Math.sqrt(width * (box.north() - box.south()) / largest.cellCount());
    }

    private void searchAround(QueryPoints queryPoints, long[] times, int[] found) {
        double trusted = surelyBelow(Math.min(side, reach - 2 * DOUBT));
        double beyond = reach == radius && side >= reach ? surelyAbove(reach) : Double.POSITIVE_INFINITY;
        // The square of surelyAbove's bound, without a root.
        double factor = slack * slack;
        double margin = 4 * DOUBT * (side + DOUBT);
        for (int query = 0; query < found.length; query++) {
            int north = vicinity.north(queryPoints.latitude(query));
            int east = vicinity.east(queryPoints.longitude(query));
            double cosine = Trigonometry.quickCos(queryPoints.latitude(query));
            int bucket = vicinity.bucketOf(north, east);
            int from = vicinity.start(bucket - 1);
            int to = vicinity.start(bucket + 2);
            if (to - from > MAX_RUN) {
                found[query] = OPEN;
                continue;
            }
            long nearest = Long.MAX_VALUE;
            long second = Long.MAX_VALUE;
            // A loop of fixed length has no end to guess wrong, and further cells do no harm.
            for (int i = 0; i < VicinityGrid.PADDING; i++) {
                long packed = pack(from + i, north, east, cosine);
                second = Math.min(second, Math.max(nearest, packed));
                nearest = Math.min(nearest, packed);
            }
            for (int entry = from + VicinityGrid.PADDING; entry < to; entry++) {
                long packed = pack(entry, north, east, cosine);
                second = Math.min(second, Math.max(nearest, packed));
                nearest = Math.min(nearest, packed);
            }
            int entry = (int) (nearest & ENTRY_MASK);
            double squared = Double.longBitsToDouble(nearest);
            if (squared < trusted
                    && Double.longBitsToDouble(second) > squared * factor + margin
                    && isEligible(entry, times[query])) {
                found[query] = vicinity.origin(entry);
            } else {
                found[query] = squared > beyond
                        ? NONE
                        : settle(queryPoints.latitude(query), queryPoints.longitude(query), times[query]);
            }
        }
    }

    /** One long that sorts as the squared distance does, and has the entry for its lowest bits. */
    private long pack(int entry, double north, double east, double cosine) {
        return Double.doubleToRawLongBits(vicinity.squaredDistance(entry, north, east, cosine)) & ~ENTRY_MASK | entry;
    }

    /** Looks at every eligible cell within reach, and takes exact distances for those that may be the nearest. */
    private int settle(int latitude, int longitude, long time) {
        int north = vicinity.north(latitude);
        int east = vicinity.east(longitude);
        double cosine = Trigonometry.quickCos(latitude);
        int count = listWithinReach(north, east, time);
        if (count == OPEN) {
            return OPEN;
        }
        double nearest = Double.POSITIVE_INFINITY;
        for (int i = 0; i < count; i++) {
            nearest = Math.min(nearest, vicinity.squaredDistance(listed[i], north, east, cosine));
        }
        boolean isSurelyInside = nearest < surelyBelow(reach - 2 * DOUBT);
        if (!isSurelyInside && (reach < radius || nearest > surelyAbove(reach))) {
            return reach < radius ? OPEN : NONE;
        }
        double limit = surelyAbove(Math.sqrt(nearest));
        int best = NONE;
        for (int i = 0; i < count; i++) {
            if (vicinity.squaredDistance(listed[i], north, east, cosine) <= limit
                    && (best == NONE
                            || vicinity.candidate(listed[i])
                                    .beats(vicinity.candidate(best), latitude, longitude, time))) {
                best = listed[i];
            }
        }
        return isSurelyInside || vicinity.candidate(best).millimetresFrom(latitude, longitude) <= millimetres
                ? vicinity.origin(best)
                : NONE;
    }

    /** Returns how many eligible entries it has {@link #listed}, each of another cell, or {@link #OPEN} in a crowd. */
    private int listWithinReach(int north, int east, long time) {
        int buckets = (int) Math.ceil(reach / side);
        int otherStrips = buckets > 1 ? 3 : 0;
        int column = vicinity.columnOf(east);
        int count = 0;
        for (int strip = vicinity.stripOf(north) - otherStrips;
                strip <= vicinity.stripOf(north) + otherStrips;
                strip += 3) {
            int from = vicinity.start(strip, column - buckets);
            int to = vicinity.start(strip, column + buckets + 1);
            if (count + to - from > listed.length) {
                return OPEN;
            }
            for (int entry = from; entry < to; entry++) {
                listed[count] = entry;
                count += isEligible(entry, time) ? 1 : 0;
            }
        }
        return count;
    }

    private boolean isEligible(int entry, long time) {
        return vicinity.time(entry) >= within.earliest(time) && vicinity.time(entry) <= within.latest(time);
    }

    /** A cell with a smaller squared distance than this is nearer than the length, in whole millimetres. */
    private double surelyBelow(double length) {
        double below = length / slack - DOUBT;
        return below * Math.abs(below);
    }

    private double surelyAbove(double length) {
        double above = length * slack + DOUBT;
        return above * above;
    }
}
