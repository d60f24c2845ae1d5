package org.trixel.node.maintenance.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LogReplayBarrierTest {
    private boolean isReady;
    private long index = 40;

    @Test
    void repairWaitsOnlyForTheFirstReplay() {
        LogReplayBarrier gate = new LogReplayBarrier(() -> isReady, () -> index++, Duration.ofDays(1));
        assertThat(gate.isOpen()).isFalse();
        isReady = true;
        assertThat(gate.isOpen()).isTrue();
        isReady = false;
        assertThat(gate.isOpen()).isTrue();
    }

    @Test
    void withoutACatalogRepairGoesOn() {
        assertThat(new LogReplayBarrier(() -> false, () -> index, Duration.ofDays(1)).isOpen())
                .isTrue();
    }

    @Test
    @Timeout(60)
    void aReplayThatNeverEndsHoldsRepairOnlyForAWhile() {
        LogReplayBarrier gate = new LogReplayBarrier(() -> false, () -> index++, Duration.ofMillis(50));
        gate.awaitOpen();
        assertThat(gate.isOpen()).isTrue();
    }
}
