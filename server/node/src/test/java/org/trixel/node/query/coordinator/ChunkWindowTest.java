package org.trixel.node.query.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;

class ChunkWindowTest {
    @Test
    void theJobsOfABusySiteDivideAboutOneChunkForEachCore() {
        assertThat(ChunkWindow.sizeFor(60, 1, 1)).isEqualTo(Integer.MAX_VALUE);
        for (int jobs = SiteChooser.BUSY; jobs <= 100; jobs++) {
            assertThat(jobs * ChunkWindow.sizeFor(60, jobs, 1)).isBetween(60, Math.max(90, 2 * jobs));
        }
        assertThat(ChunkWindow.sizeFor(1, 10_000, StripePlan.MAX_STRIPES)).isEqualTo(1);
    }

    @Test
    @Timeout(30)
    void aWindowThatWasClosedGrowsByOneForEachChunkThatEnds() {
        AtomicInteger looks = new AtomicInteger();
        ChunkWindow window = new ChunkWindow(() -> looks.getAndIncrement() == 0 ? 0 : Integer.MAX_VALUE);
        Semaphore begun = new Semaphore(0);
        try (TaskGroup dispatcher = new TaskGroup(1)) {
            dispatcher.start(() -> {
                while (true) {
                    window.enter();
                    begun.release();
                }
            });
            for (int more : new int[] {1, 2, 2}) {
                InterruptibleWaits.acquire(begun, more);
                assertThat(InterruptibleWaits.tryAcquire(begun, Duration.ofMillis(100)))
                        .isFalse();
                window.leave();
            }
        }
    }

    @Test
    @Timeout(30)
    void aChunkBeginsWhenAnotherEndsOrTheWindowGrows() {
        AtomicInteger size = new AtomicInteger(2);
        ChunkWindow window = new ChunkWindow(size::get);
        Semaphore begun = new Semaphore(0);
        try (TaskGroup dispatcher = new TaskGroup(1)) {
            dispatcher.start(() -> {
                while (true) {
                    window.enter();
                    begun.release();
                }
            });
            InterruptibleWaits.acquire(begun, 2);
            window.leave();
            InterruptibleWaits.acquire(begun, 1);
            assertThat(InterruptibleWaits.tryAcquire(begun, Duration.ofMillis(100)))
                    .isFalse();
            size.set(5);
            InterruptibleWaits.acquire(begun, 3);
        }
    }
}
