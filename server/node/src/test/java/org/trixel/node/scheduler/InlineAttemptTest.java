package org.trixel.node.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;
import org.trixel.protocol.rpc.InterruptibleWaits;

class InlineAttemptTest {
    @Test
    void workThatProvesLargeIsScheduled() {
        String outcome = InlineAttempt.orElse(
                () -> {
                    MemoryAccount.current().add(MemoryUse.BATCHES, 5 << 20);
                    return "inline";
                },
                () -> "scheduled");
        assertThat(outcome).isEqualTo("scheduled");
    }

    @Test
    void workThatEndsIsNotScheduled() {
        assertThat(InlineAttempt.orElse(() -> "inline", () -> "scheduled")).isEqualTo("inline");
    }

    @Test
    void workThatProvesLongIsAbandonedAndScheduled() {
        Supplier<String> slow = () -> {
            InterruptibleWaits.sleep(Duration.ofMillis(50));
            YieldPoint.offer();
            return "inline";
        };
        assertThat(InlineAttempt.orElse(slow, () -> "scheduled")).isEqualTo("scheduled");
    }
}
