package org.trixel.bench.tail;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.trixel.bench.check.JobAnswer;
import org.trixel.bench.run.MixReport;
import org.trixel.bench.run.Percentiles;
import org.trixel.bench.run.TimedRequest;
import org.trixel.model.error.ErrorCode;

/**
 * The measurements of one {@link TailPhase}. Its latencies cover every request that was in flight during the timed
 * part.
 *
 * @param spilledJobs large ones that had bytes sent between sites
 * @param nodes null unless the nodes are on this machine
 */
public record PhaseReport(
        TailPhase phase,
        MixReport mix,
        Percentiles small,
        Percentiles large,
        Percentiles catalogWrites,
        long spilledJobs,
        @Nullable Flood flood,
        NodeWatch.@Nullable Usage nodes,
        List<String> failures) {

    /**
     * @param timesAFairShare the flooding user's cells a second, over the mean of the other users of large jobs
     * @param refused how often it was told OVERLOADED
     */
    public record Flood(double timesAFairShare, long refused) {
        static boolean isRefusal(TimedRequest timedRequest) {
            return timedRequest.error().startsWith(ErrorCode.OVERLOADED + ":");
        }
    }

    /** A phase with its jobs, ingests and catalog writes, those of the warm-up too. */
    public record Full(PhaseReport report, List<TimedRequest> requests) {
        /** Spilled answers are checked apart, so that some of them are surely compared. */
        public List<JobAnswer> answers(boolean spilled) {
            return requests.stream()
                    .filter(timedRequest -> spilled == isOffloaded(timedRequest))
                    .flatMap(timedRequest -> timedRequest.answer().stream())
                    .toList();
        }
    }

    /** @param attempts none of the flood's */
    static PhaseReport of(
            TailPhase phase,
            MixReport mix,
            List<TimedRequest> attempts,
            @Nullable Flood flood,
            NodeWatch.@Nullable Usage nodes,
            List<String> failures) {
        List<TimedRequest> timed = attempts.stream()
                .filter(timedRequest -> timedRequest.end().toEpochMilli() / 1e3 >= mix.start()
                        && timedRequest.start().toEpochMilli() / 1e3 < mix.end())
                .toList();
        return new PhaseReport(
                phase,
                mix,
                waits(timed, TimedRequest::isSmallJob),
                waits(timed, TimedRequest::isLargeJob),
                waits(timed, timedRequest -> timedRequest.kind().equals(CatalogProbe.KIND)),
                timed.stream().filter(PhaseReport::isOffloaded).count(),
                flood,
                nodes,
                failures);
    }

    private static boolean isOffloaded(TimedRequest timedRequest) {
        return timedRequest.isLargeJob() && timedRequest.crossSiteBytes() > 0;
    }

    private static Percentiles waits(List<TimedRequest> attempts, Predicate<TimedRequest> wanted) {
        return Percentiles.of(
                attempts.stream().filter(wanted).map(TimedRequest::seconds).toList());
    }
}
