package org.trixel.node.query.warm;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.model.work.YieldPoint;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.PeriodicTask;
import org.trixel.node.scheduler.memory.MemoryBudget;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.Stopwatch;

/**
 * Runs the {@link SampleJobs} until the JIT has compiled the scanners, which are dozens of times slower before that. It
 * gives way to every real scan. A node that starts with data meanwhile asks its site's mergers to prefer its twins. A node
 * with little data has only short scans, and does none of this. See {@code journal/decisions/scanner-warm-up.md}.
 */
public final class WarmUp implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

    /** The property is for tests, and for measuring what the warm-up gains. */
    private static final long MIN_BYTES_STORED = Long.getLong("trixel.warmUpBytes", 256 << 20);

    /** No budget covers the samples, which must be a small part of the heap. */
    private static final long MIN_HEAP_BYTES = 480 << 20;

    private static final Duration POLL = Duration.ofSeconds(2);
    private static final Duration PAUSE_FOR_SCANS = Duration.ofMillis(200);

    /** A node that is being loaded waits for a lull, but no longer than this. */
    private static final Duration MAX_WAIT_FOR_LULL = Duration.ofMinutes(2);

    /** Rounds are slow until the compiler has caught up, so this suits any number of cores. */
    private static final int ROUNDS = 120;

    /** A busy node is warmed by its real scans by then. */
    private static final Duration MAX_TIME = Duration.ofSeconds(90);

    private static final Duration BETWEEN_NOTICES = Duration.ofSeconds(5);

    private final CpuScheduler cpu;
    private final MemoryBudget memory;
    private final LongSupplier bytesStored;
    private final BooleanSupplier isScanning;
    private final Consumer<Duration> avoidThisNode;
    private final Thread thread;

    /** @param avoidThisNode tells the site's mergers for how long, and replaces what it told them before */
    public WarmUp(
            CpuScheduler cpu,
            MemoryBudget memory,
            LongSupplier bytesStored,
            BooleanSupplier isScanning,
            Consumer<Duration> avoidThisNode) {
        this.cpu = cpu;
        this.memory = memory;
        this.bytesStored = bytesStored;
        this.isScanning = isScanning;
        this.avoidThisNode = avoidThisNode;
        thread = Thread.ofPlatform().name("warm-up").daemon().start(this::runQuietly);
    }

    private void runQuietly() {
        try {
            if (Runtime.getRuntime().maxMemory() >= MIN_HEAP_BYTES) {
                run();
            }
        } catch (RuntimeException e) {
            if (!Thread.currentThread().isInterrupted()) {
                LOG.warn("The warm-up failed, so the first jobs will be slower", e);
            }
        }
    }

    private void run() {
        if (bytesStored.getAsLong() < MIN_BYTES_STORED) {
            awaitDataAndLull();
            rehearse();
            return;
        }
        // Each notice lapses by itself, in case the last one is lost.
        try (var _ = new PeriodicTask(
                "warm-up-notices", BETWEEN_NOTICES, () -> avoidThisNode.accept(BETWEEN_NOTICES.multipliedBy(3)))) {
            rehearse();
        }
        avoidThisNode.accept(Duration.ZERO);
    }

    private void awaitDataAndLull() {
        while (bytesStored.getAsLong() < MIN_BYTES_STORED) {
            InterruptibleWaits.sleep(POLL);
        }
        IdleTimeout wait = new IdleTimeout(MAX_WAIT_FOR_LULL);
        for (long steps = -1; steps != cpu.steps() && !wait.isOver(); InterruptibleWaits.sleep(POLL)) {
            steps = cpu.steps();
        }
    }

    private void rehearse() {
        Stopwatch taken = new Stopwatch();
        IdleTimeout deadline = new IdleTimeout(MAX_TIME);
        SampleJobs jobs = new SampleJobs(step -> {
            while (isScanning.getAsBoolean() && !deadline.isOver()) {
                InterruptibleWaits.sleep(PAUSE_FOR_SCANS);
            }
            if (!deadline.isOver()) {
                runAsAScan(step);
            }
        });
        for (int round = 0; round < ROUNDS && !deadline.isOver(); round++) {
            jobs.runAll();
        }
        LOG.info("The scanners are warm, after {} s.", taken.elapsed().toSeconds());
    }

    /** With an account and yield points, since compiled code is discarded when it meets a case that it has not seen. */
    private void runAsAScan(Runnable step) {
        memory.withAccount(
                cpu.maintenance(),
                0,
                account -> cpu.compute(
                        cpu.maintenance(),
                        () -> account.call(() -> YieldPoint.alsoDuring(
                                () -> {
                                    step.run();
                                    return true;
                                },
                                () -> {}))));
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
