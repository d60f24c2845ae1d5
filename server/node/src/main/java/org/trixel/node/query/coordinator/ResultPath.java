package org.trixel.node.query.coordinator;

import org.trixel.node.query.plan.CostEstimate;
import org.trixel.node.query.plan.JobPlan;

/**
 * Which of the means that speed up a large job pay for this one. Each has a fixed cost that a small job would not win
 * back. See {@code journal/decisions/result-path.md}.
 *
 * @param packs whether mergers compress their blocks
 * @param hasStripes whether the client fetches from many nodes at once
 * @param remoteShare the most of the chunks that each other site may compute, if it is idle
 */
public record ResultPath(boolean packs, boolean hasStripes, double remoteShare) {
    private static final long MIN_PACKED_BYTES = 4 << 20;

    /** Each stripe costs the client a handshake. */
    private static final long MIN_BYTES_FOR_STRIPES = 64 << 20;

    private static final double NANOS_A_CELL = 1.5;

    /** For a byte of the result, packed to a third, on a link of 1 Gbit/s. */
    private static final double NANOS_TO_CROSS = 2.6;

    /** Several round trips. */
    private static final double MIN_NANOS_TO_SHARE = 0.5e9;

    /** So that what crosses without need stays far less than the cells. */
    private static final int MIN_CELLS_A_BYTE = 25;

    static ResultPath of(JobPlan plan, int siteCores, JobLimits limits) {
        CostEstimate estimate = plan.estimate();
        ResultPath gains = gainsFor(estimate, siteCores);
        // Each site would compute a job's stages again.
        boolean mayShare = plan.inputs().isEmpty()
                && (double) estimate.resultBytes() + estimate.haloBytes() <= limits.crossSiteBytes() / 2.0;
        // Only one node that sees all of a result by trixel can hold it to the limit on its size.
        boolean isDense = !plan.job().grouping().isSparse();
        return new ResultPath(gains.packs, gains.hasStripes && isDense, mayShare ? gains.remoteShare : 0);
    }

    /** At a busy site a job gets only its share of the cores, so one node can pass on as many times more. */
    public static boolean stripesPayAmong(int largeJobs, CostEstimate job) {
        return largeJobs < SiteChooser.BUSY || job.resultBytes() / largeJobs >= MIN_BYTES_FOR_STRIPES;
    }

    /** A site's share is that at which it and its link take as long as this site does for the rest. */
    public static ResultPath gainsFor(CostEstimate job, int siteCores) {
        double atOneSite = NANOS_A_CELL * job.cells() / siteCores;
        boolean paysToShare = atOneSite >= MIN_NANOS_TO_SHARE && job.cells() / MIN_CELLS_A_BYTE >= job.resultBytes();
        // Groups without cells are packed to next to nothing.
        double bytesWithCells = Math.min((double) job.resultBytes(), 16.0 * job.cells());
        return new ResultPath(
                job.resultBytes() >= MIN_PACKED_BYTES,
                bytesWithCells >= MIN_BYTES_FOR_STRIPES,
                paysToShare ? atOneSite / (2 * atOneSite + NANOS_TO_CROSS * job.resultBytes()) : 0);
    }
}
