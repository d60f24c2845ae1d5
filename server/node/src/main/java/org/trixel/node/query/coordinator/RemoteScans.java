package org.trixel.node.query.coordinator;

import org.trixel.compute.ChunkScan;
import org.trixel.job.group.Grouping;
import org.trixel.model.time.TimeRange;
import org.trixel.node.query.plan.CostEstimate;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.node.query.plan.OneSitePolicy;

/**
 * Estimates the bytes of a job's {@code Scan} calls to other sites: the requests, the partials and the halos. A group is
 * sent by each node that has some of its cells, so a map over many years crosses many times.
 *
 * @param tiles all the job's
 * @param buckets the stretches of time in which those lie
 * @param remoteShare of the tiles, those that no live node at this site holds
 * @param remoteNodes among which those are divided
 */
record RemoteScans(JobPlan plan, double tiles, double buckets, double remoteShare, double remoteNodes) {
    /** Beside the job's record: the rest of a request, and the frames of its replies. */
    private static final int BYTES_A_CALL = 64;

    private static final int BYTES_A_TILE = 22;

    /** For noise. Values that repeat need fewer. */
    private static final int QUANTILE_PASSES = 4;

    /** A scan sends its state whenever that grows to some megabytes, which are about this many groups. */
    private static final int GROUPS_A_PARTIAL = 50_000;

    /** Of one scan, each with partials of its own. */
    private static final int LANES = 2;

    double bytes() {
        if (remoteShare == 0 || tiles == 0) {
            return 0;
        }
        CostEstimate estimate = plan.estimate();
        boolean hasQuantiles = estimate.partials().queryBytes() > 0;
        double chunks = Math.max(1, plan.chunks().size());
        double tilesAsked = remoteShare * Math.max(tiles, tiles / buckets * Math.min(chunks, periods()));
        double callsOfAChunk = distinct(tilesAsked / chunks, remoteNodes);
        double ofAPass = chunks * callsOfAChunk * (plan.reference().getSerializedSize() + BYTES_A_CALL)
                + tilesAsked * BYTES_A_TILE;
        double copies = copiesOfAGroup(chunks);
        // A histogram's size goes with the square root of its values, and each copy has only its share of those.
        double partials =
                estimate.partials().partialBytes() * (hasQuantiles ? Math.sqrt(copies * remoteShare) : copies);
        return partials
                + (hasQuantiles ? QUANTILE_PASSES : 1) * ofAPass
                + callsOfAChunk * estimate.partials().queryBytes()
                + remoteShare * estimate.haloBytes();
    }

    /** How often the mean group crosses. A grid's scan takes each trixel's tiles together, and a swath's does not. */
    private double copiesOfAGroup(double chunks) {
        Grouping grouping = plan.job().grouping();
        double trixelsOfAGroup = tiles / buckets / grouping.space().count();
        // Groups by trixel never straddle the edge of a tile.
        double inSpace =
                grouping.isSparse() ? Math.max(1, trixelsOfAGroup) : Math.pow(1 + Math.sqrt(trixelsOfAGroup), 2);
        double cells = Math.max(1, (double) plan.estimate().cells() / grouping.count());
        double tilesOfAGroup = Math.min(cells, Math.min(inSpace, tiles / buckets) * bucketsOfAGroup());
        double remoteTiles = remoteShare * Math.max(1, tilesOfAGroup);
        boolean isByTrixel = ChunkScan.reusesLayouts(plan.job());
        double groupsInHand = grouping.count() / chunks / (isByTrixel ? tiles / buckets : 1);
        return groupsInHand > GROUPS_A_PARTIAL
                ? remoteTiles
                : distinct(remoteTiles, remoteNodes * (isByTrixel ? 1 : LANES));
    }

    /** Of those that have cells. */
    private double bucketsOfAGroup() {
        return buckets <= 1 ? 1 : Math.clamp(OneSitePolicy.bucketsOfAGroup(plan), 1, buckets);
    }

    /** Those that have cells. */
    private double periods() {
        double all = plan.job().grouping().time().count();
        return plan.job().driver().schema().isTimeless() ? 1 : all * Math.min(1, buckets / bucketsInRange(plan));
    }

    /** At most, whether they have cells or not. */
    static double bucketsInRange(JobPlan plan) {
        TimeRange time = plan.job().time();
        return plan.job().driver().schema().isTimeless()
                ? 1
                : 1
                        + Math.ceil(((double) time.end() - time.start())
                                / plan.tiling().bucketMillis());
    }

    /** How many of the bins are expected to get any of the balls, which are thrown at random. */
    private static double distinct(double balls, double bins) {
        return balls <= 1 ? balls : bins * (1 - Math.pow(1 - 1 / Math.max(1, bins), balls));
    }
}
