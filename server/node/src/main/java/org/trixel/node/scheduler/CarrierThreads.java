package org.trixel.node.scheduler;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.protocol.rpc.InterruptibleWaits;

/**
 * A watchdog against the starvation of virtual threads. A virtual thread that waits while a class is loaded or
 * initialised pins its carrier thread, and a burst of calls down a new path can pin them all. If they wait for another
 * virtual thread, that one never runs again, and the node is mute for good. So a probe thread is started at intervals,
 * and if it does not run, carriers are added until no thread waits for one. See {@code journal/bugs/slow-carriers.md}.
 */
public final class CarrierThreads implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CarrierThreads.class);
    private static final String PARALLELISM = "jdk.virtualThreadScheduler.parallelism";

    /** A virtual thread keeps its carrier during a disk read or sync. With one core, that must not hold up pings. */
    private static final int MIN_CARRIERS = 16;

    private static final int MAX_CARRIERS = 4096;
    private static final int TRIES_A_ROUND = 64;
    private static final int TASKS_TO_FILL_A_QUEUE = 1024;

    private final VirtualThreadSchedulerMXBean scheduler =
            ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    private final Duration round;
    private final PeriodicTask periodicTask;

    /** Has an effect only before the first virtual thread starts. */
    public static void reserve() {
        int count = Math.max(MIN_CARRIERS, Runtime.getRuntime().availableProcessors());
        System.getProperties().putIfAbsent(PARALLELISM, String.valueOf(count));
    }

    /** @param round how long a new virtual thread may take to run */
    public CarrierThreads(Duration round) {
        this.round = round;
        this.periodicTask = new PeriodicTask("carriers", Duration.ZERO, this::check);
    }

    private void check() {
        Thread probe = Thread.startVirtualThread(() -> {});
        if (hasRunInARound(probe)) {
            return;
        }
        // Once more, since the whole process may have been frozen.
        if (!hasRunInARound(probe)) {
            addUntilNoneWaits();
        }
    }

    private void addUntilNoneWaits() {
        int usual = scheduler.getParallelism();
        try {
            boolean hasRun = false;
            do {
                if (!hasRun) {
                    scheduler.setParallelism(Math.min(MAX_CARRIERS, 2 * scheduler.getParallelism()));
                }
                Thread probe = Thread.startVirtualThread(() -> {});
                startCarriers();
                hasRun = hasRunInARound(probe);
                // The probe may have overtaken the thread that the others wait for.
            } while (!hasRun || (areAnyQueued() && scheduler.getMountedVirtualThreadCount() >= usual));
            // Only now, since the log's own lock may have been among those held.
            LOG.warn("All {} carrier threads were held up, until there were {}.", usual, scheduler.getParallelism());
        } finally {
            scheduler.setParallelism(usual);
        }
    }

    /**
     * The JDK starts a carrier only for work that finds its queue empty, or fills it, and it picks the queue by the thread
     * that brings the work. So each try is a new thread's.
     */
    private void startCarriers() {
        for (int i = 0; i < TRIES_A_ROUND && areAnyQueued() && hasRoomForACarrier(); i++) {
            Uninterruptibles.joinUninterruptibly(Thread.ofPlatform().start(this::queueWorkUntilACarrierStarts));
        }
    }

    private void queueWorkUntilACarrierStarts() {
        int mounted = scheduler.getMountedVirtualThreadCount();
        for (int i = 0; i < TASKS_TO_FILL_A_QUEUE && scheduler.getMountedVirtualThreadCount() == mounted; i++) {
            Thread.startVirtualThread(() -> {});
        }
    }

    private boolean areAnyQueued() {
        return scheduler.getQueuedVirtualThreadCount() > 0;
    }

    private boolean hasRoomForACarrier() {
        return scheduler.getMountedVirtualThreadCount() < scheduler.getParallelism();
    }

    private boolean hasRunInARound(Thread probe) {
        InterruptibleWaits.sleep(round);
        return !probe.isAlive();
    }

    @Override
    public void close() {
        periodicTask.close();
    }
}
