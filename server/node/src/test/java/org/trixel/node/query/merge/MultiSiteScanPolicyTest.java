package org.trixel.node.query.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.trixel.job.join.Match;
import org.trixel.node.query.coordinator.JobLimits;
import org.trixel.node.query.plan.CostEstimate;

class MultiSiteScanPolicyTest {
    private static final CostEstimate JOB = new CostEstimate(50_000_000, 1_000_000, 0, 0);
    private static final List<Match> NEAREST = List.of(new Match.Nearest(25_000_000));

    @Test
    void onlyAJobThatWouldKeepItsSiteBusyIsSpread() {
        assertThat(MultiSiteScanPolicy.pays(JOB, false, NEAREST, 5, JobLimits.DEFAULT))
                .isTrue();
        assertThat(MultiSiteScanPolicy.pays(JOB, false, NEAREST, 60, JobLimits.DEFAULT))
                .isFalse();
        assertThat(MultiSiteScanPolicy.pays(JOB, true, List.of(new Match.Cell()), 5, JobLimits.DEFAULT))
                .isFalse();
    }

    @Test
    void aJobThatWouldSendMuchStays() {
        assertThat(MultiSiteScanPolicy.pays(
                        new CostEstimate(JOB.cells(), 100_000_000, 0, 0), false, NEAREST, 5, JobLimits.DEFAULT))
                .isFalse();
        assertThat(MultiSiteScanPolicy.pays(
                        new CostEstimate(JOB.cells(), 1000, 1000, 0), false, NEAREST, 5, JobLimits.DEFAULT))
                .isFalse();
        assertThat(MultiSiteScanPolicy.pays(JOB, false, NEAREST, 5, new JobLimits(1L << 30, 5_000_000)))
                .isFalse();
    }
}
