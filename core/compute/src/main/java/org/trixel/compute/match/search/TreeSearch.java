package org.trixel.compute.match.search;

import org.trixel.job.join.TimeEligibility;
import org.trixel.model.time.TimeRange;

/**
 * The base of {@link NearestSearch} and {@link RadiusSearch}. It holds the current query's position and eligible times,
 * and the two chords outside which a comparison with the search's limit needs no exact distance.
 */
abstract sealed class TreeSearch permits NearestSearch, RadiusSearch {
    final QueryPoints queryPoints;
    final long radiusMillimetres;
    final double[] vectors;
    private final long[] times;
    private final TimeEligibility.Within within;

    int query;
    double x;
    double y;
    double z;
    long time;
    long earliest;
    long latest;

    /** A cell whose squared chord is less than this is surely nearer than the limit, in whole millimetres. */
    double surelyNearer;

    /** And one whose squared chord is greater than this is surely farther. */
    double surelyFarther;

    TreeSearch(QueryPoints queryPoints, long[] times, TimeEligibility.Within within, long radiusMillimetres) {
        this.queryPoints = queryPoints;
        this.vectors = queryPoints.vectors();
        this.times = times;
        this.within = within;
        this.radiusMillimetres = radiusMillimetres;
    }

    final void begin(int query) {
        this.query = query;
        x = vectors[3 * query];
        y = vectors[3 * query + 1];
        z = vectors[3 * query + 2];
        time = times[query];
        earliest = within.earliest(time);
        latest = within.latest(time);
    }

    final void setLimit(double chord) {
        double below = chord - IndexedPoints.CHORD_DOUBT;
        double above = chord + IndexedPoints.CHORD_DOUBT;
        surelyNearer = below * Math.abs(below);
        surelyFarther = above * above;
    }

    final boolean repeatsPrevious(int query) {
        return query > 0 && queryPoints.isSamePlace(query, query - 1) && times[query] == times[query - 1];
    }

    /** Whether any of some times is eligible for a query, which need not be the one in hand. */
    final boolean mayWant(int query, TimeRange cellTimes) {
        return within.earliest(times[query]) < cellTimes.end() && within.latest(times[query]) >= cellTimes.start();
    }

    final boolean isEligible(long cellTime) {
        return cellTime >= earliest && cellTime <= latest;
    }

    /** The least squared chord to a node, or infinity if none of its times is eligible. */
    final double gapTo(PointTree tree, int node) {
        return tree.latest(node) < earliest || tree.earliest(node) > latest
                ? Double.POSITIVE_INFINITY
                : tree.leastChordSquared(node, x, y, z);
    }

    final long millimetresTo(NearestCandidate candidate) {
        return candidate.millimetresFrom(queryPoints.latitude(query), queryPoints.longitude(query));
    }
}
