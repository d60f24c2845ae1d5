package org.trixel.bench.skew;

import com.google.common.base.Stopwatch;
import com.google.common.math.Quantiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.trixel.bench.check.AnswerChecker;
import org.trixel.bench.load.ArchiveLoader;
import org.trixel.bench.setup.ClientPool;
import org.trixel.bench.setup.DriverPart;
import org.trixel.client.TileMapClient;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.CompactionSettings;
import org.trixel.protocol.v1.MapReply;
import org.trixel.protocol.v1.NodeLoadReport;
import org.trixel.protocol.v1.SplitSettingsProto;
import org.trixel.protocol.v1.TileSelectionProto;
import org.trixel.synthetic.SkewedArchive;
import org.trixel.synthetic.SyntheticProduct;

/**
 * Measures what the automatic splitting of hot tiles gains. It loads a {@link SkewedArchive} with splitting off and
 * measures, turns splitting on while jobs run, and measures again once the tile map has settled.
 */
public final class SkewBenchmark {
    private static final int SITES = 3;
    private static final int MAX_TILES = 10_000;
    private static final Duration INTERVAL = Duration.ofSeconds(2);
    /** The map has settled when it has not changed for this long, with jobs running. */
    private static final Duration SETTLED = INTERVAL.multipliedBy(8);

    /** Loans begin when splits have ended, and go by the work that was counted since. */
    private static final int LENDING_ROUNDS = 3;

    private static final Duration MAX_SPLIT_WAIT = Duration.ofMinutes(15);

    /** The default floors are for archives some hundred times as dense as this one at a scale of 1. */
    private static final long FLOOR_BYTES = 1_000_000;

    private static final long FLOOR_LOAD_MILLIS = 1000;

    /** On more nodes the floors fall with a node's share, or they would come to most of it. */
    private static final double MAX_NODES_AT_FULL_FLOORS = 180;

    private final SkewedArchive archive;
    private final double scale;
    private final int repeats;
    private final ClientPool clients;
    private final Consumer<String> stages;
    private final TileMapClient tiles;
    private final List<SkewJob> jobs;
    private final SkewJobRunner runner = new SkewJobRunner();

    /** @param stages is told what is being done */
    public SkewBenchmark(int seed, double scale, int repeats, ClientPool clients, Consumer<String> stages) {
        this.archive = new SkewedArchive(seed, scale);
        this.scale = scale;
        this.repeats = repeats;
        this.clients = clients;
        this.stages = stages;
        tiles = clients.of(0).tiles();
        jobs = SkewJob.all(archive);
    }

    /**
     * Leaves the federation's settings as it found them.
     *
     * @param splits if not, hot tiles are only lent
     */
    public SkewReport run(Path evidence, boolean splits) throws IOException {
        checkUnused();
        SplitSettingsProto settings = map(1).getSplitting();
        CompactionSettings compaction = clients.of(0)
                .compaction(CompactionSettings.getDefaultInstance())
                .getSettings();
        try {
            // It would change bytes and times too, at a moment of its own.
            clients.of(0)
                    .compaction(
                            CompactionSettings.newBuilder().setEnabled(false).build());
            tiles.setSplitting(SplitSettingsProto.newBuilder().setOn(false).build());
            load();
            round();
            SkewReport.State off = measure("off");
            SkewReport.Change change = letSplit(splits);
            stages.accept("Lending");
            IntStream.range(0, LENDING_ROUNDS).forEach(_ -> round());
            SkewReport.State on = measure("on");
            stages.accept("Checking");
            return new SkewReport(
                    map(1).getNodesCount(),
                    off,
                    change,
                    on,
                    runner.answers(),
                    new AnswerChecker(evidence).check(runner.latestAnswers(), jobs.size()));
        } finally {
            tiles.setSplitting(settings);
            clients.of(0).compaction(compaction);
        }
    }

    private void checkUnused() {
        if (clients.of(0).datasets().stream()
                .anyMatch(info -> !info.dataset().name().matches("(bench|skew)\\d+_.*"))) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "This benchmark lowers the floors of splitting, which could split your datasets' tiles for good. Use a federation without them.");
        }
        if (map(1).getNodesList().stream().anyMatch(node -> node.getReport().getBytes() > 0)) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "The federation already has data on this seed's days. Give another --seed.");
        }
    }

    private void load() {
        ArchiveLoader loader = new ArchiveLoader(DriverPart.WHOLE);
        for (SyntheticProduct product : archive.products()) {
            stages.accept("Loading " + product.name());
            loader.load(product, clients.of(archive.products().indexOf(product)));
        }
    }

    private SkewReport.Change letSplit(boolean splits) {
        stages.accept("Splitting, while jobs run");
        long splitsBefore = map(1).getSplits();
        int runsBefore = runner.runs();
        double floors = scale * Math.min(1, MAX_NODES_AT_FULL_FLOORS / map(1).getNodesCount());
        tiles.setSplitting(SplitSettingsProto.newBuilder()
                .setOn(true)
                .setFloorBytes(splits ? Math.round(floors * FLOOR_BYTES) : Long.MAX_VALUE)
                .setFloorLoadMillis(Math.round(floors * FLOOR_LOAD_MILLIS))
                .setIntervalMillis(INTERVAL.toMillis())
                .build());
        try (TaskGroup taskGroup = new TaskGroup(1)) {
            AtomicBoolean isOver = new AtomicBoolean();
            taskGroup.start(() -> {
                while (!isOver.get()) {
                    round();
                }
            });
            Duration lastChange = awaitSettled();
            isOver.set(true);
            taskGroup.awaitAll();
            return new SkewReport.Change(
                    map(1).getSplits() - splitsBefore, lastChange.toMillis() / 1e3, runner.runs() - runsBefore);
        }
    }

    /** Returns how long after the call the map changed last. */
    private Duration awaitSettled() {
        Stopwatch watch = Stopwatch.createStarted();
        IdleTimeout quiet = new IdleTimeout(SETTLED);
        for (MapReply last = map(1); last.getPendingSplits() > 0 || !quiet.isOver(); ) {
            InterruptibleWaits.sleep(INTERVAL);
            MapReply now = map(1);
            if (now.getIndex() != last.getIndex()) {
                quiet.progressed();
            } else if (quiet.waited().compareTo(MAX_SPLIT_WAIT) > 0) {
                throw new TrixelException(
                        ErrorCode.DATA_UNAVAILABLE, "Splits stay pending. See `trixel status` and `trixel map`.");
            }
            last = now;
        }
        return watch.elapsed().minus(quiet.waited());
    }

    private SkewReport.State measure(String state) {
        stages.accept("Measuring with splitting " + state);
        round();
        long bytesBefore = runner.answers().cellBytesWithinSites();
        Map<String, NodeLoadReport> before = reports();
        round();
        Map<String, NodeLoadReport> after = reports();
        long cellBytes = runner.answers().cellBytesWithinSites() - bytesBefore;
        Collection<Double> busy = growth(before, after, NodeLoadReport::getScanSeconds);
        Collection<Double> counted = growth(before, after, NodeLoadReport::getTotalWork);
        List<SkewReport.Timing> timings = jobs.stream().map(this::time).toList();
        MapReply map = map(MAX_TILES);
        List<Long> leaves = map.getLeavesList().stream()
                .map(leaf -> leaf.getReport().getBytes())
                .toList();
        List<Long> nodes = map.getNodesList().stream()
                .map(node -> node.getReport().getBytes())
                .toList();
        return new SkewReport.State(
                leaves.size(),
                Collections.max(leaves),
                (long) median(leaves),
                nodes.stream().mapToLong(Long::longValue).sum(),
                Collections.max(nodes) / median(nodes),
                Collections.max(busy) / median(busy),
                Collections.max(counted) / median(counted),
                cellBytes,
                timings);
    }

    /** Every site runs every job. */
    private void round() {
        TaskGroup.forEach(
                IntStream.range(0, SITES).boxed().toList(),
                site -> jobs.forEach(job -> runner.run(job, clients.of(site))));
    }

    private SkewReport.Timing time(SkewJob job) {
        List<Double> seconds = new ArrayList<>();
        List<Double> scans = new ArrayList<>();
        List<Double> busiest = new ArrayList<>();
        for (int run = 0; run < repeats; run++) {
            Collection<Double> nodes = scanSecondsDuring(() -> {
                Stopwatch watch = Stopwatch.createStarted();
                runner.run(job, clients.of(0));
                seconds.add(watch.elapsed().toNanos() / 1e9);
            });
            scans.add(nodes.stream().mapToDouble(Double::doubleValue).sum());
            busiest.add(Collections.max(nodes));
        }
        return new SkewReport.Timing(job.name(), runner.cellsOf(job), median(seconds), median(scans), median(busiest));
    }

    private Collection<Double> scanSecondsDuring(Runnable work) {
        Map<String, NodeLoadReport> before = reports();
        work.run();
        return growth(before, reports(), NodeLoadReport::getScanSeconds);
    }

    private static Collection<Double> growth(
            Map<String, NodeLoadReport> before,
            Map<String, NodeLoadReport> after,
            ToDoubleFunction<NodeLoadReport> figure) {
        return after.entrySet().stream()
                .map(node -> figure.applyAsDouble(node.getValue())
                        - figure.applyAsDouble(before.getOrDefault(node.getKey(), NodeLoadReport.getDefaultInstance())))
                .toList();
    }

    private Map<String, NodeLoadReport> reports() {
        return map(1).getNodesList().stream()
                .collect(Collectors.toMap(MapReply.Node::getName, MapReply.Node::getReport));
    }

    private MapReply map(int limit) {
        return tiles.map(
                TileSelectionProto.newBuilder()
                        .setTimes(ModelWire.encode(archive.times()))
                        .build(),
                limit);
    }

    private static double median(Collection<? extends Number> values) {
        return Quantiles.median().compute(values);
    }
}
