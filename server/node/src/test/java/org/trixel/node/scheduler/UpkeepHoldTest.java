package org.trixel.node.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.trixel.protocol.rpc.LocalHealth;

class UpkeepHoldTest {
    private boolean isNeeded = true;

    @Test
    void onceLiftedItNeverHoldsAgain() {
        UpkeepHold hold = new UpkeepHold(() -> isNeeded, Duration.ofDays(1), new LocalHealth());
        assertThat(hold.holds()).isTrue();
        isNeeded = false;
        assertThat(hold.holds()).isFalse();
        isNeeded = true;
        assertThat(hold.holds()).isFalse();
    }

    @Test
    @Timeout(60)
    void aNodeThatNeverJoinsIsHeldOnlyForAWhile() {
        UpkeepHold hold = new UpkeepHold(() -> true, Duration.ofMillis(50), new LocalHealth());
        hold.awaitLifted();
        assertThat(hold.holds()).isFalse();
    }
}
