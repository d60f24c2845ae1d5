package org.trixel.node.maintenance.gc;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class HandoffScheduleTest {
    @Test
    void theEndOfADrainEndsALongPause() throws InterruptedException {
        AtomicBoolean isDrained = new AtomicBoolean();
        Semaphore looked = new Semaphore(0);
        HandoffSchedule pace = new HandoffSchedule(
                () -> {
                    boolean answer = isDrained.get();
                    looked.release();
                    return answer;
                },
                Duration.ofDays(1));
        Thread pausing = Thread.startVirtualThread(pace::pause);
        looked.acquire();

        isDrained.set(true);
        pace.noteCatalogChange();

        pausing.join();
    }
}
