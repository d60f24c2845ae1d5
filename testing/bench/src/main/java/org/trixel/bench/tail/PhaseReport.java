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
 * @param spilledJobs the large jobs that were partly offloaded to another site, as their bytes between sites show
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
        static boolean isRefusal(TimedRequest request) {
            return request.error().startsWith(ErrorCode.OVERLOADED + ":");
        }
    }

    /** A phase with its jobs, ingests and catalog writes, those of the warm-up too. */
    public record Full(PhaseReport report, List<TimedRequest> requests) {
        /** The answers of offloaded jobs are checked apart, so that some of them are sure to be compared. */
        public List<JobAnswer> answers(boolean offloaded) {
            return requests.stream()
                    .filter(request -> offloaded == isOffloaded(request))
                    .flatMap(request -> request.answer().stream())
                    .toList();
        }
    }

    /** @param requests all but the flooding user's */
    static PhaseReport of(
            TailPhase phase,
            MixReport mix,
            List<TimedRequest> requests,
            @Nullable Flood flood,
            NodeWatch.@Nullable Usage nodes,
            List<String> failures) {
        List<TimedRequest> timed = requests.stream()
                .filter(request -> request.end().toEpochMilli() / 1e3 >= mix.start()
                        && request.start().toEpochMilli() / 1e3 < mix.end())
                .toList();
        return new PhaseReport(
                phase,
                mix,
                waits(timed, TimedRequest::isSmallJob),
                waits(timed, TimedRequest::isLargeJob),
                waits(timed, request -> request.kind().equals(CatalogProbe.KIND)),
                timed.stream().filter(PhaseReport::isOffloaded).count(),
                flood,
                nodes,
                failures);
    }

    private static boolean isOffloaded(TimedRequest request) {
        return request.isLargeJob() && request.crossSiteBytes() > 0;
    }

    private static Percentiles waits(List<TimedRequest> requests, Predicate<TimedRequest> wanted) {
        return Percentiles.of(
                requests.stream().filter(wanted).map(TimedRequest::seconds).toList());
    }
}
