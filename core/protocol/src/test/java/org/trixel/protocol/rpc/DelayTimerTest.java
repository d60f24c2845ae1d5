package org.trixel.protocol.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class DelayTimerTest {
    private static final Duration DELAY = Duration.ofMillis(50);

    private final DelayTimer timer = new DelayTimer(DELAY);
    private final BlockingQueue<Duration> rung = new LinkedBlockingQueue<>();

    private DelayTimer.Alarm set() {
        Stopwatch waited = new Stopwatch();
        return timer.set(() -> rung.add(waited.elapsed()));
    }

    @Test
    void everyAlarmRingsAndNoneEarlyWhetherOrNotTheThreadHasEnded() {
        for (int round = 0; round < 3; round++) {
            for (int alarm = 0; alarm < 4; alarm++) {
                var _ = set();
                InterruptibleWaits.sleep(DELAY.dividedBy(3));
            }
            for (int alarm = 0; alarm < 4; alarm++) {
                assertThat(InterruptibleWaits.take(rung)).isGreaterThanOrEqualTo(DELAY);
            }
        }
    }

    @Test
    void aClosedAlarmNeverRingsAfterwards() {
        set().close();
        rung.clear();
        var _ = timer.set(() -> rung.add(Duration.ZERO));
        assertThat(InterruptibleWaits.take(rung)).isZero();
    }
}
