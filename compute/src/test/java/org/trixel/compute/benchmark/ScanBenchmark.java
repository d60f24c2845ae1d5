package org.trixel.compute.benchmark;

import com.google.common.collect.ImmutableMap;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trixel.compute.ChunkMerge;
import org.trixel.compute.ChunkScan;
import org.trixel.compute.Partial;
import org.trixel.compute.TileInput;
import org.trixel.job.Job;
import org.trixel.job.JobSpec;
import org.trixel.job.group.Chunk;
import org.trixel.job.join.Join;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.storage.cut.Batch;
import org.trixel.storage.cut.Cutter;
import org.trixel.storage.piece.Patch;
import org.trixel.storage.piece.Piece;
import org.trixel.storage.piece.PieceBytes;

/**
 * Times the main job and its variations on one thread, from pieces in memory to finished blocks: opening, checksums,
 * scan, a drain for each tile, merge and finish. The argument, if any, is a pattern that picks jobs by name. All jobs
 * run in turn in one JVM, as on a node, so none gets code compiled for it alone.
 */
public final class ScanBenchmark {
    private static final String DAILY = "degrees: 1, time: day";
    private static final String CLEAR = "cloud.v == 0";
    private static final String MEAN = "mean(rain.v)";
    private static final int ROUNDS = 7;
    private static final Tiling TILING =
            new Tiling(Integer.getInteger("level", Tiling.DEFAULT.level()), Tiling.DEFAULT.bucketMillis());

    private static final Map<String, String> JOBS = ImmutableMap.<String, String>builder()
            .put("main", job("rain", CLEAR, DAILY, MEAN, "count(rain.v)"))
            .put("partner threshold", job("rain", "cloud.v < 1.5", DAILY, MEAN))
            .put("float partner threshold", job("rain", "cover.v < 0.34", DAILY, MEAN))
            .put("driver threshold", job("rain", CLEAR + " and rain.v > 0.5", DAILY, MEAN))
            .put("arithmetic", job("rain", CLEAR, DAILY, "mean(rain.v / 3600 + 1)"))
            .put("weighted", job("rain", CLEAR, DAILY, "mean(rain.v, cos(radians(lat)))"))
            .put("second join", job("rain", CLEAR + " and land.v == 1", DAILY, MEAN))
            .put("partner in aggregate", job("rain", CLEAR, DAILY, "mean(rain.v * cover.v)"))
            .put("std, min, max", job("rain", CLEAR, DAILY, "std(rain.v)", "min(rain.v)", "max(rain.v)"))
            .put("quarter degree", job("rain", CLEAR, "degrees: 0.25, time: day", MEAN))
            .put("hourly", job("rain", CLEAR, "degrees: 1, time: hour", MEAN))
            .put("whole", job("rain", CLEAR, "time: year", MEAN))
            .put("trixels", job("rain", CLEAR, "trixel: 6, time: day", MEAN))
            .put("dense masked", job("heat", CLEAR, DAILY, "mean(heat.v)"))
            .put("dense", job("heat", "1", DAILY, "mean(heat.v)"))
            .put("dense std", job("heat", "1", DAILY, "std(heat.v)"))
            .put("finer partner", job("model", "heat.v > 0", DAILY, "mean(model.v - heat.v)"))
            .put("quantile", job("rain", CLEAR, DAILY, "quantile(rain.v, 0.95)"))
            .put("dense quantile", job("heat", CLEAR, DAILY, "quantile(heat.v, 0.5)"))
            .put("far dense quantile", job("heat", CLEAR, DAILY, "quantile(heat.v, 0.5)"))
            .buildOrThrow();

    private final Map<String, Dataset> datasets = new ConcurrentHashMap<>();
    private final Map<String, Map<Tile, List<byte[]>>> pieces = new ConcurrentHashMap<>();

    private record Run(double cellsPerSecond, int passes, long partialBytes) {}

    private static String job(String driver, String where, String group, String... entries) {
        String used = where + String.join("", entries);
        String joins = Stream.of("cloud", "cover", "land", "heat")
                .filter(name -> used.contains(name) && !name.equals(driver))
                .map(name -> name + ": {match: cell" + (name.equals("land") ? "}" : ", within: 30m}"))
                .collect(Collectors.joining(", "));
        String compute = IntStream.range(0, entries.length)
                .mapToObj(i -> "e%d: '%s'".formatted(i, entries[i]))
                .collect(Collectors.joining(", "));
        return """
                from: %s
                time: [2020-01-03, 2020-01-07]
                region: {south: 0, north: 90, west: -90, east: 90}
                where: '%s'
                group: {%s}
                compute: {%s}
                """.formatted(driver, where, group, compute) + (joins.isEmpty() ? "" : "join: {" + joins + "}");
    }

    public static void main(String[] arguments) {
        ScanBenchmark benchmark = new ScanBenchmark();
        Stream.of(
                        new Weather(
                                "rain",
                                100_000,
                                50_000,
                                false,
                                (s, n) ->
                                        s < 0.01 ? Double.NaN : s < 0.88 ? 0 : 0.001 * Math.exp(100 * (s - 0.88) + n)),
                        new Weather("heat", 100_000, 50_000, false, (s, n) -> 240 + 60 * s + n),
                        new Weather("model", 1_000_000, 0, false, (s, n) -> 240 + 60 * s + n),
                        new Weather("cloud", 250_000, 0, false, (s, _) -> Math.floor(s / 0.34)),
                        new Weather("cover", 250_000, 0, false, (s, n) -> s + n / 100),
                        new Weather("land", 50_000, 25_000, true, (s, _) -> Math.floor(2 * s)))
                .parallel()
                .forEach(benchmark::ingest);
        String pattern = arguments.length > 0 ? arguments[0] : ".*";
        Map<String, List<Run>> runs = new LinkedHashMap<>();
        for (int round = 0; round < Integer.getInteger("rounds", ROUNDS); round++) {
            JOBS.forEach((name, text) -> {
                if (name.matches(pattern)) {
                    runs.computeIfAbsent(name, _ -> new ArrayList<>())
                            .add(benchmark.run(text, !name.startsWith("far")));
                }
            });
        }
        runs.forEach(ScanBenchmark::report);
    }

    private static void report(String name, List<Run> runs) {
        double[] speeds = runs.stream()
                .skip(2)
                .mapToDouble(run -> run.cellsPerSecond() / 1e6)
                .sorted()
                .toArray();
        System.out.printf(
                "%-24s %6.4g M cells/s (%.4g-%.4g), %d passes, %,d bytes of partials%n",
                name,
                speeds[speeds.length / 2],
                speeds[0],
                speeds[speeds.length - 1],
                runs.getLast().passes(),
                runs.getLast().partialBytes());
    }

    private void ingest(Weather weather) {
        Map<Tile, List<byte[]>> byTile = new TreeMap<>();
        Consumer<Batch> sink = batch -> batch.pieces()
                .forEach((tile, bytes) ->
                        byTile.computeIfAbsent(tile, _ -> new ArrayList<>()).add(bytes));
        do {
            Cutter cutter = new Cutter(weather.dataset(), TILING, 256 << 20, sink);
            cutter.add(weather);
            cutter.finish();
        } while (weather.moveToNextFile());
        datasets.put(weather.name(), weather.dataset());
        pieces.put(weather.name(), byTile);
    }

    private Run run(String text, boolean mayShareValues) {
        Job job = Job.bind(JobSpec.parse(text), "", name -> Optional.ofNullable(datasets.get(name)));
        long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        long cells = 0;
        long bytes = 0;
        int passes = 0;
        for (Chunk chunk : job.chunks(TILING)) {
            ChunkMerge merge = new ChunkMerge(job, chunk);
            int pass = 0;
            do {
                bytes += pass(job, chunk, merge, mayShareValues);
                passes = Math.max(passes, ++pass);
            } while (merge.nextPass());
            merge.finish();
            cells += merge.cellsScanned();
        }
        return new Run(
                cells * 1e9 / (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start), passes, bytes);
    }

    private long pass(Job job, Chunk chunk, ChunkMerge merge, boolean mayShareValues) {
        ChunkScan scan = new ChunkScan(job, chunk, merge.question(), mayShareValues);
        long bytes = 0;
        for (Tile tile : pieces.get(job.driver().name()).keySet()) {
            if (chunk.mayTouch(tile)) {
                List<Patch> driving = patches(job.driver(), tile).stream()
                        .filter(Patch::isOwned)
                        .toList();
                scan.add(new TileInput(
                        tile,
                        driving,
                        job.joins().stream()
                                .collect(Collectors.toMap(Join::alias, join -> patches(join.dataset(), tile))),
                        Map.of()));
                Partial partial = scan.drain();
                merge.add(partial);
                bytes += partial.bytes().length;
            }
        }
        return bytes;
    }

    private List<Patch> patches(Dataset dataset, Tile tile) {
        Tile home = dataset.schema().isTimeless() ? Tile.timeless(tile.trixel()) : tile;
        return pieces.get(dataset.name()).getOrDefault(home, List.of()).stream()
                .flatMap(bytes -> Piece.open(PieceBytes.of(bytes)).patches(dataset, _ -> true).stream())
                .toList();
    }
}
