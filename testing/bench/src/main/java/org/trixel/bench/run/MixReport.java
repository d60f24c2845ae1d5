package org.trixel.bench.run;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.trixel.bench.query.BenchQuery;
import org.trixel.synthetic.SyntheticArchive;

/**
 * The latencies and throughput that one {@link MixDriver} measured in the timed part of its run.
 *
 * @param start and {@code end} of the timed part, in seconds since 1970
 * @param small waits from when each job was due
 * @param largeJobsPerHour those that ended in the timed part
 * @param largeJobsPerHourByWork cells scanned, over the mean size: what the count tends to in a long run
 * @param cellsPerSecondPerCore of large jobs, over this part's share of the cores
 * @param crossSiteBytes of the jobs that ended in the timed part
 * @param driverCores how busy this process was, its ingests included
 * @param failures of the whole run, warm-up included
 */
public record MixReport(
        double start,
        double end,
        Percentiles small,
        Map<String, Percentiles> byKind,
        int largeJobs,
        double largeJobsPerHour,
        double largeJobsPerHourByWork,
        double cellsPerSecondPerCore,
        long crossSiteBytes,
        double driverCores,
        List<String> shortfalls,
        List<String> failures) {
    record Timed(Instant start, Instant end, long largeCells, double cpuSeconds) {
        boolean holds(Instant time) {
            return !time.isBefore(start) && time.isBefore(end);
        }

        /** Large jobs count where they end. The others count where they were due, so that no slow one is missed. */
        boolean counts(TimedRequest request) {
            return holds(request.isLargeJob() ? request.end() : request.start());
        }
    }

    static MixReport of(List<TimedRequest> requests, Timed timed, MixSpec spec, SyntheticArchive archive) {
        double seconds = spec.duration().toMillis() / 1e3;
        List<TimedRequest> counted = requests.stream().filter(timed::counts).toList();
        int large = (int) counted.stream()
                .filter(request -> request.isLargeJob() && !request.failed())
                .count();
        double cellsASecond = timed.largeCells() / seconds;
        return new MixReport(
                timed.start().toEpochMilli() / 1e3,
                timed.end().toEpochMilli() / 1e3,
                waits(counted.stream().filter(TimedRequest::isSmallJob).toList()),
                counted.stream()
                        .collect(Collectors.groupingBy(
                                TimedRequest::kind,
                                TreeMap::new,
                                Collectors.collectingAndThen(Collectors.toList(), MixReport::waits))),
                large,
                large * 3600 / seconds,
                cellsASecond
                        * 3600
                        / spec.largeSizes()
                                .meanUpTo((double) BenchQuery.main(archive).drivingCells()),
                cellsASecond * spec.part().count() / spec.cores(),
                requests.stream()
                        .filter(request -> timed.holds(request.end()))
                        .mapToLong(TimedRequest::crossSiteBytes)
                        .sum(),
                timed.cpuSeconds() / seconds,
                spec.shortfalls(archive),
                requests.stream()
                        .filter(TimedRequest::failed)
                        .map(request -> request.kind() + ": " + request.error())
                        .toList());
    }

    private static Percentiles waits(List<TimedRequest> requests) {
        return Percentiles.of(requests.stream().map(TimedRequest::seconds).toList());
    }
}
