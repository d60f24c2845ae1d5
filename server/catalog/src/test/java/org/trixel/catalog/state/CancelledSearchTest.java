package org.trixel.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.Samples;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.TimeRange;

class CancelledSearchTest {
    /** A merge that searched for each of its tiles went on for minutes after its client had left. */
    @Test
    void aSearchForBatchesEndsWithItsCallAndLeavesNothingInTheCache(@TempDir Path folder) {
        try (TestLog log = new TestLog(folder)) {
            long version = log.commit(Samples.steps(log.view, 0));
            TimeRange times = new TimeRange(0, Samples.HOUR);
            Thread.currentThread().interrupt();
            try {
                assertThatThrownBy(() -> log.view.batches(Samples.RAIN.id(), times, version))
                        .isInstanceOf(TrixelException.class);
            } finally {
                Thread.interrupted();
            }
            assertThat(log.view.batches(Samples.RAIN.id(), times, version)).hasSize(1);
        }
    }
}
