package org.trixel.node.rpc;

import static org.assertj.core.api.Assertions.assertThat;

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
    void repairGivesWayToJobsButIsNotStopped() {
        budget.recordForegroundBytes("b", 3600);
        budget.reserve("b", 3600);
        assertThat(budget.reserve("b", 1).toMinutes()).isBetween(115L, 120L);

        budget.recordForegroundBytes("c", 1L << 40);
        budget.reserve("c", 3600);
        assertThat(budget.reserve("c", 1).toMinutes()).isBetween(235L, 240L);
    }
}
