package org.trixel.compute.match.search;

import java.util.List;
import org.trixel.job.join.TimeEligibility;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.Patch;
import org.trixel.piece.PointBuffer;
import org.trixel.piece.PointPatch;

/**
 * The first choice for {@code radius} between two swaths: a {@link BruteForceSearch} for all partners within the
 * distance of every cell of a driving patch. {@link RadiusSearch} is its scalar fallback.
 */
public final class BruteForceRadius extends BruteForceSearch {
    /** In units of the partners' spacing. A wider search gains more from a tree, which takes whole nodes at once. */
    private static final double MAX_SPACINGS = 4;

    private final int[] found = new int[MAX_PARTNERS];

    public interface Pairs {
        /** @param queries bit {@code i} stands for the driving cell {@code from + i} */
        void add(int patch, int cell, int from, int queries);
    }

    public BruteForceRadius(TimeEligibility.Within within, long millimetres) {
        super(within, millimetres);
    }

    /** Gives each pair once. Returns false if it declines the patch, perhaps after giving some. */
    public boolean search(
            PointPatch driver, PointBuffer points, List<PointPatch> near, TimeRange eligible, Pairs pairs) {
        if (reachWithin(MAX_SPACINGS, near) < millimetres || !prepare(driver, points, near, eligible, millimetres)) {
            return false;
        }
        float inner = Math.max(0, limit / SLACK - doubt);
        for (int from = 0, doubts = 0; from < queries.count; from += BruteForceLoops.LANES) {
            int count = listAround(from);
            if (count > MAX_LISTED || areTooMany(doubts)) {
                return false;
            }
            loops.findWithin(
                    queries, from, partners.points, listed, count, window, inner, limit * SLACK + doubt, found);
            int lanes = (1 << Math.min(BruteForceLoops.LANES, queries.count - from)) - 1;
            for (int i = 0; i < count; i++) {
                int doubtful = found[i] >>> Short.SIZE & lanes;
                doubts += Integer.bitCount(doubtful);
                int inside = found[i] & lanes & ~outside(points, listed[i], from, doubtful);
                int origin = partners.origins()[listed[i]];
                pairs.add(origin / Patch.MAX_CELLS, origin % Patch.MAX_CELLS, from, inside);
            }
        }
        return true;
    }

    /** Those of some queries that are too far from a partner, by exact distances. */
    private int outside(PointBuffer points, int partner, int from, int queries) {
        int outside = 0;
        for (; queries != 0; queries &= queries - 1) {
            int query = from + Integer.numberOfTrailingZeros(queries);
            long distance = partners.millimetresFrom(partner, points.latitudes()[query], points.longitudes()[query]);
            outside |= distance > millimetres ? Integer.lowestOneBit(queries) : 0;
        }
        return outside;
    }
}
