package org.trixel.node.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class CarrierThreadsTest {
    private static final CountDownLatch RELEASED = new CountDownLatch(1);

    private static final class SlowToInitialise {
        static {
            Uninterruptibles.awaitUninterruptibly(RELEASED);
        }

        static void use() {}
    }

    @Test
    void threadsThatKeepEveryCarrierDoNotStopTheOneThatTheyWaitFor() throws InterruptedException {
        VirtualThreadSchedulerMXBean scheduler =
                ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
        List<Thread> pinned = Stream.generate(() -> Thread.startVirtualThread(() -> SlowToInitialise.use()))
                .limit(3L * scheduler.getParallelism())
                .toList();
        try {
            while (scheduler.getMountedVirtualThreadCount() < scheduler.getParallelism()) {
                Thread.sleep(10);
            }
            Thread releaser = Thread.startVirtualThread(RELEASED::countDown);
            assertThat(releaser.join(Duration.ofMillis(300))).as("unaided").isFalse();

            try (CarrierThreads _ = new CarrierThreads(Duration.ofMillis(20))) {
                for (Thread thread : pinned) {
                    assertThat(thread.join(Duration.ofMinutes(1))).isTrue();
                }
            }
        } finally {
            RELEASED.countDown();
        }
    }
}
