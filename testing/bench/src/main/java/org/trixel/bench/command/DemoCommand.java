package org.trixel.bench.command;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.trixel.bench.check.AnswerChecker;
import org.trixel.bench.check.CheckVerdict;
import org.trixel.bench.check.JobAnswer;
import org.trixel.bench.check.PythonScripts;
import org.trixel.bench.check.ResultSample;
import org.trixel.bench.load.ArchiveLoader;
import org.trixel.bench.query.BenchQuery;
import org.trixel.bench.setup.DriverPart;
import org.trixel.bench.setup.ScratchCluster;
import org.trixel.cli.ExternalCommand;
import org.trixel.cli.job.JobSummary;
import org.trixel.client.JobReport;
import org.trixel.client.JobText;
import org.trixel.client.ProgressListener;
import org.trixel.client.TrixelClient;
import org.trixel.cluster.ClusterSpec;
import org.trixel.cluster.LocalCluster;
import org.trixel.formats.write.ResultFile;
import org.trixel.mesh.Microdegrees;
import org.trixel.synthetic.ArchiveSpec;
import org.trixel.synthetic.GridProduct;
import org.trixel.synthetic.SyntheticArchive;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * {@code trixel demo}: starts a local federation of 15 nodes, loads synthetic rain and cloud at two sites, runs the
 * main job at the third, checks the answer and draws it as a map.
 */
@Command(name = "demo", description = ExternalCommand.DEMO_SUMMARY)
final class DemoCommand extends StagedCommand {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final int CHECKED_WINDOWS = 12;

    @Option(names = "--keep", description = "Leaves the federation running.")
    boolean keep;

    @Option(names = "--output", paramLabel = "DIR", description = "Default: demo-output.")
    Path output = Path.of("demo-output");

    @Option(names = "--days", paramLabel = "N", description = "Of hourly data (default: 2).")
    int days = 2;

    @Option(names = "--resolution", paramLabel = "DEGREES", description = "The rain's (default: 0.1).")
    double degrees = 0.1;

    record Shown(
            JobSummary job,
            CheckVerdict check,
            String result,
            String map,
            @Nullable String cluster) {}

    @Override
    boolean perform() throws IOException {
        SyntheticArchive archive = new SyntheticArchive(new ArchiveSpec(1, degrees, days, 1, 10, 0), "");
        ClusterSpec spec = ClusterSpec.DEFAULT.withHeap("512m");
        terminal().note("Starting 15 nodes at 3 sites, on this machine.");
        try (ScratchCluster scratch = stage("Starting", () -> new ScratchCluster(output, spec))) {
            load(archive.rain(), scratch.cluster(), 0);
            load(archive.cloud(), scratch.cluster(), 1);
            BenchQuery query = BenchQuery.main(archive);
            ResultSample sample = new ResultSample(query, CHECKED_WINDOWS, new SplittableRandom(1));
            Path result = output.resolve("clear-rain.nc");
            Stopwatch watch = Stopwatch.createStarted();
            JobReport report = runJob(query, sample, result, scratch.cluster());
            JobSummary summary = JobSummary.of(report, watch.elapsed());

            List<JobAnswer> answers = List.of(new JobAnswer(query, report, sample));
            CheckVerdict verdict = stage("Checking", () -> new AnswerChecker(output).check(answers, 1));
            Path map = output.resolve("clear-rain.png");
            stage("Drawing", () -> PythonScripts.run("draw.py", result, map));
            String folder = keep ? scratch.keep().toString() : null;
            Shown shown = new Shown(summary, verdict, result.toString(), map.toString(), folder);
            terminal().answer(shown, () -> describe(shown));
            return verdict.wrong().isEmpty();
        }
    }

    private void load(GridProduct product, LocalCluster cluster, int siteIndex) throws IOException {
        String site = cluster.federation().sites().get(siteIndex);
        terminal()
                .note("Loading hourly %s on a %s-degree grid, at %s."
                        .formatted(
                                product.name(),
                                Microdegrees.toDegrees(product.grid().step()),
                                site));
        try (TrixelClient client = cluster.client(cluster.nodesAt(site), TIMEOUT)) {
            terminal()
                    .note("  "
                            + BenchReportText.of(
                                    stage("Loading", () -> new ArchiveLoader(DriverPart.WHOLE).load(product, client))));
        }
    }

    private JobReport runJob(BenchQuery query, ResultSample sample, Path result, LocalCluster cluster)
            throws IOException {
        String site = cluster.federation().sites().getLast();
        Files.writeString(jobFile(), query.text(true));
        terminal()
                .note("Running this job at %s:\n\n%s"
                        .formatted(site, query.text(true).indent(4)));
        try (TrixelClient client = cluster.client(cluster.nodesAt(site), TIMEOUT);
                ResultFile file = ResultFile.create(result)) {
            JobText job = new JobText(query.text(true));
            return stage(
                    "Running",
                    () -> client.runForId(job, Optional.empty(), sample.beside(file), ProgressListener.NONE));
        }
    }

    private Path jobFile() {
        return output.resolve("clear-rain.yaml");
    }

    private String describe(Shown shown) {
        String ending = shown.cluster() == null
                ? "With --keep, the federation stays up for jobs of your own."
                : """
                The federation is still running. To use it, and then to stop it:
                  eval "$(./trixel cluster env --dir '%1$s')"
                  ./trixel run '%2$s' -o again.nc
                  ./trixel cluster down --dir '%1$s'\
                """.formatted(shown.cluster(), jobFile());
        return String.join(
                "\n",
                shown.job().describe(Path.of(shown.result())),
                BenchReportText.of(shown.check()),
                "The map is " + shown.map() + ".",
                ending);
    }
}
