package org.trixel.node.query.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.trixel.job.join.Match;
import org.trixel.node.query.coordinator.JobLimits;
import org.trixel.node.query.plan.CostEstimate;
import org.trixel.node.query.plan.PartialEstimate;

class MultiSiteScanPolicyTest {
    private static final CostEstimate JOB = estimate(50_000_000, 1_000_000, 0);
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
                        estimate(JOB.cells(), 100_000_000, 0), false, NEAREST, 5, JobLimits.DEFAULT))
                .isFalse();
        assertThat(MultiSiteScanPolicy.pays(estimate(JOB.cells(), 1000, 1000), false, NEAREST, 5, JobLimits.DEFAULT))
                .isFalse();
        assertThat(MultiSiteScanPolicy.pays(JOB, false, NEAREST, 5, new JobLimits(1L << 30, 5_000_000)))
                .isFalse();
    }

    private static CostEstimate estimate(long cells, long resultBytes, long haloBytes) {
        return new CostEstimate(cells, resultBytes, haloBytes, 0, 0, new PartialEstimate(2.0 * resultBytes, 0));
    }
}
