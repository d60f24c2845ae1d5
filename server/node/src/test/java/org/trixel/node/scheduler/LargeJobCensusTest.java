package org.trixel.node.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LargeJobCensusTest {
    private static final long SECOND = 1_000_000_000;

    private final LargeJobCensus census = new LargeJobCensus();

    private static JobShare newJob() {
        return new JobShare("user", Long.MAX_VALUE);
    }

    @Test
    void jobsThatComeByNowAndThenCountUntilTheyStayAway() {
        List<JobShare> jobs =
                Stream.generate(LargeJobCensusTest::newJob).limit(30).toList();
        for (long now = 0; now <= 60 * SECOND; now += 2 * SECOND) {
            for (JobShare job : jobs) {
                census.note(job, now);
            }
        }
        assertThat(census.count(62 * SECOND)).isEqualTo(30);
        assertThat(census.count(66 * SECOND)).isZero();
    }

    @Test
    void jobsThatFollowEachOtherDoNotAddUp() {
        for (long now = 0; now < 20 * SECOND; now += SECOND / 4) {
            JobShare job = newJob();
            census.note(job, now);
            census.note(job, now + SECOND / 5);
            assertThat(census.count(now + SECOND / 5)).isEqualTo(1);
        }
    }
}
