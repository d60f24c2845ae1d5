package org.trixel.node.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class RepairRateLimiterTest {
    /** A byte a second, so that the time which the test itself takes does not show. */
    private final RepairRateLimiter budget = new RepairRateLimiter(() -> 1);

    @Test
    void repairWaitsForItsOwnBytesOnEachLinkApart() {
        assertThat(budget.reserve("b", 3600)).isZero();
        assertThat(budget.reserve("b", 3600).toMinutes()).isBetween(55L, 60L);
        assertThat(budget.reserve("c", 3600)).isZero();
    }

    @Test
    void aNewRateHoldsForWhatIsReservedAlready() {
        AtomicLong rate = new AtomicLong(1);
        RepairRateLimiter changing = new RepairRateLimiter(rate::get);
        changing.reserve("b", 100 * 3600);
        rate.set(100);
        assertThat(changing.reserve("b", 0).toMinutes()).isBetween(55L, 60L);
        rate.set(50);
        assertThat(changing.reserve("b", 0).toMinutes()).isBetween(110L, 120L);
    }

    @Test
    void repairGivesWayToJobsButIsNotStopped() {
        budget.recordForegroundBytes("b", 3600);
        budget.reserve("b", 3600);
        assertThat(budget.reserve("b", 1).toMinutes()).isBetween(115L, 120L);

        budget.recordForegroundBytes("c", 1L << 40);
        budget.reserve("c", 3600);
        assertThat(budget.reserve("c", 1).toMinutes()).isBetween(235L, 240L);
    }
}
