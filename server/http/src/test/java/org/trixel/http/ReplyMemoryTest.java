package org.trixel.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.protocol.rpc.InterruptibleWaits;

class ReplyMemoryTest {
    private static final int REPLY_BYTES = 8 << 20;

    @Test
    @Timeout(60)
    void oneUsersStalledReadersLeaveRoomForAnother() throws InterruptedException {
        ReplyMemory memory = new ReplyMemory(new ParentBudget(1 << 30, () -> 0));
        Semaphore entered = new Semaphore(0);
        Runnable stall = () -> {
            entered.release();
            InterruptibleWaits.sleep(Duration.ofDays(1));
        };
        try (ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int i = 0; i < 100; i++) {
                var _ = readers.submit(() -> memory.with("ada", REPLY_BYTES, stall));
            }
            try {
                entered.acquire(6);
                assertThat(entered.tryAcquire(200, TimeUnit.MILLISECONDS)).isFalse();
                memory.with("ben", REPLY_BYTES, entered::release);
                assertThat(entered.availablePermits()).isOne();
            } finally {
                readers.shutdownNow();
            }
        }
    }
}
