package org.trixel.cli;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.trixel.cluster.ClusterSpec;
import org.trixel.cluster.LocalCluster;
import org.trixel.cluster.LocalNode;
import org.trixel.cluster.process.Concurrently;
import org.trixel.cluster.process.Logging;
import org.trixel.formats.write.ResultFile;
import org.trixel.model.result.Axis;
import org.trixel.model.result.ResultBlock;
import org.trixel.model.result.ResultLayout;
import org.trixel.model.time.Calendar;
import org.trixel.node.Node;

/**
 * Goes through the common commands against three nodes in this JVM. The launcher runs it after each build and has the
 * JVM record the classes that it loads, so that clients and nodes start from those, ready linked.
 */
final class Rehearsal {
    private static final Duration LONGEST = Duration.ofMinutes(3);
    /** Enough for blocks to be compressed. */
    private static final int COLUMNS = 40;

    private static final String JOB = """
            from: rain
            join: {before: {dataset: rain, match: cell, within: 30m}}
            time: [1970-01-01, 1970-01-03]
            where: before.rate >= 0
            group: {degrees: 10, time: day}
            compute: {mean: mean(rain.rate), samples: count(rain.rate), spread: std(rain.rate)}
            """;

    private final Path folder;
    private final LocalCluster cluster;

    private Rehearsal(Path folder) {
        this.folder = folder;
        this.cluster = LocalCluster.prepare(folder.resolve("cluster"), ClusterSpec.of(3, 1));
    }

    static void main(String[] arguments) throws IOException {
        Logging.forServer();
        Path folder = Files.createTempDirectory("trixel-rehearsal");
        int status = 0;
        try {
            CompletableFuture.runAsync(() -> new Rehearsal(folder).perform(), Thread::startVirtualThread)
                    .get(LONGEST.toSeconds(), TimeUnit.SECONDS);
        } catch (ExecutionException | InterruptedException | TimeoutException e) {
            e.printStackTrace();
            status = 1;
        }
        try {
            MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
        } finally {
            System.exit(status);
        }
    }

    private void perform() {
        List<Node> nodes = new ArrayList<>();
        try {
            trixel("--help");
            trixel("cluster", "env", "--dir", path("cluster"));
            for (LocalNode node : cluster.nodes()) {
                nodes.add(Node.start(cluster.configOf(node)));
            }
            trixel("status");
            trixel("status", "--json");
            writeInputs();
            ingestAndRun();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            Concurrently.map(nodes, node -> {
                node.close();
                return node;
            });
        }
    }

    private void ingestAndRun() {
        trixel("inspect", path("rain.nc"), "--json");
        trixel("dataset", "create", "rain", "--like", path("rain.nc"), "--timeout", "20s");
        trixel("ingest", "rain", path("rain.nc"), "--json", "--timeout", "20s");
        trixel("dataset", "list", "--json");
        trixel("submit", path("job.yaml"), "--json", "--timeout", "20s");
        trixel("run", path("job.yaml"), "-o", path("out.nc"), "--json", "--timeout", "20s");
    }

    /** A result is a CF file, so it will do as an input. */
    private void writeInputs() throws IOException {
        Files.writeString(folder.resolve("job.yaml"), JOB);
        List<Axis> axes = List.of(
                new Axis.Time(Calendar.STANDARD, new long[] {0, Calendar.DAY_MILLIS}),
                new Axis.Latitude(new double[] {-10, 10}),
                new Axis.Longitude(IntStream.range(0, COLUMNS).asDoubleStream().toArray()));
        double[] rates = IntStream.range(0, 4 * COLUMNS)
                .mapToDouble(cell -> cell % 7 / 3f)
                .toArray();
        var rate = new ResultLayout.Entry("rate", "", "mm/h", false, Double.NaN);
        try (ResultFile file = ResultFile.create(folder.resolve("rain.nc"))) {
            file.begin(new ResultLayout(axes, List.of(rate), JOB, 0));
            file.accept(new ResultBlock.Dense(0, new double[][] {rates}));
            file.finish();
        }
    }

    private void trixel(String... arguments) {
        var log = new PrintWriter(System.err, true);
        int status =
                new TrixelCommand(log, log, timeout -> cluster.client(cluster.nodes(), timeout)).execute(arguments);
        checkState(status == 0, "%s ended with status %s", List.of(arguments), status);
    }

    private String path(String name) {
        return folder.resolve(name).toString();
    }
}
