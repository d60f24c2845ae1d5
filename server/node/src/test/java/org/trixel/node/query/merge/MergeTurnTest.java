package org.trixel.node.query.merge;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofDays;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.node.query.merge.MergeTurn.FIRST;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class MergeTurnTest {
    @Test
    void aMergeThatAdvancesIsStoppedOnlyIfItsEndIsFar() {
        assertThat(FIRST.isOver(ofMinutes(5), ofSeconds(10), 0.9, false)).isFalse();
        assertThat(FIRST.isOver(ofSeconds(5), ZERO, 0.001, false)).isTrue();
    }

    @Test
    void aLongMergeThatStallsIsNotAwaitedForAsLongAgain() {
        assertThat(FIRST.isOver(ofDays(1), ofSeconds(40), 0.9999, false)).isTrue();
        assertThat(FIRST.isOver(ofDays(1), ofSeconds(10), 0.9999, true)).isTrue();
    }

    @Test
    void aMergeThatIsAlwaysInTheWayEndsAfterLessThanThreeTimesItsWork() {
        for (long needed = 10; needed < 500_000; needed *= 3) {
            MergeTurn turn = FIRST;
            long total = 0;
            for (long second = 0; second < needed; second++, total++) {
                Duration worked = ofSeconds(second);
                if (turn.isOver(worked, ZERO, (double) second / needed, false)) {
                    turn = turn.next(worked, false);
                    second = 0;
                }
            }
            assertThat(total).isLessThan(3 * needed);
        }
    }
}
