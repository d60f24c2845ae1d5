package org.trixel.cli.job;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trixel.cli.terminal.HumanFormat;
import org.trixel.client.JobReport;
import org.trixel.model.result.JobId;
import org.trixel.protocol.v1.Traffic;

/**
 * The answer of {@code trixel run} and {@code trixel result}: which job ran at which snapshot, how many cells it
 * scanned and how many bytes it read, and how many of each kind it sent between nodes. The components' names are the keys of the JSON
 * answer.
 *
 * @param job null if the job was answered before the catalog had it, since that id might never be fetched
 */
public record JobSummary(
        @Nullable String job,
        long snapshot,
        @Nullable String snapshotId,
        double seconds,
        long cellsScanned,
        long cellsReused,
        long bytesRead,
        Map<String, Long> unmatched,
        long retriedTasks,
        Bytes bytes,
        List<String> warnings) {

    record Bytes(ByKind crossSite, ByKind withinSite) {}

    record ByKind(long raw, long halo, long partial, long result, long control) {
        static ByKind of(Traffic traffic) {
            return new ByKind(
                    traffic.getRaw(),
                    traffic.getHalo(),
                    traffic.getPartial(),
                    traffic.getResult(),
                    traffic.getControl());
        }

        List<String> row(String title) {
            return Stream.concat(
                            Stream.of(title),
                            LongStream.of(raw, halo, partial, result, control).mapToObj(HumanFormat::bytes))
                    .toList();
        }
    }

    public static JobSummary of(JobReport report, Duration took) {
        return new JobSummary(
                report.jobIfRecorded().map(JobId::toString).orElse(null),
                report.snapshot(),
                Strings.emptyToNull(report.snapshotId()),
                took.toMillis() / 1000.0,
                report.cellsScanned(),
                report.cellsReused(),
                report.usage().getBytesRead(),
                report.unmatched(),
                report.usage().getRetriedTasks(),
                new Bytes(
                        ByKind.of(report.usage().getCrossSite()),
                        ByKind.of(report.usage().getWithinSite())),
                report.warnings());
    }

    public String describe(Path output) {
        return describe(output.toString());
    }

    String describe(String output) {
        List<String> lines = new ArrayList<>();
        lines.add("Wrote %s in %s s%s, at snapshot %s."
                .formatted(
                        output, seconds, job == null ? "" : ": job " + job, requireNonNullElse(snapshotId, snapshot)));
        lines.add("Scanned %s%s; read %s; retried %s."
                .formatted(
                        HumanFormat.count(cellsScanned, "cell"),
                        cellsReused == 0
                                ? ""
                                : " (%s from summaries)".formatted(HumanFormat.count(cellsReused, "cell")),
                        HumanFormat.bytes(bytesRead),
                        HumanFormat.count(retriedTasks, "task")));
        unmatched.forEach((alias, cells) ->
                lines.add("%s had no partner in %s.".formatted(HumanFormat.count(cells, "cell"), alias)));
        lines.add(HumanFormat.table(List.of(
                List.of("SENT", "RAW", "HALO", "PARTIAL", "RESULT", "CONTROL"),
                bytes.crossSite().row("between sites"),
                bytes.withinSite().row("within sites"))));
        warnings.forEach(warning -> lines.add("Warning: " + warning));
        return String.join("\n", lines);
    }
}
