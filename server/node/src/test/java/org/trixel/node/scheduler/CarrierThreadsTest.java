package org.trixel.node.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.Function;
import java.util.stream.Stream;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class CarrierThreadsTest {
    private static final CountDownLatch RELEASED = new CountDownLatch(1);
    private static final CountDownLatch ALSO_RELEASED = new CountDownLatch(1);

    private static final class SlowToInitialise {
        static {
            Uninterruptibles.awaitUninterruptibly(RELEASED);
        }

        static void use() {}
    }

    private static final class AlsoSlowToInitialise {
        static {
            Uninterruptibles.awaitUninterruptibly(ALSO_RELEASED);
        }

        static void use() {}
    }

    @Test
    void threadsThatKeepEveryCarrierDoNotStopTheOneThatTheyWaitFor() throws InterruptedException {
        checkThatAllEnd(Thread::startVirtualThread, () -> SlowToInitialise.use(), RELEASED, Duration.ofMillis(20));
    }

    /** Rounds are long here, so that hundreds of them would not fit in the minute. */
    @Test
    void aFewRoundsAreEnoughWhenThreadsWaitInEveryQueue() throws InterruptedException {
        checkThatAllEnd(
                CarrierThreadsTest::startFromANewThread,
                () -> AlsoSlowToInitialise.use(),
                ALSO_RELEASED,
                Duration.ofMillis(500));
    }

    private static Thread startFromANewThread(Runnable task) {
        Thread virtual = Thread.ofVirtual().unstarted(task);
        Uninterruptibles.joinUninterruptibly(Thread.ofPlatform().start(virtual::start));
        return virtual;
    }

    private static void checkThatAllEnd(
            Function<Runnable, Thread> starter, Runnable pinning, CountDownLatch released, Duration round)
            throws InterruptedException {
        VirtualThreadSchedulerMXBean scheduler =
                ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
        int usual = scheduler.getParallelism();
        List<Thread> pinned =
                Stream.generate(() -> starter.apply(pinning)).limit(3L * usual).toList();
        try {
            while (scheduler.getMountedVirtualThreadCount() < scheduler.getParallelism()) {
                Thread.sleep(10);
            }
            Thread releaser = starter.apply(released::countDown);
            assertThat(releaser.join(Duration.ofMillis(300))).as("unaided").isFalse();

            try (CarrierThreads _ = new CarrierThreads(round)) {
                for (Thread thread : pinned) {
                    assertThat(thread.join(Duration.ofMinutes(1))).isTrue();
                }
            }
        } finally {
            released.countDown();
        }
        // The next case must not find the added carriers still at work.
        while (scheduler.getParallelism() > usual || scheduler.getMountedVirtualThreadCount() >= usual) {
            Thread.sleep(10);
        }
    }
}
