package org.trixel.bench.command;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.trixel.bench.check.AnswerChecker;
import org.trixel.bench.check.CheckVerdict;
import org.trixel.bench.check.JobAnswer;
import org.trixel.bench.load.ArchiveLoader;
import org.trixel.bench.run.GrowthBenchmark;
import org.trixel.bench.run.Percentiles;
import org.trixel.bench.run.TimedRequest;
import org.trixel.bench.setup.ClientPool;
import org.trixel.bench.setup.DriverPart;
import org.trixel.bench.setup.ScratchCluster;
import org.trixel.cli.federation.ClusterOptions;
import org.trixel.cli.terminal.HumanFormat;
import org.trixel.cluster.ClusterSpec;
import org.trixel.cluster.link.WanSpec;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.synthetic.SyntheticArchive;
import org.trixel.synthetic.SyntheticProduct;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * {@code trixel bench growth}: loads a temporary local federation, runs the {@link GrowthBenchmark} on it, and checks
 * the answers.
 */
@Command(
        name = "growth",
        sortOptions = false,
        description = "Grows a local federation of 30 nodes by a tenth, and shows what moves and how small jobs fare.")
final class GrowthBenchCommand extends StagedCommand {
    private static final ClusterSpec THIRTY_NODES =
            ClusterSpec.of(3, 10).withHeap("768m").withWan(new WanSpec(List.of(40.0, 80.0, 120.0), 1000));
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final int JOBS_COMPARED = 20;

    @Option(names = "--rate", paramLabel = "N", description = "Small jobs a second (default: 10).")
    double rate = 10;

    @Option(names = "--warm-up", paramLabel = "T", description = "Untimed (default: 60s).")
    Duration warmUp = Duration.ofSeconds(60);

    @Option(
            names = "--duration",
            paramLabel = "T",
            description = "Timed before the growth, and again after (default: 40s).")
    Duration duration = Duration.ofSeconds(40);

    @Option(names = "--output", paramLabel = "DIR", description = "For the log of jobs (default: bench-output).")
    Path output = Path.of("bench-output");

    @Mixin
    ArchiveOptions data;

    @Mixin
    ClusterOptions shape;

    record Figures(GrowthBenchmark.Report growth, CheckVerdict check) {
        String describe() {
            return String.format(
                    Locale.ROOT,
                    """
                    %d nodes joined %d, and had their share after %.0f s.
                    Moved %.1f%% of %s (at least %.1f%% must; target 15%%): %s within sites, %s across.
                    %s
                    The p99 meanwhile is %.2f times that before (target 2). %s failed.
                    %s\
                    """,
                    growth.nodesAdded(),
                    growth.nodesBefore(),
                    growth.seconds(),
                    100 * growth.shareMoved(),
                    HumanFormat.bytes(growth.bytesStored()),
                    100 * growth.leastShare(),
                    HumanFormat.bytes(growth.bytesWithinSites()),
                    HumanFormat.bytes(growth.bytesAcrossSites()),
                    HumanFormat.table(List.of(
                            List.of("SMALL JOBS", "COUNT", "P50 S", "P99 S", "MAX S"),
                            row("before", growth.before()),
                            row("meanwhile", growth.meanwhile()),
                            row("after", growth.after()))),
                    growth.meanwhile().p99() / growth.before().p99(),
                    HumanFormat.count(growth.failures().size(), "job"),
                    BenchReportText.of(check));
        }

        private static List<String> row(String when, Percentiles waits) {
            return Stream.concat(
                            Stream.of(when, Integer.toString(waits.count())),
                            Stream.of(waits.p50(), waits.p99(), waits.max())
                                    .map(seconds -> String.format(Locale.ROOT, "%.2f", seconds)))
                    .toList();
        }
    }

    @Override
    boolean perform() throws IOException {
        if (!(rate > 0) || duration.isZero()) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "--rate and --duration must be above 0.");
        }
        SyntheticArchive archive = data.archive();
        ClusterSpec spec = shape.applyTo(THIRTY_NODES);
        GrowthBenchmark growth;
        GrowthBenchmark.Report report;
        try (ScratchCluster scratch = stage("Starting a local federation", () -> new ScratchCluster(output, spec));
                ClientPool clients = new ClientPool(
                        scratch.cluster().environment(scratch.cluster().nodes()), TIMEOUT)) {
            ArchiveLoader loader = new ArchiveLoader(DriverPart.WHOLE);
            for (SyntheticProduct product : archive.products()) {
                stage("Loading " + product.name(), () -> loader.load(product, clients.of(0)));
            }
            growth = new GrowthBenchmark(scratch.cluster(), archive, clients);
            report = stage("Running small jobs, and growing", () -> growth.run(rate, warmUp, duration));
        }
        TimedRequest.writeLog(growth.requests(), output.resolve("growth-jobs.csv"));
        List<JobAnswer> answers = growth.requests().stream()
                .flatMap(request -> request.answer().stream())
                .toList();
        Figures figures =
                new Figures(report, stage("Checking", () -> new AnswerChecker(output).check(answers, JOBS_COMPARED)));
        terminal().answer(figures, figures::describe);
        return report.failures().isEmpty() && figures.check().wrong().isEmpty();
    }
}
