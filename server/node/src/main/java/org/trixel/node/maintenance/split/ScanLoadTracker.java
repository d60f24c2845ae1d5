package org.trixel.node.maintenance.split;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.trixel.model.tile.Tile;
import org.trixel.protocol.rpc.Stopwatch;

/**
 * Tracks the scan load of each tile on this node: the processor time of its scans, in seconds, decaying exponentially
 * with a half-life of two minutes. Scans record into it, and {@link TileLoadReporter} reads it. Only the busiest tiles
 * are remembered one by one, and it costs nothing while nothing is scanned. Thread-safe.
 */
public final class ScanLoadTracker {
    static final Duration HALF_LIFE = Duration.ofMinutes(2);
    static final int MAX_TILES = 4096;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** A load in seconds, as it stood at some time. */
    private record DecayingLoad(double seconds, Duration since) {
        static final DecayingLoad NONE = new DecayingLoad(0, Duration.ZERO);

        double at(Duration now) {
            return seconds * Math.pow(0.5, (double) now.minus(since).toMillis() / HALF_LIFE.toMillis());
        }

        DecayingLoad plus(DecayingLoad later) {
            return new DecayingLoad(at(later.since) + later.seconds, later.since);
        }
    }

    private final Supplier<Duration> clock;
    private final Map<Tile, DecayingLoad> tiles = new HashMap<>();
    private DecayingLoad forgotten = DecayingLoad.NONE;
    private double totalSeconds;

    public ScanLoadTracker() {
        this(new Stopwatch()::elapsed);
    }

    ScanLoadTracker(Supplier<Duration> clock) {
        this.clock = clock;
    }

    /**
     * Runs a scan on this thread, and adds its processor time to the tile's load. Time in which other programs have the
     * processor does not count.
     */
    public void measure(Tile tile, Runnable scan) {
        long start = THREADS.getCurrentThreadCpuTime();
        scan.run();
        add(tile, (THREADS.getCurrentThreadCpuTime() - start) / 1e9);
    }

    synchronized void add(Tile tile, double seconds) {
        Duration now = clock.get();
        totalSeconds += seconds;
        tiles.merge(tile, new DecayingLoad(seconds, now), DecayingLoad::plus);
        if (tiles.size() > MAX_TILES) {
            forgetIdlerHalf(now);
        }
    }

    synchronized Map<Tile, Double> byTile() {
        Duration now = clock.get();
        Map<Tile, Double> loads = new HashMap<>();
        tiles.forEach((tile, load) -> loads.put(tile, load.at(now)));
        return loads;
    }

    /** The load of the tiles that are not remembered one by one. */
    synchronized double ofOtherTiles() {
        return forgotten.at(clock.get());
    }

    /** The processor time of all scans since the node started. It does not decay. */
    synchronized double totalSeconds() {
        return totalSeconds;
    }

    private void forgetIdlerHalf(Duration now) {
        byTile().entrySet().stream()
                .sorted(Comparator.comparingDouble(Map.Entry::getValue))
                .limit(MAX_TILES / 2)
                .forEach(cold -> {
                    forgotten = forgotten.plus(new DecayingLoad(cold.getValue(), now));
                    tiles.remove(cold.getKey());
                });
    }
}
