package org.trixel.node.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.trixel.protocol.rpc.LocalHealth;

class MaintenanceDelayTest {
    private boolean isNeeded = true;

    @Test
    void onceLiftedItNeverHoldsAgain() {
        MaintenanceDelay hold = new MaintenanceDelay(() -> isNeeded, Duration.ofDays(1), new LocalHealth());
        assertThat(hold.holds()).isTrue();
        isNeeded = false;
        assertThat(hold.holds()).isFalse();
        isNeeded = true;
        assertThat(hold.holds()).isFalse();
    }

    @Test
    @Timeout(60)
    void aNodeThatNeverJoinsIsHeldOnlyForAWhile() {
        MaintenanceDelay hold = new MaintenanceDelay(() -> true, Duration.ofMillis(50), new LocalHealth());
        hold.awaitLifted();
        assertThat(hold.holds()).isFalse();
    }
}
