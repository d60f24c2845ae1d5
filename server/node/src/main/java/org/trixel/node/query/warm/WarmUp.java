package org.trixel.node.query.warm;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.model.work.YieldPoint;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.memory.MemoryBudget;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.Stopwatch;

/**
 * Runs the {@link SampleJobs} until the JIT has compiled the scanners, which are dozens of times slower before that. It
 * gives way to joining the catalog, and to a load. A node that starts with data asks its site's mergers to prefer its twins
 * during the first rounds, which bring most of the gain. All other rounds give way to every real scan. A node with little
 * data has only short scans, and does none of this. See {@code journal/decisions/scanner-warm-up.md}.
 */
public final class WarmUp implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

    /** The property is for tests, and for measuring what the warm-up gains. */
    private static final long MIN_BYTES_STORED = Long.getLong("trixel.warmUpBytes", 256 << 20);

    /** No budget covers the samples, which must be a small part of the heap. */
    private static final long MIN_HEAP_BYTES = 480 << 20;

    private static final Duration PAUSE = Duration.ofMillis(200);

    /** A load has gaps, and on one core the warm-up and its compiling would starve it. */
    private static final Duration LULL = Duration.ofSeconds(10);

    /** A node that stores more in that time is being loaded or refilled. Hourly ingests bring far less. */
    private static final long MAX_BYTES_IN_A_LULL = 4 << 20;

    /** Rounds are slow until the compiler has caught up, so this suits any number of cores. */
    private static final int ROUNDS = 120;

    /** After these, a round takes about twice as long as the last. The property is for tests. */
    private static final int FIRST_ROUNDS = Integer.getInteger("trixel.firstWarmUpRounds", 12);

    /** A node that has been too busy to finish has been warmed by its real scans. */
    private static final Duration MAX_AVOIDED = Duration.ofSeconds(90);

    private final CpuScheduler cpu;
    private final MemoryBudget memory;
    private final LongSupplier bytesStored;
    private final BooleanSupplier isScanning;
    private final BooleanSupplier hasJoined;
    private final Consumer<Duration> avoidThisNode;
    private final int firstRounds;
    private final Thread thread;
    private final IdleTimeout beforeLull = new IdleTimeout(LULL);
    private long bytesSeen;
    private boolean wasLoaded;
    private boolean isAvoided;

    /** @param avoidThisNode has the site told for how long, in place of what it was told before */
    public WarmUp(
            CpuScheduler cpu,
            MemoryBudget memory,
            LongSupplier bytesStored,
            BooleanSupplier isScanning,
            BooleanSupplier hasJoined,
            Consumer<Duration> avoidThisNode) {
        this(cpu, memory, bytesStored, isScanning, hasJoined, avoidThisNode, FIRST_ROUNDS);
    }

    WarmUp(
            CpuScheduler cpu,
            MemoryBudget memory,
            LongSupplier bytesStored,
            BooleanSupplier isScanning,
            BooleanSupplier hasJoined,
            Consumer<Duration> avoidThisNode,
            int firstRounds) {
        this.firstRounds = firstRounds;
        this.cpu = cpu;
        this.memory = memory;
        this.bytesStored = bytesStored;
        this.isScanning = isScanning;
        this.hasJoined = hasJoined;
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
        bytesSeen = bytesStored.getAsLong();
        while (!hasJoined.getAsBoolean()) {
            InterruptibleWaits.sleep(PAUSE);
        }
        if (bytesSeen < MIN_BYTES_STORED) {
            while (isBeingLoaded() || bytesSeen < MIN_BYTES_STORED) {
                InterruptibleWaits.sleep(LULL.dividedBy(5));
            }
        } else {
            avoidThisNode.accept(MAX_AVOIDED);
            isAvoided = firstRounds > 0;
        }
        rehearse();
    }

    private boolean isBeingLoaded() {
        long bytes = bytesStored.getAsLong();
        boolean hasGrown = bytes - bytesSeen > MAX_BYTES_IN_A_LULL;
        if (hasGrown || beforeLull.isOver()) {
            wasLoaded = hasGrown;
            bytesSeen = bytes;
            beforeLull.progressed();
        }
        return wasLoaded;
    }

    private void rehearse() {
        Stopwatch taken = new Stopwatch();
        SampleJobs jobs = new SampleJobs(step -> {
            while (isBeingLoaded() || (!isAvoided && isScanning.getAsBoolean())) {
                InterruptibleWaits.sleep(PAUSE);
            }
            runAsAScan(step);
        });
        for (int round = 0; round < firstRounds; round++) {
            jobs.runAll();
        }
        isAvoided = false;
        // Even if it was not avoided, since this opens the connections that its first large job needs.
        avoidThisNode.accept(Duration.ZERO);
        LOG.info("The scanners are fit for work, after {} s.", taken.elapsed().toSeconds());
        for (int round = firstRounds; round < ROUNDS; round++) {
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
