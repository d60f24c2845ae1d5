package org.trixel.bench.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.trixel.compute.ChunkMerge;
import org.trixel.compute.ChunkScan;
import org.trixel.compute.task.Partial;
import org.trixel.compute.task.TileInput;
import org.trixel.job.Job;
import org.trixel.job.JobSpec;
import org.trixel.job.group.Chunk;
import org.trixel.job.join.Join;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.Patch;
import org.trixel.piece.Piece;
import org.trixel.piece.PieceBytes;
import org.trixel.piece.cut.Batch;
import org.trixel.piece.cut.PieceCutter;
import org.trixel.synthetic.ArchiveSpec;
import org.trixel.synthetic.SyntheticArchive;
import org.trixel.synthetic.SyntheticProduct;

/**
 * Times the main job and its variations on one thread, from pieces in memory to finished blocks: opening, checksums,
 * scan, a drain for each tile, merge and finish. The argument, if any, is a pattern that picks jobs by name. All jobs
 * run in turn in one JVM, as on a node, so none gets code compiled for it alone. The properties {@code days}, {@code
 * hoursPerFile}, {@code level}, {@code rounds} and {@code seed} change the set-up.
 */
public final class Turns {
    private static final String DAILY = "degrees: 1, time: day";
    private static final String CLEAR = "cloud.mask == 0";
    private static final String MEAN = "mean(rain.rate)";
    private static final String WARMTH = "mean(dense.air)";
    private static final String WINDOW = "match: window, rows: 1, columns: 1, reduce: ";
    private static final String WIDE = "wide_";
    private static final Halo WIDE_HALO = new Halo(30_000_000, 0);
    private static final String FORMULA =
            "((dense.air - 273.15) * 1.8 + 32) * (0.5 + dense.air * 0.001) - abs(dense.air - 288) * (dense.air + 7) * 0.01";
    private static final int DAYS = Integer.getInteger("days", 4);
    private static final long FILE_MILLIS = Integer.getInteger("hoursPerFile", 24 * DAYS) * Calendar.HOUR_MILLIS;
    private static final Tiling TILING =
            new Tiling(Integer.getInteger("level", Tiling.DEFAULT.level()), Tiling.DEFAULT.bucketMillis());

    private static final Map<String, Task> TASKS = ImmutableMap.<String, Task>builder()
            .put("main", new Task("rain", CLEAR, DAILY, MEAN, "count(rain.rate)"))
            .put("real", new Task("showers", "sky.mask == 0", DAILY, "mean(showers.rate)"))
            .put(
                    "real cloudy",
                    new Task("showers", "sky.mask >= 2 and showers.rate > 0.5", DAILY, "mean(showers.rate)"))
            .put("packed", new Task("packed", CLEAR, DAILY, "mean(packed.air)"))
            .put("partner threshold", new Task("rain", "cloud.mask < 1.5", DAILY, MEAN))
            .put("float partner threshold", new Task("rain", "temperature.air < 275", DAILY, MEAN))
            .put("driver threshold", new Task("rain", CLEAR + " and rain.rate > 0.5", DAILY, MEAN))
            .put("both thresholds", new Task("rain", "cloud.mask <= 1 and rain.rate < 30", DAILY, MEAN))
            .put("arithmetic", new Task("rain", CLEAR, DAILY, "mean(rain.rate / 3600 + 1)"))
            .put("weighted", new Task("rain", CLEAR, DAILY, "mean(rain.rate, cos(radians(lat)))"))
            .put("second join", new Task("rain", CLEAR + " and temperature.air > 273", DAILY, MEAN))
            .put("partner in aggregate", new Task("rain", CLEAR, DAILY, "mean(rain.rate * temperature.air)"))
            .put("partner in sum", new Task("rain", CLEAR, DAILY, "mean(rain.rate + temperature.air)"))
            .put("std, min, max", new Task("rain", CLEAR, DAILY, "std(rain.rate)", "min(rain.rate)", "max(rain.rate)"))
            .put("quarter degree", new Task("rain", CLEAR, "degrees: 0.25, time: day", MEAN))
            .put("hourly", new Task("rain", CLEAR, "degrees: 1, time: hour", MEAN))
            .put("whole", new Task("rain", CLEAR, "time: year", MEAN))
            .put("trixels", new Task("rain", CLEAR, "trixel: 6, time: day", MEAN))
            .put("dense masked", new Task("dense", CLEAR, DAILY, WARMTH))
            .put("dense thresholds", new Task("dense", "cloud.mask <= 1 and dense.air < 300", DAILY, WARMTH))
            .put("dense", new Task("dense", "1", DAILY, WARMTH))
            .put("dense std", new Task("dense", "1", DAILY, "std(dense.air)"))
            .put("dense arithmetic", new Task("dense", CLEAR, DAILY, "mean(dense.air - 273.15)"))
            .put("dense max", new Task("dense", CLEAR, DAILY, "max(dense.air)"))
            .put("dense weighted", new Task("dense", CLEAR, DAILY, "mean(dense.air, cos(radians(lat)))"))
            .put("dense formula", new Task("dense", CLEAR, DAILY, "mean(%s)".formatted(FORMULA)))
            .put("dense hourly", new Task("dense", CLEAR, "degrees: 1, time: hour", WARMTH))
            .put("dense difference", new Task("dense", "1", DAILY, "mean(dense.air - surface.air)"))
            .put("each cell", new Task("rain", CLEAR, "degrees: 0.1", MEAN))
            .put("coarse dense masked", new Task("temperature", CLEAR, DAILY, "mean(temperature.air)"))
            .put("finer partner", new Task("temperature", "rain.rate > 0", DAILY, "mean(rain.rate)"))
            .put("quantile", new Task("rain", CLEAR, DAILY, "quantile(rain.rate, 0.95)"))
            .put("dense quantile", new Task("temperature", CLEAR, DAILY, "quantile(temperature.air, 0.5)"))
            .put("far dense quantile", new Task("temperature", CLEAR, DAILY, "quantile(temperature.air, 0.5)"))
            .put("each cell quantile", new Task("rain", CLEAR, "degrees: 0.1", "quantile(rain.rate, 0.95)"))
            .put("dense median", new Task("dense", CLEAR, DAILY, "quantile(dense.air, 0.5)"))
            .put("window", new Task("rain", "1", DAILY, "mean(near.rate)").near("rain, " + WINDOW + "mean"))
            .put("dense window", new Task("dense", "1", DAILY, "mean(near.air)").near("dense, " + WINDOW + "mean"))
            .put("peaks", new Task("rain", "rain.rate == near.rate", DAILY, MEAN).near("rain, " + WINDOW + "max"))
            .put(
                    "offset",
                    new Task("rain", "1", DAILY, "mean(abs(near.rate - rain.rate))")
                            .near("rain, match: offset, rows: 1, columns: 1"))
            .put(
                    "moving mean",
                    new Task("temperature", "1", DAILY, "mean(near.air)")
                            .near(
                                    "temperature, match: window, rows: 0, columns: 0, within: 12h, reduce: mean, halo: exchange"))
            .put("nearest", new Task("rain", "near.mask == 0", DAILY, MEAN).near("cloud, match: nearest, km: 30"))
            .put(
                    "radius",
                    new Task("rain", "near.mask < 1", DAILY, MEAN).near("cloud, match: radius, km: 30, reduce: mean"))
.put("t air 1h", new Task("temperature", "1", DAILY, "mean(near.air)").near("temperature, match: window, rows: 0, columns: 0, within: 1h, reduce: mean, halo: exchange"))
.put("t rain 3x3 1h", new Task("rain", "1", DAILY, "mean(near.rate)").near("rain, match: window, rows: 1, columns: 1, within: 1h, reduce: mean, halo: exchange"))
.put("t air max 3h", new Task("temperature", "1", DAILY, "mean(near.air)").near("temperature, match: window, rows: 0, columns: 0, within: 3h, reduce: max, halo: exchange"))
.put("t air radius 1h", new Task("temperature", "1", DAILY, "mean(near.air)").near("temperature, match: radius, km: 29, within: 1h, reduce: mean, halo: exchange"))
.put("t rain 1h", new Task("rain", "1", DAILY, "mean(near.rate)").near("rain, match: window, rows: 0, columns: 0, within: 1h, reduce: sum, halo: exchange"))
.put("t rain 3h", new Task("rain", "1", DAILY, "mean(near.rate)").near("rain, match: window, rows: 0, columns: 0, within: 3h, reduce: sum, halo: exchange"))
.put("t air 3h", new Task("temperature", "1", DAILY, "mean(near.air)").near("temperature, match: window, rows: 0, columns: 0, within: 3h, reduce: mean, halo: exchange"))
            .buildOrThrow();

    private final Map<String, Dataset> datasets = new ConcurrentHashMap<>();
    private final Map<String, Map<Tile, List<byte[]>>> pieces = new ConcurrentHashMap<>();

    long nanos; boolean check;
    record Run(double cellsPerSecond, int passes, long partialBytes) {}

    /** @param near the dataset and the keys of a join that needs a halo, or nothing */
    private record Task(String driver, String where, String group, List<String> entries, String near) {
        Task(String driver, String where, String group, String... entries) {
            this(driver, where, group, List.of(entries), "");
        }

        Task near(String join) {
            return new Task(driver, where, group, entries, join);
        }

        boolean uses(String dataset) {
            return (driver + where + entries).contains(dataset);
        }

        String text(TimeRange times, Collection<String> datasets) {
            String joins = datasets.stream()
                    .filter(name -> uses(name) && !name.equals(driver))
                    .map(name -> name + ": {match: cell, within: 30m}")
                    .collect(Collectors.joining(", "));
            joins = near.isEmpty() ? joins : "near: {dataset: " + WIDE + near + "}";
            String compute = IntStream.range(0, entries.size())
                    .mapToObj(i -> "e%d: '%s'".formatted(i, entries.get(i)))
                    .collect(Collectors.joining(", "));
            String time = Calendar.STANDARD.format(times.start()) + ", " + Calendar.STANDARD.format(times.end());
            return "from: %s%ntime: [%s]%nwhere: '%s'%ngroup: {%s}%ncompute: {%s}%n"
                            .formatted(driver, time, where, group, compute)
                    + (joins.isEmpty() ? "" : "join: {" + joins + "}");
        }
    }

    public static void main(String[] arguments) {
        int seed = Integer.getInteger("seed", new Random().nextInt(1_000_000));
        SyntheticArchive archive = new SyntheticArchive(new ArchiveSpec(seed, 0.1, DAYS, 1, 10, 0), "");
        // One whole bucket, if there are as many days.
        long start = Math.ceilDiv(archive.times().start(), TILING.bucketMillis()) * TILING.bucketMillis();
        TimeRange times = new TimeRange(start, start + DAYS * Calendar.DAY_MILLIS);
        Turns benchmark = new Turns();
        String pattern = arguments.length > 0 ? arguments[0] : ".*";
        Map<String, Task> tasks = Maps.filterKeys(TASKS, name -> name.matches(pattern));
        archive.grids().stream()
                .filter(product -> tasks.values().stream().anyMatch(task -> task.uses(product.name())))
                
                .forEach(product -> {
                    benchmark.ingest(product, times);
                    System.out.printf("%-24s %,d bytes stored%n", product.name(), benchmark.storedBytes(product));
                });
        archive.grids().stream()
                .filter(product -> tasks.values().stream().anyMatch(task -> task.near.startsWith(product.name())))
                
                .forEach(product -> benchmark.ingest(
                        product,
                        new Dataset(WIDE + product.name(), product.dataset().schema(), WIDE_HALO, Map.of()),
                        times));
        Map<String, List<Run>> runs = new LinkedHashMap<>();
        int rounds = Integer.getInteger("rounds", 6);
        long until = System.currentTimeMillis() + 1000 * Long.getLong("secs", 0);
 for (int round = 0; round < rounds; round++) { if (round == rounds - 2 && System.currentTimeMillis() < until) round--;
            benchmark.check = round == rounds - 1;
            tasks.forEach((name, task) -> { for (String old : System.getProperty("sides", "true,false").split(",")) { System.setProperty("old", old);
                long a0 = ((com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
                runs.computeIfAbsent(name + "/" + old, _ -> new ArrayList<>()).add(benchmark.run(task.text(times, benchmark.datasets.keySet()), !name.startsWith("far")));
                if (!benchmark.check) alloc.put(name + "/" + old, ((com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes() - a0 >> 20); } });
        }
        tasks.keySet().forEach(name -> { System.out.printf("%-24s", name); for (String old : System.getProperty("sides", "true,false").split(",")) { var r = runs.get(name + "/" + old);
            var late = r.subList(r.size() / 2, r.size()).stream().mapToDouble(Run::cellsPerSecond).sorted().toArray();
            System.out.printf(" | %6.2f %6.2f %04x %5d MB", late[0], late[late.length / 2], (int) r.getLast().partialBytes() & 0xffff, alloc.get(name + "/" + old)); } System.out.println(); });
    }
    static ChunkScan make(Job job, Chunk chunk, byte[] q, boolean share) { try {
        if (Boolean.getBoolean("old")) return new ChunkScan(job, chunk, q, share);
        var c = ChunkScan.class.getDeclaredConstructor(Job.class, org.trixel.compute.scan.ScanState.class, java.util.function.BiFunction.class); c.setAccessible(true);
        java.util.function.BiFunction<Job, org.trixel.compute.scan.ScanState, Object> f = org.trixel.compute.rows.RowScanner::new;
        return c.newInstance(job, new org.trixel.compute.scan.ScanState(job, chunk, q, share), f); } catch (Exception e) { throw new RuntimeException(e); } }
    Map<String, Map<Tile, List<byte[]>>> newPieces = new TreeMap<>();
    static Map<String, Long> alloc = new TreeMap<>();

    void ingest(SyntheticProduct product, TimeRange times) {
        ingest(product, product.dataset(), times);
    }

    private void ingest(SyntheticProduct product, Dataset dataset, TimeRange times) {
        String tag = System.getProperty("tag", "v4");
        ingest(product, dataset, times, tag); newPieces.put(dataset.name(), pieces.get(dataset.name()));
        if (!tag.equals("v4") && System.getProperty("sides", "true").contains("true")) ingest(product, dataset, times, "v4");
    }
    private void ingest(SyntheticProduct product, Dataset dataset, TimeRange times, String tag) {
        Map<Tile, List<byte[]>> byTile = new TreeMap<>();
        java.io.File f = new java.io.File(System.getProperty("data", "data") + "/" + tag + "-" + DAYS + "-" + FILE_MILLIS + "-" + dataset.name());
        datasets.put(dataset.name(), dataset);
        pieces.put(dataset.name(), byTile);
        if (f.exists()) try (var in = new java.io.DataInputStream(new java.io.BufferedInputStream(new java.io.FileInputStream(f)))) {
            for (int n = in.readInt(); n > 0; n--) { Tile t = new Tile(new org.trixel.mesh.Trixel(in.readLong()), new TimeRange(in.readLong(), in.readLong())); byte[] b = in.readNBytes(in.readInt()); byTile.computeIfAbsent(t, _ -> new ArrayList<>()).add(b); }
            return;
        } catch (java.io.IOException e) { throw new RuntimeException(e); }
        Consumer<Batch> sink = batch -> batch.pieces()
                .forEach((tile, bytes) ->
                        (tile.trixel().id() % 7 != 0 ? new TreeMap<Tile, List<byte[]>>() : byTile).computeIfAbsent(tile, _ -> new ArrayList<>()).add(bytes));
        for (long start = times.start(); start < times.end(); start += FILE_MILLIS) {
            PieceCutter cutter = new PieceCutter(dataset, TILING, 512 << 20, sink);
            product.files(new TimeRange(start, start + FILE_MILLIS).intersection(times))
                    .forEach(cutter::add);
            cutter.finish();
        }
        try (var out = new java.io.DataOutputStream(new java.io.BufferedOutputStream(new java.io.FileOutputStream(f)))) {
            var all = byTile.values().stream().flatMap(List::stream).toList(); out.writeInt(all.size());
            for (var e : byTile.entrySet()) for (byte[] b : e.getValue()) { out.writeLong(e.getKey().trixel().id()); out.writeLong(e.getKey().period().start()); out.writeLong(e.getKey().period().end()); out.writeInt(b.length); out.write(b); }
        } catch (java.io.IOException e) { throw new RuntimeException(e); }
    }

    long storedBytes(SyntheticProduct product) {
        return piecesOf(product.name()).values().stream()
                .flatMap(List::stream)
                .mapToLong(piece -> piece.length)
                .sum();
    }

    Run run(String text, boolean mayShareValues) {
        Job job = Job.bind(JobSpec.parse(text), "", name -> Optional.ofNullable(datasets.get(name)));
        long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        long cells = 0; nanos = 0; long hash = 0;
        long bytes = 0;
        int passes = 0;
        for (Chunk chunk : job.chunks(TILING)) {
            ChunkMerge merge = new ChunkMerge(job, chunk);
            int pass = 0;
            do {
                bytes += pass(job, chunk, merge, mayShareValues);
                passes = Math.max(passes, ++pass);
            } while (merge.nextPass());
            if (check) for (var block : merge.finish(job.groupsPerChunk())) hash = hash * 31 + java.util.Arrays.deepHashCode(block.get().values());
            cells += merge.cellsScanned();
        }
        return new Run((double) nanos / cells, passes, hash);
    }

    private long pass(Job job, Chunk chunk, ChunkMerge merge, boolean mayShareValues) {
        ChunkScan scan = make(job, chunk, merge.quantileQuery(), mayShareValues);
        long bytes = 0;
        for (Tile tile : piecesOf(job.driver().name()).keySet()) {
            if (chunk.mayTouch(tile)) {
                long t0 = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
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
                nanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - t0;
                merge.add(partial);
                bytes += partial.bytes().length;
            }
        }
        return bytes;
    }

    private Map<Tile, List<byte[]>> piecesOf(String dataset) {
        return requireNonNull((Boolean.getBoolean("old") ? pieces : newPieces).get(dataset));
    }

    private List<Patch> patches(Dataset dataset, Tile tile) {
        return piecesOf(dataset.name()).getOrDefault(tile, List.of()).stream()
                .flatMap(bytes -> Piece.open(PieceBytes.of(bytes)).patches(dataset, _ -> true).stream())
                .toList();
    }
}
