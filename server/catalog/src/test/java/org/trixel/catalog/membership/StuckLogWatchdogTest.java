package org.trixel.catalog.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.trixel.catalog.raft.RaftVoter;
import org.trixel.protocol.rpc.LocalHealth;

class StuckLogWatchdogTest {
    private final LocalHealth health = new LocalHealth();

    @Test
    void aStarvedVoterGetsThreeTimesAsLongToTakeEntries() {
        int whileHealthy = checksUntilStuck();
        for (int sample = 0; sample < 100; sample++) {
            health.timerWasLate(Duration.ofSeconds(1));
        }
        assertThat(checksUntilStuck()).isEqualTo(3 * whileHealthy);
    }

    private int checksUntilStuck() {
        StuckLogWatchdog watchdog = new StuckLogWatchdog(() -> 1000, health);
        int checks = 1;
        while (!watchdog.findsStuck(new RaftVoter.Progress(-1, -1), true)) {
            checks++;
        }
        return checks;
    }
}
