package org.trixel.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Entry;

/** While any seat is said to lag, no node calls the federation fully replicated. */
class LaggingSeatsTest {
    @TempDir
    Path folder;

    @Test
    void aSeatStopsLaggingWithTheEntryThatReplacesIt() {
        try (TestLog log = new TestLog(folder)) {
            setSeats(log, "a1_disk", "a2_disk", "a3_disk");
            reportLag(log, "a1_disk", "a2_disk");

            setSeats(log, "a4_disk", "a2_disk", "a3_disk");

            assertThat(log.replica.head().getLaggingList()).containsExactly("a2_disk");
        }
    }

    @Test
    void aReportThatComesAfterTheReplacementCountsOnlyForPresentSeats() {
        try (TestLog log = new TestLog(folder)) {
            setSeats(log, "a4_disk", "a2_disk", "a3_disk");

            reportLag(log, "a1_disk", "a2_disk");

            assertThat(log.replica.head().getLaggingList()).containsExactly("a2_disk");
        }
    }

    private static void setSeats(TestLog log, String... seats) {
        log.replica.apply(Entry.newBuilder()
                .setTerm(log.term)
                .setIndex(log.replica.index() + 1)
                .addAllSeats(List.of(seats))
                .build());
    }

    private static void reportLag(TestLog log, String... seats) {
        log.append(Command.newBuilder()
                .setLagging(Command.LaggingSeats.newBuilder().addAllSeats(List.of(seats))));
    }
}
