package org.trixel.node.maintenance.split;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Map;
import java.util.function.Supplier;
import org.trixel.model.tile.Tile;
import org.trixel.protocol.rpc.Stopwatch;

/**
 * Tracks the scan load of each tile on this node: the processor time of its scans, in seconds, decaying exponentially
 * with a half-life of two minutes. Scans record into it, and {@link TileLoadReporter} reads it. Only the busiest tiles
 * are remembered one by one, and it costs nothing while nothing is scanned. Beside that it tracks <i>work</i>, which is counted
 * from cells, and so is the same however busy the machine is. Thread-safe.
 */
public final class ScanLoadTracker {
    static final Duration HALF_LIFE = Duration.ofMinutes(2);
    static final int MAX_TILES = 4096;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final Supplier<Duration> clock;
    private final DecayingLoads times = new DecayingLoads();
    private final DecayingLoads counted = new DecayingLoads();
    private double totalSeconds;
    private double totalWork;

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

    /** @param isLendable whether any node of the site could have done this work */
    public synchronized void count(Tile tile, double seconds, boolean isLendable) {
        if (seconds <= 0) {
            return;
        }
        totalWork += seconds;
        if (isLendable) {
            counted.add(tile, seconds, clock.get());
        } else {
            counted.addToOthers(seconds, clock.get());
        }
    }

    synchronized void add(Tile tile, double seconds) {
        totalSeconds += seconds;
        times.add(tile, seconds, clock.get());
    }

    synchronized Map<Tile, Double> byTile() {
        return times.byTile(clock.get());
    }

    /** The load of the tiles that are not remembered one by one. */
    synchronized double ofOtherTiles() {
        return times.ofOthers(clock.get());
    }

    /** The processor time of all scans since the node started. It does not decay. */
    synchronized double totalSeconds() {
        return totalSeconds;
    }

    synchronized double totalWork() {
        return totalWork;
    }

    synchronized double work() {
        return counted.total(clock.get());
    }

    /** By leaf, or by slice of a leaf. */
    synchronized Map<Tile, Double> lendableWork() {
        return counted.byTile(clock.get());
    }
}
