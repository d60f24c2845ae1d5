package org.trixel.bench.command;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.trixel.bench.compaction.CompactionBenchmark;
import org.trixel.bench.compaction.ScanComparison;
import org.trixel.bench.setup.ScratchCluster;
import org.trixel.cli.federation.ClusterOptions;
import org.trixel.cli.terminal.HumanFormat;
import org.trixel.cli.terminal.ProgressLine;
import org.trixel.client.TrixelClient;
import org.trixel.cluster.ClusterSpec;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.synthetic.ArchiveSpec;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code trixel bench compaction}: runs the {@link CompactionBenchmark} on a temporary local federation. */
@Command(
        name = "compaction",
        sortOptions = false,
        description = "Compares scans of a year ingested hour by hour, before and after compaction, with a bulk load.")
final class CompactionBenchCommand extends StagedCommand {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @Option(names = "--days", paramLabel = "N", description = "Of hourly rain (default: 365).")
    int days = 365;

    @Option(names = "--resolution", paramLabel = "DEGREES", description = "The rain's (default: 1).")
    double degrees = 1;

    @Option(names = "--repeats", paramLabel = "N", description = "Timed runs of the global scan (default: 9).")
    int repeats = 9;

    @Option(names = "--output", paramLabel = "DIR", description = "For the local federation (default: bench-output).")
    Path output = Path.of("bench-output");

    @Mixin
    ClusterOptions shape;

    @Override
    boolean perform() throws IOException {
        if (repeats < 1) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "--repeats must be above 0.");
        }
        ArchiveSpec rain = new ArchiveSpec(1, degrees, days, 1, 10, 0);
        ClusterSpec spec = shape.applyTo(ClusterSpec.of(3, 1));
        try (ScratchCluster scratch = stage("Starting a local federation", () -> new ScratchCluster(output, spec));
                TrixelClient client = scratch.cluster().client(scratch.cluster().nodes(), TIMEOUT)) {
            CompactionBenchmark.Report report;
            try (var line = new ProgressLine(terminal(), "Loading")) {
                report = new CompactionBenchmark(client, rain, line::show).run(repeats);
            }
            terminal().answer(report, () -> describe(report));
            return report.answersAgree();
        }
    }

    private static String describe(CompactionBenchmark.Report report) {
        String table = HumanFormat.table(List.of(
                List.of("", "GLOBAL SCAN", "POINT SERIES", "STORED"),
                row("hourly", report.uncompacted(), report),
                row("compacted", report.compacted(), report)));
        return """
                %s

                %,d ingests took %.0f s. Compaction took %.0f s, left %,d batches, and wrote %.2f times their bytes.
                %s""".formatted(
                        table,
                        report.ingests(),
                        report.ingestSeconds(),
                        report.compactionSeconds(),
                        report.batchesAfter(),
                        report.writeAmplification(),
                        report.answersAgree() ? "All answers had the same bits." : "The answers DIFFERED.");
    }

    private static List<String> row(String name, CompactionBenchmark.Layout layout, CompactionBenchmark.Report report) {
        return List.of(
                name,
                describe(layout.globalScan()),
                describe(layout.pointSeries()),
                "%s (bulk: %s)"
                        .formatted(
                                HumanFormat.bytes(layout.storedBytes()), HumanFormat.bytes(report.bulkStoredBytes())));
    }

    private static String describe(ScanComparison.Pair pair) {
        return "%.3f s, %.2f x bulk (%.3f s)".formatted(pair.hourlySeconds(), pair.ratio(), pair.bulkSeconds());
    }
}
