package org.trixel.catalog.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.trixel.catalog.v1.Head;

class LaggingVoterMonitorTest {
    private final LaggingVoterMonitor laggingVoterMonitor = new LaggingVoterMonitor();

    /** A thousand entries between two checks, and the far seat always two seconds behind. */
    @Test
    void aFarSeatInABusyFederationIsNeverNamed() {
        for (long index = 5000; index < 100_000; index += 1000) {
            assertThat(laggingVoterMonitor.check(head(1, index).build(), Map.of("near", index, "far", index - 4000)))
                    .isEmpty();
        }
    }

    @Test
    void aSeatThatLacksOneEntryIsNamedAfterItsGrace() {
        Map<String, Long> acknowledged = Map.of("near", 8L, "far", 7L);
        for (int check = 1; check < 10; check++) {
            assertThat(laggingVoterMonitor.check(head(1, 8).build(), acknowledged))
                    .isEmpty();
        }
        assertThat(laggingVoterMonitor.check(head(1, 8).build(), acknowledged)).contains(List.of("far"));
    }

    @Test
    void aNewLeaderNeitherNamesNorClearsSeatsThatItHasNotHeardFrom() {
        for (int check = 0; check < 10; check++) {
            laggingVoterMonitor.check(head(1, 8).build(), Map.of("near", 8L, "far", 8L));
        }
        Head later = head(3, 20).addLagging("far").build();
        assertThat(laggingVoterMonitor.check(later, Map.of())).isEmpty();
        assertThat(laggingVoterMonitor.check(later, Map.of("far", 20L))).contains(List.of());
    }

    private static Head.Builder head(long term, long index) {
        return Head.newBuilder().setTerm(term).setIndex(index).addSeats("near").addSeats("far");
    }
}
