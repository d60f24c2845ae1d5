package org.trixel.node.query.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.trixel.node.query.plan.CostEstimate;
import org.trixel.node.query.plan.PartialEstimate;

class ResultPathTest {
    private static final long CELLS_A_DAY = 155_520_000;
    private static final long RESULT_BYTES_A_DAY = 180 * 360 * 16;

    @Test
    void tenYearsOfTheMainJobUseEveryMeans() {
        ResultPath path = ResultPath.gainsFor(job(3653 * CELLS_A_DAY, 3653 * RESULT_BYTES_A_DAY), 60);

        assertThat(path.packs() && path.hasStripes()).isTrue();
        assertThat(path.remoteShare()).isGreaterThan(1.0 / 3);
    }

    @Test
    void aLargerSiteLeavesLessToTheLinks() {
        assertThat(ResultPath.gainsFor(job(3653 * CELLS_A_DAY, 3653 * RESULT_BYTES_A_DAY), 333)
                        .remoteShare())
                .isBetween(0.15, 0.25);
    }

    @Test
    void oneDayUsesNone() {
        assertThat(ResultPath.gainsFor(job(CELLS_A_DAY, RESULT_BYTES_A_DAY), 60))
                .isEqualTo(new ResultPath(/* packs= */ false, /* hasStripes= */ false, 0));
    }

    @Test
    void aResultThatIsMostlyEmptyIsOnlyPacked() {
        assertThat(ResultPath.gainsFor(job(100_000, 3653 * RESULT_BYTES_A_DAY), 60))
                .isEqualTo(new ResultPath(/* packs= */ true, /* hasStripes= */ false, 0));
    }

    private static CostEstimate job(long cells, long resultBytes) {
        return new CostEstimate(cells, resultBytes, 0, 0, 0, new PartialEstimate(2.0 * resultBytes, 0));
    }
}
