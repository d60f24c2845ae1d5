package org.trixel.bench.links;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.trixel.bench.load.ArchiveLoader;
import org.trixel.client.JobText;
import org.trixel.client.ProgressListener;
import org.trixel.client.TrixelClient;
import org.trixel.cluster.ClusterSpec;
import org.trixel.cluster.LocalCluster;
import org.trixel.cluster.LocalNode;
import org.trixel.cluster.link.WanSpec;
import org.trixel.model.result.ResultSink;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.synthetic.ArchiveSpec;
import org.trixel.synthetic.SyntheticArchive;
import org.trixel.synthetic.SyntheticProduct;

/**
 * Measures the latency of job submissions, jobs and small ingests while the links between sites are saturated, by a
 * bulk ingest at the first site or by the re-replication of a wiped site.
 */
public final class LinkBenchmark {
    private static final long HOUR_MILLIS = 3_600_000;
    private static final int LOADERS = 2;
    private static final int HOURS_AN_INGEST = 8;
    private static final String JOB = """
            from: temperature
            time: [2015-01-01, 2015-01-01T01:00:00]
            reuse: false
            compute: {air: mean(temperature.air)}
            """;
    private static final JobText TINY = new JobText(JOB + "region: {south: 0, north: 1, west: 0, east: 1}");
    private static final JobText MAP = new JobText(JOB + "group: {degrees: 2}");

    private final SyntheticProduct product =
            new SyntheticArchive(new ArchiveSpec(1, 0.1, 365, 1, 10, 0), "").temperature();
    private final LocalCluster cluster;
    private final List<TrixelClient> clients;
    private long hoursIngested;

    private LinkBenchmark(LocalCluster cluster) {
        this.cluster = cluster;
        clients = Stream.of("1", "2", "3")
                .map(site -> cluster.client(cluster.nodesAt(site), Duration.ofMinutes(2)))
                .toList();
    }

    /** Takes a folder for the cluster, the links' Mbit/s and their queue in ms. */
    public static void main(String[] arguments) throws IOException {
        WanSpec wan = new WanSpec(
                List.of(40.0, 80.0, 120.0), Double.parseDouble(arguments[1]), Integer.parseInt(arguments[2]));
        LocalCluster cluster = LocalCluster.prepare(Path.of(arguments[0]), ClusterSpec.DEFAULT.withWan(wan));
        try {
            // As where no one has told the nodes what the links can carry.
            for (LocalNode node : cluster.nodes()) {
                Path config = cluster.configOf(node);
                Files.writeString(config, Files.readString(config).replaceAll("repair_mbit: .*\n", ""));
            }
            cluster.start(_ -> {});
            new LinkBenchmark(cluster).run();
        } finally {
            cluster.down();
        }
    }

    private void run() throws IOException {
        clients.getFirst().createDataset(product.dataset());
        phase("warm-up", 4).timing("hour", () -> ingest(1)).run();
        snapshots(phase("idle", 6).timing("hour", () -> ingest(1))).run();
        snapshots(loaded(phase("ingest", 25))).run();

        wipeAndRestart(cluster.nodesAt("3"));
        snapshots(phase("refill", 7)).run();
        snapshots(loaded(phase("refill, ingest", 12))).run();

        // The second site now lacks some tiles, and has them scanned at the first.
        cluster.nodesAt("2").subList(3, 5).forEach(LinkBenchmark::kill);
        cluster.nodesAt("3").forEach(LinkBenchmark::kill);
        phase("warm-up", 4).timing("job", this::runJob).run();
        phase("idle", 6).timing("job", this::runJob).run();
        loaded(phase("ingest", 12)).timing("job", this::runJob).run();
        clients.forEach(TrixelClient::close);
    }

    private LinkPhase phase(String name, int seconds) {
        return new LinkPhase(cluster, name, Duration.ofSeconds(seconds));
    }

    private LinkPhase snapshots(LinkPhase phase) {
        clients.forEach(client -> phase.timing("snapshot", () -> client.submit(TINY, OptionalLong.empty())));
        return phase;
    }

    private LinkPhase loaded(LinkPhase phase) {
        for (int loader = 0; loader < LOADERS; loader++) {
            phase.beside(() -> ingest(HOURS_AN_INGEST));
        }
        return phase;
    }

    private void ingest(int hours) {
        ArchiveLoader.ingest(product, product.files(next(hours)), clients.getFirst());
    }

    private synchronized TimeRange next(int hours) {
        long start = product.times().start() + hoursIngested * HOUR_MILLIS;
        hoursIngested += hours;
        return new TimeRange(start, start + hours * HOUR_MILLIS);
    }

    private void runJob() {
        clients.get(1).run(MAP, OptionalLong.empty(), ResultSink.NONE, ProgressListener.NONE);
    }

    private void wipeAndRestart(List<LocalNode> nodes) throws IOException {
        for (LocalNode node : nodes) {
            kill(node);
            try (Stream<Path> files = Files.walk(Path.of(node.dir()))) {
                for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(file);
                }
            }
        }
        TaskGroup.forEach(nodes, node -> cluster.startNode(node.name()));
    }

    private static void kill(LocalNode node) {
        ProcessHandle.of(node.pid()).ifPresent(process -> {
            process.destroyForcibly();
            InterruptibleWaits.join(process.onExit());
        });
    }
}
