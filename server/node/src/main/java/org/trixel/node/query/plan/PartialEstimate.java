package org.trixel.node.query.plan;

import org.trixel.compute.quantile.QuantileQuery;
import org.trixel.compute.state.StatePlan;
import org.trixel.job.Job;
import org.trixel.job.expression.Aggregate;

/**
 * The bytes that a job's mergers and scans are expected to send each other. The sizes were measured on noise: see
 * {@code journal/bugs/b39-single-cells-crossed.md}.
 *
 * @param partialBytes of the partials of all tiles, in all passes
 * @param queryBytes of the later passes' requests for quantiles, to a node that scans for every chunk
 */
public record PartialEstimate(double partialBytes, double queryBytes) {
    private static final int QUERY_BYTES_PER_QUANTILE = 6;

    /** @param groups at most those that have a cell, since an empty one is not sent */
    static PartialEstimate of(JobPlan plan, long cells, double groups) {
        Job job = plan.job();
        int quantiles = new StatePlan(job.aggregates()).ranks().size();
        int buckets = QuantileQuery.FIRST.bucketLimit((int) Math.min(groups, job.groupsPerChunk()), quantiles);
        double bytesOfAGroup = job.aggregates().stream()
                .mapToDouble(aggregate -> stateBytes(aggregate, cells / Math.max(1, groups), buckets))
                .sum();
        // A chunk with too many groups is halved, and what it had scanned by then is scanned again.
        int scans = job.grouping().isSparse() && groups > (double) plan.chunks().size() * job.groupsPerChunk() ? 2 : 1;
        return new PartialEstimate(scans * groups * bytesOfAGroup, groups * quantiles * QUERY_BYTES_PER_QUANTILE);
    }

    /** With its share of the group's key. The more values a histogram has, the more of them share a bucket. */
    private static double stateBytes(Aggregate aggregate, double cells, int buckets) {
        return switch (aggregate) {
            case Aggregate.Count _, Aggregate.Min _, Aggregate.Max _, Aggregate.Sum _, Aggregate.Mean _ -> 16;
            case Aggregate.WeightedMean _ -> 26;
            case Aggregate.Variance _, Aggregate.StandardDeviation _ -> 40;
            case Aggregate.AtMax _, Aggregate.AtMin _ -> 20;
            case Aggregate.Covariance _ -> 50;
            case Aggregate.Slope _, Aggregate.Correlation _ -> 80;
            case Aggregate.Quantile _ -> 24 + Math.min(16 * Math.sqrt(cells), 3 * buckets);
            case Aggregate.InterpolatedQuantile(var x, double q, var _) ->
                2 * stateBytes(new Aggregate.Quantile(x, q), cells, buckets);
        };
    }
}
