package org.trixel.node.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class VerdictBackoffTest {
    private Duration now = Duration.ZERO;
    private final VerdictBackoff backoff = new VerdictBackoff(() -> now);

    @Test
    void aSaturatedSiteGivesAVerdictAMinuteAndIsQuickAgainAfterwards() {
        int verdicts = 0;
        for (; now.toMinutes() < 10; now = now.plusMillis(100)) {
            if (!backoff.isResting()) {
                backoff.heardVerdict();
                verdicts++;
            }
        }
        assertThat(verdicts).isEqualTo(15);

        now = now.plusMinutes(2);
        backoff.heardVerdict();
        assertThat(backoff.isResting()).isTrue();
        now = now.plusSeconds(1);
        assertThat(backoff.isResting()).isFalse();
    }
}
