package org.trixel.bench.run;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.trixel.bench.check.JobAnswer;
import org.trixel.bench.query.QueryKind;
import org.trixel.client.JobReport;

/**
 * The record of one finished job or ingest in a benchmark. Its latency counts from when it was due, which avoids
 * coordinated omission.
 *
 * @param start when it was due, however late it was sent
 * @param error empty unless it failed
 */
public record TimedRequest(
        String kind, Instant start, Instant end, long cells, Optional<JobAnswer> answer, String error) {
    static final String INGEST = "ingest";
    private static final Map<String, QueryKind> KINDS =
            Maps.uniqueIndex(List.of(QueryKind.values()), QueryKind::toString);
    private static final String HEADER = "kind,start,end,seconds,cells,cross_site_bytes,retried_tasks,job,error";

    public double seconds() {
        return Duration.between(start, end).toNanos() / 1e9;
    }

    public boolean isSmallJob() {
        return KINDS.containsKey(kind) && KINDS.get(kind).isSmall();
    }

    public boolean isLargeJob() {
        return KINDS.containsKey(kind) && !KINDS.get(kind).isSmall();
    }

    public boolean failed() {
        return !error.isEmpty();
    }

    public long crossSiteBytes() {
        return answer.map(done -> crossSiteBytes(done.report())).orElse(0L);
    }

    static long crossSiteBytes(JobReport report) {
        var sent = report.usage().getCrossSite();
        return sent.getRaw() + sent.getHalo() + sent.getPartial() + sent.getResult() + sent.getControl();
    }

    /** As CSV, with times in seconds since 1970. */
    public static void writeLog(List<TimedRequest> requests, Path file) throws IOException {
        Stream<String> rows = requests.stream()
                .sorted(Comparator.comparing(TimedRequest::start))
                .map(TimedRequest::row);
        Files.write(file, Stream.concat(Stream.of(HEADER), rows).toList());
    }

    private String row() {
        return String.format(
                Locale.ROOT,
                "%s,%.3f,%.3f,%.3f,%d,%d,%d,%s,%s",
                kind,
                start.toEpochMilli() / 1e3,
                end.toEpochMilli() / 1e3,
                seconds(),
                cells,
                crossSiteBytes(),
                answer.map(done -> done.report().usage().getRetriedTasks()).orElse(0L),
                answer.map(done -> done.report().nameInLogs().toString()).orElse(""),
                error.replaceAll("[,\"\\s]+", " "));
    }
}
