package org.trixel.bench.command;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.trixel.bench.check.AnswerChecker;
import org.trixel.bench.check.CheckVerdict;
import org.trixel.bench.check.JobAnswer;
import org.trixel.bench.load.ArchiveLoader;
import org.trixel.bench.run.MixSpec;
import org.trixel.bench.run.TimedRequest;
import org.trixel.bench.setup.ClientPool;
import org.trixel.bench.setup.DriverPart;
import org.trixel.bench.setup.ScratchCluster;
import org.trixel.bench.tail.PhaseReport;
import org.trixel.bench.tail.TailBenchmark;
import org.trixel.bench.tail.TailPhase;
import org.trixel.cli.federation.ClusterOptions;
import org.trixel.cluster.ClusterSpec;
import org.trixel.cluster.LocalCluster;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.synthetic.SyntheticArchive;
import org.trixel.synthetic.SyntheticProduct;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * {@code trixel bench tail}: runs the phases of the {@link TailBenchmark}, logs every request, and checks the answers.
 */
@Command(
        name = "tail",
        sortOptions = false,
        description = {
            "Times the mix idle, loaded, beyond memory, overloaded and through faults, and checks the answers.",
            "It starts and loads a local federation. With TRIXEL_URL it uses that one, as loaded by `bench load`,"
                    + " and leaves out the phases that handle nodes' processes."
        })
final class TailCommand extends StagedCommand {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final int LARGE_JOBS = 150;
    private static final int CHECKS_AT_ONCE = 4;

    @Option(names = "--phases", paramLabel = "NAME", split = ",", description = "Of ${COMPLETION-CANDIDATES}.")
    List<TailPhase> phases = List.of();

    @Option(names = "--cores", paramLabel = "N", description = "The federation's (default: this machine's).")
    int cores = Runtime.getRuntime().availableProcessors();

    @Option(names = "--warm-up", paramLabel = "T", description = "Of the nodes, once (default: 45s).")
    Duration warmUp = Duration.ofSeconds(45);

    @Option(names = "--settle", paramLabel = "T", description = "Untimed, before each phase (default: 10s).")
    Duration settle = Duration.ofSeconds(10);

    @Option(names = "--duration", paramLabel = "T", description = "Of a phase; twice that of the mix (default: 30s).")
    Duration duration = Duration.ofSeconds(30);

    @Option(names = "--checks", paramLabel = "N", description = "Jobs of each phase to compare (default: 6).")
    int checks = 6;

    @Option(
            names = "--output",
            paramLabel = "DIR",
            description = "For tail.csv and phases.csv (default: bench-output).")
    Path output = Path.of("bench-output");

    @Mixin
    ArchiveOptions data;

    @Mixin
    ClusterOptions shape;

    @Override
    boolean perform() throws IOException {
        if (cores < 1 || checks < 1 || duration.isZero()) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "--cores, --checks and --duration must be above 0.");
        }
        Files.createDirectories(output);
        if (!System.getenv().getOrDefault("TRIXEL_URL", "").isBlank()) {
            if (phases.stream().anyMatch(TailPhase::needsLocalNodes)) {
                throw new TrixelException(
                        ErrorCode.BAD_ARGUMENT, "beyond_memory and the faults need local nodes. Unset TRIXEL_URL.");
            }
            return measure(System.getenv(), Optional.empty());
        }
        ClusterSpec spec = BenchCommand.withOwnCores(BenchCommand.withLinks(shape), cores);
        try (ScratchCluster scratch = stage("Starting a local federation", () -> new ScratchCluster(output, spec))) {
            LocalCluster cluster = scratch.cluster();
            return measure(cluster.environment(cluster.nodes()), Optional.of(cluster));
        }
    }

    private boolean measure(Map<String, String> environment, Optional<LocalCluster> local) throws IOException {
        SyntheticArchive archive = data.archive();
        List<PhaseReport.Full> done = new ArrayList<>();
        List<String> failures = new ArrayList<>();
        try (ClientPool clients = new ClientPool(environment, TIMEOUT)) {
            if (local.isPresent()) {
                load(archive, clients);
            }
            archive.products().forEach(product -> ArchiveLoader.checkLoaded(product, clients.of(0)));
            MixSpec mix = new MixSpec(cores, LARGE_JOBS, 1, settle, duration, DriverPart.WHOLE, true);
            TailBenchmark tail = new TailBenchmark(archive, mix, clients, local);
            if (!warmUp.isZero()) {
                failures.addAll(stage("Warming up", () -> tail.warmUp(warmUp)));
            }
            for (TailPhase phase : TailPhase.values()) {
                if (phases.isEmpty() ? local.isPresent() || !phase.needsLocalNodes() : phases.contains(phase)) {
                    done.add(stage("Running the phase " + phase, () -> tail.run(phase)));
                    failures.addAll(done.getLast().report().failures());
                    writeLogs(done);
                }
            }
        }
        TailFigures figures = new TailFigures(
                cores,
                archive.spec(),
                done.stream().map(PhaseReport.Full::report).toList(),
                failures,
                stage("Checking", () -> check(done)));
        terminal().answer(figures, figures::describe);
        return failures.isEmpty() && figures.check().wrong().isEmpty();
    }

    private void load(SyntheticArchive archive, ClientPool clients) throws IOException {
        ArchiveLoader loader = new ArchiveLoader(DriverPart.WHOLE);
        for (SyntheticProduct product : archive.products()) {
            stage(
                    "Loading " + product.name(),
                    () -> loader.load(product, clients.of(archive.products().indexOf(product))));
        }
    }

    private void writeLogs(List<PhaseReport.Full> done) throws IOException {
        TimedRequest.writeLog(
                done.stream().flatMap(phase -> phase.requests().stream()).toList(), output.resolve("tail.csv"));
        Stream<String> rows = done.stream()
                .map(PhaseReport.Full::report)
                .map(report -> String.format(
                        Locale.ROOT,
                        "%s,%.3f,%.3f",
                        report.phase(),
                        report.mix().start(),
                        report.mix().end()));
        Files.write(
                output.resolve("phases.csv"),
                Stream.concat(Stream.of("phase,start,end"), rows).toList());
    }

    private CheckVerdict check(List<PhaseReport.Full> done) {
        List<List<JobAnswer>> groups = new ArrayList<>();
        done.forEach(phase -> groups.add(phase.answers(false)));
        groups.add(done.stream().flatMap(phase -> phase.answers(true).stream()).toList());
        List<CheckVerdict> verdicts = new ArrayList<>();
        TaskGroup.inOrder(groups, CHECKS_AT_ONCE, this::checkGroup, verdicts::add);
        return verdicts.stream().reduce(CheckVerdict::plus).orElseThrow();
    }

    private CheckVerdict checkGroup(List<JobAnswer> answers) {
        try {
            return new AnswerChecker(output).check(answers, checks);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
