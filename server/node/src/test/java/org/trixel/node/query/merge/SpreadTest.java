package org.trixel.node.query.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.trixel.job.join.Match;
import org.trixel.node.query.coordinator.Limits;
import org.trixel.node.query.plan.Estimate;

class SpreadTest {
    private static final Estimate JOB = new Estimate(50_000_000, 1_000_000, 0);
    private static final List<Match> NEAREST = List.of(new Match.Nearest(25_000_000));

    @Test
    void onlyAJobThatWouldKeepItsSiteBusyIsSpread() {
        assertThat(Spread.pays(JOB, false, NEAREST, 5, Limits.DEFAULT)).isTrue();
        assertThat(Spread.pays(JOB, false, NEAREST, 60, Limits.DEFAULT)).isFalse();
        assertThat(Spread.pays(JOB, true, List.of(new Match.Cell()), 5, Limits.DEFAULT))
                .isFalse();
    }

    @Test
    void aJobThatWouldSendMuchStays() {
        assertThat(Spread.pays(new Estimate(JOB.cells(), 100_000_000, 0), false, NEAREST, 5, Limits.DEFAULT))
                .isFalse();
        assertThat(Spread.pays(new Estimate(JOB.cells(), 1000, 1000), false, NEAREST, 5, Limits.DEFAULT))
                .isFalse();
        assertThat(Spread.pays(JOB, false, NEAREST, 5, new Limits(1L << 30, 5_000_000)))
                .isFalse();
    }
}
