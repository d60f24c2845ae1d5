package org.trixel.node.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.v1.Progress;

class ProgressSignsTest {
    @Test
    void aNodeWithManyCallsSendsFewerSignsButOneInThreeSeconds() {
        assertThat(ProgressSigns.intervalAmong(0)).hasSeconds(1);
        assertThat(ProgressSigns.intervalAmong(99)).hasSeconds(1);
        assertThat(ProgressSigns.intervalAmong(100)).hasSeconds(2);
        assertThat(ProgressSigns.intervalAmong(800)).hasSeconds(3);
    }

    @Test
    @Timeout(60)
    void workThatAdvancedBeforeTheFirstSignWasDueSendsIt() {
        AtomicLong steps = new AtomicLong();
        BlockingQueue<Progress> sent = new LinkedBlockingQueue<>();
        try (var _ = new ProgressSigns(ProgressSigns.newTimer(), steps::get, sent::add)) {
            steps.incrementAndGet();
            assertThat(InterruptibleWaits.take(sent)).isEqualTo(Progress.getDefaultInstance());
        }
    }

    @Test
    @Timeout(60)
    void workIsStoppedWhereverItWaitsOnceItsCheckFails() {
        TrixelException cancelled = new TrixelException(ErrorCode.JOB_CANCELLED, "Cancelled.");
        try (ProgressSigns signs = new ProgressSigns(ProgressSigns.newTimer(), () -> 0, _ -> {})) {
            assertThatThrownBy(() -> signs.runUnless(
                            () -> {
                                throw cancelled;
                            },
                            () -> InterruptibleWaits.sleep(Duration.ofDays(1))))
                    .isSameAs(cancelled);
        }
        assertThat(Thread.interrupted()).isFalse();
    }
}
