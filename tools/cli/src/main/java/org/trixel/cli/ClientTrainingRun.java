package org.trixel.cli;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.trixel.client.TrixelClient;
import org.trixel.formats.write.ResultFile;
import org.trixel.model.result.ResultAxis;
import org.trixel.model.result.ResultBlock;
import org.trixel.model.result.ResultLayout;
import org.trixel.model.time.Calendar;
import org.trixel.node.process.Logging;

/**
 * The part of the {@link TrainingRun} that runs a user's common commands: status, inspect, ingest, submit and run. It
 * runs once beside the nodes, and once in a JVM of its own. The second run records the clients' AOT cache, which
 * therefore holds a client's classes and none of a node's.
 */
final class ClientTrainingRun {
    /** Enough for blocks to be compressed. */
    private static final int COLUMNS = 40;

    private static final String JOB = """
            from: DATASET
            join: {before: {dataset: DATASET, match: cell, within: 30m}}
            time: [1970-01-01, 1970-01-03]
            where: before.rate >= 0
            group: {degrees: 10, time: day}
            compute: {mean: mean(DATASET.rate), samples: count(DATASET.rate), spread: std(DATASET.rate)}
            """;

    private final Path folder;
    private final String dataset;
    private final Function<Duration, TrixelClient> connector;

    ClientTrainingRun(Path folder, String dataset, Function<Duration, TrixelClient> connector) {
        this.folder = folder;
        this.dataset = dataset;
        this.connector = connector;
    }

    /** @param arguments a folder for its files, and the cluster's; the environment names the federation */
    static void main(String[] arguments) throws IOException {
        Logging.forClient();
        var run = new ClientTrainingRun(Path.of(arguments[0]), "snow", TrixelClient::fromEnvironment);
        run.trixel("cluster", "env", "--dir", arguments[1]);
        run.perform();
        Main.main(new String[] {"compaction", "--json"});
    }

    void perform() throws IOException {
        trixel("--help");
        trixel("status");
        trixel("status", "--json");
        writeInputs();
        trixel("inspect", path("in.nc"), "--json");
        trixel("dataset", "create", dataset, "--like", path("in.nc"), "--timeout", "20s");
        trixel("ingest", dataset, path("in.nc"), "--json", "--timeout", "20s");
        trixel("ingest", dataset, path("in4.nc"), "--json", "--timeout", "20s");
        trixel("dataset", "list", "--json");
        trixel("map", "--json", "--timeout", "20s");
        trixel("submit", path("job.yaml"), "--json", "--timeout", "20s");
        trixel("run", path("job.yaml"), "-o", path("out.nc"), "--json", "--timeout", "20s");
    }

    /** A result is a CF file, so it will do as an input. But most inputs are NetCDF-4, which we do not write. */
    private void writeInputs() throws IOException {
        Files.write(
                folder.resolve("in4.nc"),
                Resources.toByteArray(Resources.getResource(getClass(), "training-input.nc")));
        String job = JOB.replace("DATASET", dataset);
        Files.writeString(folder.resolve("job.yaml"), job);
        List<ResultAxis> axes = List.of(
                new ResultAxis.Time(Calendar.STANDARD, new long[] {0, Calendar.DAY_MILLIS}, OptionalLong.empty()),
                new ResultAxis.Latitude(new double[] {-10, 10}, 20_000_000),
                new ResultAxis.Longitude(
                        IntStream.range(0, COLUMNS).asDoubleStream().toArray(), 1_000_000));
        double[] rates = IntStream.range(0, 4 * COLUMNS)
                .mapToDouble(cell -> cell % 7 / 3f)
                .toArray();
        var rate = new ResultLayout.Entry("rate", "", "mm/h", false, Double.NaN);
        try (ResultFile file = ResultFile.create(folder.resolve("in.nc"))) {
            file.begin(new ResultLayout(axes, List.of(rate), job, 0));
            file.accept(new ResultBlock.Dense(0, new double[][] {rates}));
            file.finish();
        }
    }

    void trixel(String... arguments) {
        var log = new PrintWriter(System.err, true, System.err.charset());
        int status = new TrixelCommand(log, log, connector).execute(arguments);
        checkState(status == 0, "%s ended with status %s", List.of(arguments), status);
    }

    private String path(String name) {
        return folder.resolve(name).toString();
    }
}
