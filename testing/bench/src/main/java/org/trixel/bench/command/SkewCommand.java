package org.trixel.bench.command;

import static org.trixel.bench.command.BenchReportText.format;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.trixel.bench.setup.ClientPool;
import org.trixel.bench.setup.ScratchCluster;
import org.trixel.bench.skew.SkewBenchmark;
import org.trixel.bench.skew.SkewReport;
import org.trixel.bench.skew.SkewReport.State;
import org.trixel.bench.skew.SkewReport.Timing;
import org.trixel.cli.federation.ClusterOptions;
import org.trixel.cli.terminal.HumanFormat;
import org.trixel.cli.terminal.ProgressLine;
import org.trixel.cluster.ClusterSpec;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code trixel bench skew}: runs the {@link SkewBenchmark}, and prints its figures with splitting off and on. */
@Command(
        name = "skew",
        sortOptions = false,
        description = {
            "Loads polar swaths and hurricanes, and measures with splitting off, then on.",
            "It uses the federation in TRIXEL_URL, or else starts 3 sites of 10 nodes with one processor each."
        })
final class SkewCommand extends StagedCommand {
    private static final ClusterSpec THIRTY_NODES = ClusterSpec.of(3, 10).withProcessors(1);

    @Option(names = "--scale", paramLabel = "X", description = "Multiplies the cells (default: 1, for 3 GB of disk).")
    double scale = 1;

    @Option(names = "--seed", paramLabel = "N", description = "Each run on one federation needs its own (default: 1).")
    int seed = 1;

    @Option(names = "--repeats", paramLabel = "N", description = "Timed runs of each job (default: 5).")
    int repeats = 5;

    @Option(names = "--lend-only", description = "Splits no tile, to show what lending does by itself.")
    boolean lendOnly;

    @Option(names = "--timeout", paramLabel = "T", description = "How long to wait without progress (default: 60s).")
    Duration timeout = Duration.ofSeconds(60);

    @Option(names = "--output", paramLabel = "DIR", description = "For scratch files (default: bench-output).")
    Path output = Path.of("bench-output");

    @Mixin
    ClusterOptions shape;

    @Override
    boolean perform() throws IOException {
        if (!(scale >= 0.01 && scale <= 16) || seed < 0 || seed > 10_000 || repeats < 1 || timeout.isZero()) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "--scale must be from 0.01 to 16, --seed from 0 to 10000, and --repeats and --timeout above 0.");
        }
        if (!System.getenv().getOrDefault("TRIXEL_URL", "").isBlank()) {
            terminal().note("Using the federation in TRIXEL_URL. Its settings for splitting change during the run.");
            return measure(System.getenv());
        }
        ClusterSpec spec = shape.applyTo(THIRTY_NODES);
        try (ScratchCluster scratch = stage("Starting a local federation", () -> new ScratchCluster(output, spec))) {
            return measure(scratch.cluster().environment(scratch.cluster().nodes()));
        }
    }

    private boolean measure(Map<String, String> environment) throws IOException {
        SkewReport report;
        try (ClientPool clients = new ClientPool(environment, timeout);
                var line = new ProgressLine(terminal(), "Starting")) {
            report = new SkewBenchmark(seed, scale, repeats, clients, line::show).run(output, !lendOnly);
        }
        terminal().answer(report, () -> describe(report));
        return report.wentWell();
    }

    private static String describe(SkewReport report) {
        SkewReport.Answers answers = report.answers();
        List<String> lines = new ArrayList<>(List.of(
                HumanFormat.table(states(report)),
                "",
                HumanFormat.table(timings(report)),
                "",
                format(
                        "%s took %.0f s, while %d jobs ran.",
                        HumanFormat.count(report.change().splits(), "split"),
                        report.change().seconds(),
                        report.change().jobsMeanwhile()),
                format(
                        "%d of %d answers differed from the job's first. Raw and halo bytes: %d within sites, %d across.",
                        answers.differing().size(),
                        answers.runs(),
                        answers.cellBytesWithinSites(),
                        answers.cellBytesAcrossSites()),
                BenchReportText.of(report.check())));
        lines.addAll(answers.differing());
        return String.join("\n", lines);
    }

    private static List<List<String>> states(SkewReport report) {
        return List.of(
                List.of("On " + HumanFormat.count(report.nodes(), "node"), "off", "on"),
                row("tiles", report, state -> HumanFormat.count(state.tiles())),
                row("largest tile", report, state -> HumanFormat.bytes(state.largestTileBytes())),
                row("median tile", report, state -> HumanFormat.bytes(state.medianTileBytes())),
                row("all copies", report, state -> format("%.0f MB", state.bytes() / 1e6)),
                row("fullest node / median", report, state -> format("%.2f", state.fullest())),
                row("busiest node / median", report, state -> format("%.2f", state.busiest())),
                row("the same, by counted work", report, state -> format("%.2f", state.busiestByCount())),
                row("cells moved for those jobs", report, state -> HumanFormat.bytes(state.cellBytes())));
    }

    private static List<String> row(String name, SkewReport report, Function<State, String> figure) {
        return List.of(name, figure.apply(report.off()), figure.apply(report.on()));
    }

    private static List<List<String>> timings(SkewReport report) {
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.of("job", "cells", "wall s: off, on", "busiest node's CPU s", "all nodes' CPU s"));
        for (int job = 0; job < report.off().jobs().size(); job++) {
            Timing off = report.off().jobs().get(job);
            Timing on = report.on().jobs().get(job);
            rows.add(List.of(
                    off.job(),
                    HumanFormat.count(off.cells()),
                    gain(off.seconds(), on.seconds()),
                    gain(off.busiestNodeSeconds(), on.busiestNodeSeconds()),
                    gain(off.scanSeconds(), on.scanSeconds())));
        }
        return rows;
    }

    private static String gain(double off, double on) {
        return format("%.2f, %.2f (%.1fx)", off, on, off / on);
    }
}
