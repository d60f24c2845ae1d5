package org.trixel.node.query.warm;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.node.scheduler.memory.JobMemory;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.protocol.rpc.InterruptibleWaits;

@Timeout(60)
class WarmUpTest {
    @AutoClose
    private final CpuScheduler cpu = new CpuScheduler(1);

    private final BlockingQueue<Duration> notices = new LinkedBlockingQueue<>();
    private final AtomicBoolean isScanning = new AtomicBoolean();
    private final AtomicBoolean hasJoined = new AtomicBoolean(true);
    private final AtomicLong stored = new AtomicLong();

    @Test
    void aNodeWithLittleDataDoesNothing() {
        try (var _ = warmUpWith(10 << 20)) {
            InterruptibleWaits.sleep(Duration.ofMillis(500));
        }
        assertThat(notices).isEmpty();
        assertThat(cpu.steps()).isZero();
    }

    @Test
    void aNodeWithDataAsksToBeAvoidedAndGivesWayToRealScans() throws InterruptedException {
        isScanning.set(true);
        try (var _ = warmUpWith(1 << 30)) {
            assertThat(notices.take()).isPositive();
            InterruptibleWaits.sleep(Duration.ofMillis(500));
            assertThat(cpu.steps()).isZero();

            isScanning.set(false);
            while (cpu.steps() == 0) {
                InterruptibleWaits.sleep(Duration.ofMillis(10));
            }
        }
    }

    @Test
    void aNodeThatIsBeingLoadedDoesNothing() throws InterruptedException {
        isScanning.set(true);
        try (var _ = warmUpWith(1 << 30)) {
            notices.take();
            stored.addAndGet(100 << 20);
            InterruptibleWaits.sleep(Duration.ofMillis(500));
            isScanning.set(false);
            InterruptibleWaits.sleep(Duration.ofSeconds(1));
        }
        assertThat(cpu.steps()).isZero();
    }

    @Test
    void aNodeJoinsTheCatalogBeforeItCallsItsSiteOrComputes() throws InterruptedException {
        hasJoined.set(false);
        try (var _ = warmUpWith(1 << 30)) {
            InterruptibleWaits.sleep(Duration.ofMillis(500));
            assertThat(notices).isEmpty();
            assertThat(cpu.steps()).isZero();

            hasJoined.set(true);
            assertThat(notices.take()).isPositive();
        }
    }

    @Test
    void theFirstRoundsDoNotWaitForALull() {
        isScanning.set(true);
        try (var _ = warmUpWith(1 << 30, 1)) {
            while (cpu.steps() == 0) {
                InterruptibleWaits.sleep(Duration.ofMillis(10));
            }
            assertThat(notices.peek()).isPositive();
        }
    }

    private WarmUp warmUpWith(long bytesStored) {
        return warmUpWith(bytesStored, 0);
    }

    private WarmUp warmUpWith(long bytesStored, int firstRounds) {
        stored.set(bytesStored);
        JobMemory memory = JobMemory.within(new ParentBudget(1 << 30, () -> 0));
        return new WarmUp(cpu, memory.scans(), stored::get, isScanning::get, hasJoined::get, notices::add, firstRounds);
    }
}
