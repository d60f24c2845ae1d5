package org.trixel.catalog.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SeatBatchingTest {
    @Test
    void aChangeBeginsOnceAllNewcomersAreReady() {
        SeatBatching batching = new SeatBatching(() -> Duration.ofDays(1));
        assertThat(batching.isDue(false, true)).isFalse();
        assertThat(batching.isDue(true, true)).isFalse();
        assertThat(batching.isDue(true, false)).isTrue();
        assertThat(batching.isDue(false, false)).isFalse();
    }

    @Test
    void aNewcomerThatIsNeverReadyIsLeftBehind() {
        assertThat(new SeatBatching(() -> Duration.ZERO).isDue(true, true)).isTrue();
    }
}
