package org.trixel.node.maintenance.split;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trixel.catalog.placement.SplitSettings;

/** It is in this module for the benchmark's archive, and in this package for the splitter's decisions. */
class SkewAtScaleTest {
    private static final long GB = 1_000_000_000;
    /** Gives each node about 12 GB of the skewed days. */
    private static final int SCALE_A_NODE = 24;

    @ParameterizedTest(name = "{0} nodes a site, with {1} GB of other years each")
    @CsvSource({"60, 0", "60, 2000", "333, 0"})
    void theFullestAndTheBusiestNodeEndNearTheMedian(int nodesASite, long otherGigabytes) {
        SkewModel.Outcome outcome = new SkewModel(nodesASite, SCALE_A_NODE * nodesASite, 7, otherGigabytes * GB)
                .settle(SplitSettings.DEFAULT);

        assertThat(outcome.fullest()).isLessThan(1.5);
        assertThat(outcome.busiest()).isLessThan(1.5);
        assertThat(outcome.rounds()).isLessThan(16);
        assertThat(outcome.leaves()).isLessThan(64 * nodesASite);
    }

    @ParameterizedTest(name = "{0} nodes a site")
    @CsvSource({"60, 6", "333, 33"})
    void lendingAloneEvensOutASiteAndThenMovesLittle(int nodesASite, double scale) {
        List<SkewModel.Lending> runs = new SkewModel(nodesASite, scale, 7, 0).lend(7, Duration.ofSeconds(1));

        assertThat(runs.getFirst().busiest()).isGreaterThan(8);
        assertThat(runs.getLast().busiest()).isLessThan(1.5);
        assertThat(runs.getLast().fetched()).isLessThan(0.05);
        assertThat(runs.getLast().slices()).isLessThan(8 * nodesASite);
    }

    @Test
    void lendingEvensOutAJobThatIsFarDearerThanItsBytes() {
        SkewModel model = new SkewModel(60, 60, 7, 0).withMeasuredCosts();
        model.settle(new SplitSettings(true, 60_000_000, Duration.ofDays(1), Duration.ofSeconds(30)));

        List<SkewModel.Lending> runs = model.lend(5, Duration.ofSeconds(1));

        assertThat(runs.getFirst().busiest()).isGreaterThan(2);
        assertThat(runs.getLast().busiest()).isLessThan(1.5);
        assertThat(runs.getLast().lent()).isLessThan(0.25);
    }
}
