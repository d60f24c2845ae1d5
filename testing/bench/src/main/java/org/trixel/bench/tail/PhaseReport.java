package org.trixel.bench.tail;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.trixel.bench.check.Answer;
import org.trixel.bench.run.Attempt;
import org.trixel.bench.run.MixReport;
import org.trixel.bench.run.Percentiles;
import org.trixel.model.error.ErrorCode;

/**
 * What one phase measured. Its waits are those of everything that was in flight during the timed part.
 *
 * @param spilledJobs large ones that had bytes sent between sites
 * @param nodes null unless the nodes are on this machine
 */
public record PhaseReport(
        Phase phase,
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
        static boolean isRefusal(Attempt attempt) {
            return attempt.error().startsWith(ErrorCode.OVERLOADED + ":");
        }
    }

    /** A phase with its jobs, ingests and catalog writes, those of the warm-up too. */
    public record Full(PhaseReport report, List<Attempt> attempts) {
        /** Spilled answers are checked apart, so that some of them are surely compared. */
        public List<Answer> answers(boolean spilled) {
            return attempts.stream()
                    .filter(attempt -> spilled == isSpilled(attempt))
                    .flatMap(attempt -> attempt.answer().stream())
                    .toList();
        }
    }

    /** @param attempts none of the flood's */
    static PhaseReport of(
            Phase phase,
            MixReport mix,
            List<Attempt> attempts,
            @Nullable Flood flood,
            NodeWatch.@Nullable Usage nodes,
            List<String> failures) {
        List<Attempt> timed = attempts.stream()
                .filter(attempt -> attempt.end().toEpochMilli() / 1e3 >= mix.start()
                        && attempt.start().toEpochMilli() / 1e3 < mix.end())
                .toList();
        return new PhaseReport(
                phase,
                mix,
                waits(timed, Attempt::isSmallJob),
                waits(timed, Attempt::isLargeJob),
                waits(timed, attempt -> attempt.kind().equals(CatalogProbe.KIND)),
                timed.stream().filter(PhaseReport::isSpilled).count(),
                flood,
                nodes,
                failures);
    }

    private static boolean isSpilled(Attempt attempt) {
        return attempt.isLargeJob() && attempt.crossSiteBytes() > 0;
    }

    private static Percentiles waits(List<Attempt> attempts, Predicate<Attempt> wanted) {
        return Percentiles.of(
                attempts.stream().filter(wanted).map(Attempt::seconds).toList());
    }
}
