package org.trixel.node.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.node.scheduler.Threads.LARGE;
import static org.trixel.node.scheduler.Threads.SMALL;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.trixel.model.work.YieldPoint;

/** One core, and a clock that only the scans move: a millisecond a patch. So every order here is exact. */
@Timeout(120)
class TurnsTest {
    private final AtomicLong nanos = new AtomicLong();
    private final CpuScheduler cpu = new CpuScheduler(1, nanos::get);
    private final Threads threads = new Threads();
    private final List<String> patches = Collections.synchronizedList(new ArrayList<>());
    private final CountDownLatch go = new CountDownLatch(1);

    @AfterEach
    void stop() {
        threads.close();
        cpu.close();
    }

    private void scan(String name, int count) {
        for (int patch = 0; patch < count; patch++) {
            YieldPoint.offer();
            nanos.addAndGet(1_000_000);
            patches.add(name);
        }
    }

    /** Takes the core, and starts its work at {@link #go}. */
    private Thread holdCore(JobShare share, Runnable work) {
        AtomicBoolean holds = new AtomicBoolean();
        return threads.start(
                () -> cpu.run(share, () -> {
                    holds.set(true);
                    Threads.await(go);
                    work.run();
                }),
                holds::get);
    }

    private Thread queue(JobShare share, Runnable work) {
        int before = cpu.slicesWaiting();
        return threads.start(() -> cpu.run(share, work), () -> cpu.slicesWaiting() > before);
    }

    private void queueScans(String user, int jobs, long cells, int count) {
        for (int job = 0; job < jobs; job++) {
            queue(new JobShare(user, cells), () -> scan(user, count));
        }
    }

    private void runAll() {
        go.countDown();
        threads.awaitAll();
    }

    private int amongFirst(int count, String name) {
        return Collections.frequency(patches.subList(0, count), name);
    }

    @Test
    void aSmallJobOvertakesInTheMiddleOfATile() {
        holdCore(new JobShare("ann", LARGE), () -> scan("large", 1000));
        queueScans("large", 20, LARGE, 100);
        queueScans("small", 1, SMALL, 50);
        runAll();
        assertThat(amongFirst(52, "small")).isEqualTo(50);
        assertThat(patches).hasSize(3050);
    }

    @Test
    void aShortSmallJobOvertakesALongOne() {
        JobShare underWay = new JobShare("ann", SMALL);
        cpu.run(underWay, () -> scan("long", 100));
        patches.clear();
        holdCore(underWay, () -> scan("long", 1000));
        queueScans("short", 1, SMALL, 10);
        runAll();
        assertThat(amongFirst(12, "short")).isEqualTo(10);
    }

    @Test
    void twoLongSmallJobsDoNotChangePlacesAtEveryChance() {
        holdCore(new JobShare("ann", SMALL), () -> scan("ann", 1000));
        queueScans("bob", 1, SMALL, 1000);
        runAll();
        assertThat(amongFirst(1000, "bob")).isBetween(450, 550);
        assertThat(IntStream.range(1, 2000).filter(at -> !patches.get(at).equals(patches.get(at - 1))))
                .hasSizeLessThan(100);
    }

    @Test
    void aUserWithTenJobsGetsNoMoreThanAUserWithOne() {
        holdCore(cpu.maintenance(), () -> {});
        queueScans("ann", 10, LARGE, 1000);
        queueScans("bob", 1, LARGE, 4000);
        runAll();
        assertThat(amongFirst(4000, "bob")).isBetween(1900, 2100);
    }

    @Test
    void aFloodOfSmallJobsStarvesNeitherLargeOnesNorMaintenance() {
        holdCore(cpu.maintenance(), () -> scan("maintenance", 1000));
        queueScans("large", 1, LARGE, 1000);
        for (int user = 0; user < 40; user++) {
            queueScans("user" + user, 1, SMALL, 100);
        }
        runAll();
        assertThat(amongFirst(4000, "large")).isBetween(300, 500);
        assertThat(amongFirst(4000, "maintenance")).isBetween(150, 250);
    }

    @Test
    void ingestsGoAheadOfLargeJobsButAFloodOfThemStarvesNothing() {
        holdCore(cpu.maintenance(), () -> scan("maintenance", 3000));
        queueScans("large", 1, LARGE, 3000);
        queueScans("small", 1, SMALL, 4000);
        for (int parcel = 0; parcel < 40; parcel++) {
            queue(cpu.ingests(), () -> scan("ingest", 100));
        }
        runAll();
        assertThat(amongFirst(5600, "ingest")).isBetween(1400, 1800);
        assertThat(amongFirst(5600, "small")).isGreaterThan(3200);
        assertThat(amongFirst(5600, "large")).isGreaterThan(300);
        assertThat(amongFirst(5600, "maintenance")).isGreaterThan(150);
    }

    @Test
    void aCancelledSliceLeavesTheQueueAndNeverRuns() {
        holdCore(new JobShare("ann", LARGE), () -> {});
        Threads.cancel(queue(new JobShare("bob", LARGE), () -> scan("bob", 1)));
        assertThat(cpu.slicesWaiting()).isZero();
        runAll();
        assertThat(patches).isEmpty();
    }

    @Test
    void aCancelledScanGivesUpItsCore() {
        Thread endless = holdCore(new JobShare("ann", LARGE), () -> {
            while (true) {
                YieldPoint.offer();
            }
        });
        queueScans("bob", 1, LARGE, 3);
        go.countDown();
        Threads.cancel(endless);
        threads.awaitAll();
        assertThat(patches).hasSize(3);
    }

    @Test
    void aScanThatIsCancelledInAPauseEndsWithoutItsTurnAndFreesNoCore() {
        CountDownLatch ended = new CountDownLatch(1);
        Thread large = holdCore(new JobShare("ann", LARGE), () -> {
            try {
                scan("large", 1000);
            } finally {
                ended.countDown();
            }
        });
        CountDownLatch overtook = new CountDownLatch(1);
        queue(new JobShare("bob", SMALL), () -> {
            overtook.countDown();
            Threads.untilCancelled();
        });
        go.countDown();
        Threads.await(overtook);
        Threads.cancel(large);
        Threads.await(ended);
        queueScans("eve", 1, LARGE, 1);
        assertThat(patches).containsExactly("large", "large");
    }

    @Test
    void aScanThatPausesWithALockDoesNotHangTheNode() {
        ReentrantLock shared = new ReentrantLock();
        holdCore(new JobShare("ann", LARGE), () -> {
            shared.lock();
            try {
                scan("large", 5);
            } finally {
                shared.unlock();
            }
        });
        queue(new JobShare("bob", SMALL), () -> {
            nanos.addAndGet(60_000_000_000L);
            shared.lock();
            try {
                scan("small", 1);
            } finally {
                shared.unlock();
            }
        });
        runAll();
        assertThat(patches).hasSize(6);
    }

    /** This is what keeps scans from crowding out the catalog's threads, and those that answer pings. */
    @Test
    @SuppressWarnings("ThreadPriorityCheck") // The yield only gives an overlap more chance to show.
    void howeverManyScansHaveBegunNoMoreRunThanThereAreCores() {
        AtomicInteger running = new AtomicInteger();
        AtomicInteger most = new AtomicInteger();
        AtomicInteger onOwnThreads = new AtomicInteger();
        try (CpuScheduler three = new CpuScheduler(3, nanos::get)) {
            for (int job = 0; job < 60; job++) {
                JobShare share = new JobShare("user" + job % 7, job % 2 == 0 ? SMALL : LARGE);
                Runnable scan = () -> {
                    Threads.await(go);
                    for (int patch = 0; patch < 20; patch++) {
                        scan("any", 1);
                        most.accumulateAndGet(running.incrementAndGet(), Math::max);
                        Thread.yield();
                        running.decrementAndGet();
                    }
                    onOwnThreads.addAndGet(Thread.currentThread().isVirtual() ? 0 : 1);
                };
                threads.start(() -> three.run(share, scan), () -> true);
            }
            Threads.until(() -> three.slicesWaiting() == 57);
            runAll();
        }
        assertThat(most).hasValueLessThanOrEqualTo(3);
        assertThat(onOwnThreads).hasValue(60);
    }
}
