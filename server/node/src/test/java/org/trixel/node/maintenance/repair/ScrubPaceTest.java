package org.trixel.node.maintenance.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ScrubPaceTest {
    @Test
    void aPassTakesUnderThirtyDaysWhateverTheSizesOfTheDiskAndItsPieces() {
        for (long stored = 1L << 30; stored <= 1L << 50; stored *= 4) {
            for (long piece = 256; piece <= 16 << 20; piece *= 16) {
                assertThat(ScrubPace.timeFor(1, piece, stored).multipliedBy(stored / piece))
                        .isLessThanOrEqualTo(Duration.ofDays(20));
            }
        }
    }

    @Test
    void aSmallDiskIsReadSlowly() {
        assertThat(ScrubPace.timeFor(4, 4 << 20, 1L << 30)).isBetween(Duration.ofMillis(1000), Duration.ofMillis(1010));
        assertThat(ScrubPace.timeFor(4, 4 << 20, 9L << 30)).isBetween(Duration.ofMillis(8000), Duration.ofMillis(8080));
    }
}
