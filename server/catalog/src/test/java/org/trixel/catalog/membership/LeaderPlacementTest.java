package org.trixel.catalog.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.trixel.catalog.Samples;
import org.trixel.model.federation.Member;

class LeaderPlacementTest {
    @Test
    void theLeadGoesToTheSiteBetweenTheOthersAndStaysThere() {
        LeaderPlacement placement = placement(40, 80, 120, 5, 5, 5);

        assertThat(placement.betterSiteThan("c")).contains("a");
        assertThat(placement.betterSiteThan("b")).contains("a");
        assertThat(placement.betterSiteThan("a")).isEmpty();
    }

    @Test
    void nothingMovesForASmallGain() {
        assertThat(placement(1, 4, 6, 5, 5, 5).betterSiteThan("c")).isEmpty();
        assertThat(placement(190, 200, 205, 5, 5, 5).betterSiteThan("c")).isEmpty();
    }

    @Test
    void aLostSiteDrawsTheLeadNowhere() {
        assertThat(placement(40, 80, 120, 0, 5, 5).betterSiteThan("c")).isEmpty();
    }

    @Test
    void nothingMovesWhileADistanceIsUnknownOrFewAnswer() {
        Map<Member, Map<String, Long>> unmeasured =
                new HashMap<>(placement(40, 80, 120, 5, 5, 5).roundTrips());
        unmeasured.replaceAll((voter, times) -> voter.site().equals("a") ? times : Map.of());

        assertThat(new LeaderPlacement(unmeasured, 15).betterSiteThan("c")).isEmpty();
        assertThat(placement(40, 80, 120, 2, 2, 2).betterSiteThan("c")).isEmpty();
    }

    /** Round trips in milliseconds, and the voters that answer at each site, of five. */
    private static LeaderPlacement placement(long ab, long ac, long bc, int... answering) {
        Map<String, Map<String, Long>> bySite = Map.of(
                "a", Map.of("b", 1000 * ab, "c", 1000 * ac),
                "b", Map.of("a", 1000 * ab, "c", 1000 * bc),
                "c", Map.of("a", 1000 * ac, "b", 1000 * bc));
        Map<Member, Map<String, Long>> roundTrips = new HashMap<>();
        Samples.federation(answering)
                .members()
                .forEach(voter -> roundTrips.put(voter, bySite.getOrDefault(voter.site(), Map.of())));
        return new LeaderPlacement(roundTrips, 15);
    }
}
