package org.trixel.compute.match.search;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trixel.job.join.TimeEligibility;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.Patch;
import org.trixel.piece.PointBuffer;
import org.trixel.piece.PointPatch;

/**
 * The first choice for {@code nearest} between two swaths: a {@link BruteForceSearch} for the nearest partner of every
 * cell of a driving patch. {@link VicinitySearch} is its scalar fallback, and takes the patches that this class
 * declines.
 */
public final class BruteForceNearest extends BruteForceSearch {
    static final int DOUBTFUL = -3;
    static final int NO_KEY = Float.floatToRawIntBits(Float.POSITIVE_INFINITY);

    /** How far a search goes, in units of the partners' spacing. */
    private static final double MAX_SPACINGS = 2.5;

    private final int[] found = new int[Patch.MAX_CELLS];
    private final int[] seconds = new int[Patch.MAX_CELLS];

    /** The outcome for a query that has no partner within the limit. */
    private int beyond;

    public BruteForceNearest(TimeEligibility.Within within, long millimetres) {
        super(within, millimetres);
    }

    /** As {@link VicinitySearch#search} for all of a patch's cells, but null if it declines. The array is reused. */
    public int @Nullable [] search(PointPatch driver, PointBuffer points, List<PointPatch> near, TimeRange eligible) {
        long reach = reachWithin(MAX_SPACINGS, near);
        if (!prepare(driver, points, near, eligible, reach)) {
            return null;
        }
        beyond = reach == millimetres ? VicinitySearch.NONE : VicinitySearch.OPEN;
        for (int from = 0, doubts = 0; from < queries.count; from += BruteForceLoops.LANES) {
            int count = listAround(from);
            loops.compare(queries, from, partners.points, listed, count, window, found, seconds);
            long doubtful = loops.decide(found, seconds, from, doubt, limit, beyond);
            doubts += Long.bitCount(doubtful);
            if (count > MAX_LISTED || areTooMany(doubts)) {
                return null;
            }
            for (; doubtful != 0; doubtful &= doubtful - 1) {
                int query = from + Long.numberOfTrailingZeros(doubtful);
                found[query] = query < queries.count
                        ? settle(points, query, driver.times().start() + queries.times[query], count)
                        : beyond;
            }
        }
        loops.toOrigins(found, queries.count, partners.origins(), listed);
        return found;
    }

    /** Takes exact distances for the listed partners that may be the nearest. */
    private int settle(PointBuffer points, int query, long time, int count) {
        double nearest = Double.POSITIVE_INFINITY;
        for (int i = 0; i < count; i++) {
            nearest = Math.min(nearest, chordIfEligible(query, listed[i]));
        }
        double farthest = nearest * SLACK + doubt;
        if (beyond == VicinitySearch.OPEN && farthest >= limit) {
            return VicinitySearch.OPEN;
        }
        int latitude = points.latitudes()[query];
        int longitude = points.longitudes()[query];
        int best = VicinitySearch.NONE;
        for (int i = 0; i < count; i++) {
            if (chordIfEligible(query, listed[i]) <= farthest
                    && (best < 0
                            || partners.candidate(listed[i])
                                    .beats(partners.candidate(best), latitude, longitude, time))) {
                best = listed[i];
            }
        }
        return farthest < limit || partners.candidate(best).millimetresFrom(latitude, longitude) <= millimetres
                ? best
                : VicinitySearch.NONE;
    }

    private double chordIfEligible(int query, int partner) {
        return Integer.compareUnsigned(partners.points.times[partner] - queries.times[query], window) <= 0
                ? queries.chord(query, partners.points, partner)
                : Double.POSITIVE_INFINITY;
    }
}
