package org.trixel.bench.skew;

import java.util.List;
import org.trixel.bench.check.CheckVerdict;

/** The skew benchmark's figures. */
public record SkewReport(int nodes, State off, Change change, State on, Answers answers, CheckVerdict check) {

    /**
     * The federation with one map.
     *
     * @param bytes of all copies of the archive's tiles
     * @param fullest the most of those that a node holds, over the median node's
     * @param busiest the most processor time that a node's scans took, over the median node's, when every site ran
     *     every job
     * @param busiestByCount likewise, by counted work
     * @param cellBytes the raw and halo bytes that those jobs moved within sites
     */
    public record State(
            int tiles,
            long largestTileBytes,
            long medianTileBytes,
            long bytes,
            double fullest,
            double busiest,
            double busiestByCount,
            long cellBytes,
            List<Timing> jobs) {}

    /**
     * Medians, of a job that ran alone.
     *
     * @param scanSeconds processor time on all nodes together
     * @param busiestNodeSeconds the same on one node. With a core a node, the job can take no less.
     */
    public record Timing(String job, long cells, double seconds, double scanSeconds, double busiestNodeSeconds) {}

    /** @param seconds from turning splitting on to the last switch */
    public record Change(long splits, double seconds, int jobsMeanwhile) {}

    /** Of all runs, before, during and after the splits. Cell bytes are raw and halo bytes together. */
    public record Answers(int runs, List<String> differing, long cellBytesWithinSites, long cellBytesAcrossSites) {}

    public boolean wentWell() {
        return answers.differing().isEmpty() && check.wrong().isEmpty();
    }
}
