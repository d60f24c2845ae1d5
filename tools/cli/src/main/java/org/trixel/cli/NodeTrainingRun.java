package org.trixel.cli;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import org.trixel.client.JobText;
import org.trixel.client.ProgressListener;
import org.trixel.client.TrixelClient;
import org.trixel.cluster.LocalCluster;
import org.trixel.formats.write.ResultFile;
import org.trixel.model.cells.CellSource;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.synthetic.ArchiveSpec;
import org.trixel.synthetic.SyntheticArchive;
import org.trixel.synthetic.SyntheticProduct;

/**
 * The part of the {@link TrainingRun} that takes the nodes through the rest of their work, on synthetic data: ingests,
 * the common kinds of join, compaction, a halo widening, a tile split and a
 * drain. Without it, every node would load and link that code itself, and first run it with profiling counters (see
 * {@code journal/measurements/node-warm-up.md}).
 */
final class NodeTrainingRun {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private static final String JOB = """
            from: %1$s
            join: {other: {dataset: %2$s, within: 1h, %3$s}}
            time: [2015-01-01, 2015-01-02]
            region: {south: -10, north: 10, west: -180, east: 180}
            halo: exchange
            group: %4$s
            compute: {n: count(other.%5$s), total: sum(other.%5$s + %1$s.%6$s), extra: '%7$s'}
            """;

    private final SyntheticArchive archive = new SyntheticArchive(new ArchiveSpec(1, 1.0, 1, 1, 200, 0), "made_");
    private final Path folder;
    private final LocalCluster cluster;
    private final ClientTrainingRun commands;

    NodeTrainingRun(Path folder, LocalCluster cluster, ClientTrainingRun commands) {
        this.folder = folder;
        this.cluster = cluster;
        this.commands = commands;
    }

    void perform() {
        try (TrixelClient client = cluster.client(cluster.nodes(), TIMEOUT)) {
            commands.trixel("compaction", "--quiet", "0s");
            TaskGroup.forEach(List.of(archive.cloud(), archive.temperature(), archive.imager()), product -> {
                client.createDataset(product.dataset());
                ingestHour(product, 0, client);
                ingestHour(product, 1, client);
                ingestHour(product, 0, client);
            });
            runJobs(client);
            client.deleteSteps(archive.cloud().name(), hour(archive.cloud(), 1));
            commands.trixel("split", "--at", "10,10", "--time", "2015-01-01T00:00");
            commands.trixel(
                    "member", "drain", "--no-wait", cluster.nodes().getLast().name());
            commands.trixel("dataset", "alter", archive.cloud().name(), "--halo-km", "100");
            commands.trixel("status");
        }
    }

    private static void ingestHour(SyntheticProduct product, int index, TrixelClient client) {
        List<Function<Dataset, CellSource>> openers = product.files(hour(product, index)).stream()
                .<Function<Dataset, CellSource>>map(file -> _ -> file)
                .toList();
        client.ingest(product.name(), openers, ProgressListener.NONE);
    }

    private static TimeRange hour(SyntheticProduct product, int index) {
        long start = product.times().start() + index * Calendar.HOUR_MILLIS;
        return new TimeRange(start, start + Calendar.HOUR_MILLIS);
    }

    private void runJobs(TrixelClient client) {
        SyntheticProduct grid = archive.temperature();
        SyntheticProduct mask = archive.cloud();
        SyntheticProduct swath = archive.imager();
        List<JobText> jobs = List.of(
                job(grid, mask, "match: cell", "{degrees: 10, time: day}", "mean(%s)"),
                job(swath, grid, "match: cell", "{time: hour}", "max(%s)"),
                job(grid, swath, "match: nearest, km: 200", "{degrees: 30}", "quantile(%s, 0.5)"),
                job(swath, swath, "match: nearest, km: 200", "{degrees: 1}", "min(%s)"),
                job(swath, mask, "match: nearest, km: 200", "{trixel: 0, time: hour_of_day}", "std(%s)"),
                job(swath, swath, "match: radius, km: 200, reduce: sum", "{degrees: 90, time: hour}", "std(%s)"),
                job(grid, mask, "match: radius, km: 200, reduce: max", "{degrees: 30}", "mean(%s)"));
        TaskGroup.forEach(jobs, job -> {
            try (ResultFile file = ResultFile.create(folder.resolve("job-" + jobs.indexOf(job) + ".csv"))) {
                client.run(job, OptionalLong.empty(), file, ProgressListener.NONE);
            }
        });
    }

    private static JobText job(
            SyntheticProduct driver, SyntheticProduct other, String match, String group, String aggregate) {
        return new JobText(JOB.formatted(
                driver.name(),
                other.name(),
                match,
                group,
                other.variable(),
                driver.variable(),
                aggregate.formatted("other." + other.variable())));
    }
}
