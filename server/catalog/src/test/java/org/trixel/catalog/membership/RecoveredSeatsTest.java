package org.trixel.catalog.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.trixel.catalog.Samples;
import org.trixel.catalog.placement.InitialVoters;
import org.trixel.catalog.placement.SeatPlan;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;

class RecoveredSeatsTest {
    /** So an ingest whose pieces outlive a site and two more nodes has a commit that does too. */
    @Test
    void whoeverSurvivesIsAMajorityAndAWriteNeedsEightOfThemOrAll() {
        Federation federation = Samples.federation(5, 5, 5);
        for (int up = 1; up < 1 << 15; up++) {
            List<Member> survivors = BitSet.valueOf(new long[] {up}).stream()
                    .mapToObj(federation.members()::get)
                    .toList();
            List<VoterSeat> seats = choose(federation, survivors);

            assertThat(seats.stream().filter(seat -> !RecoveredSeats.isVacant(seat)))
                    .hasSameSizeAs(survivors);
            assertThat(seats.size() / 2 + 1).isEqualTo(Math.min(8, survivors.size()));
        }
    }

    @Test
    void sparesAndOtherSitesStandInButNoSiteGetsMoreThanFiveSeats() {
        Federation federation = Samples.federation(5, 5, 7, 9);
        List<Member> survivors = federation.members().subList(10, 26);

        assertThat(choose(federation, survivors))
                .hasSize(15)
                .filteredOn(seat -> !RecoveredSeats.isVacant(seat))
                .extracting(VoterSeat::node)
                .containsExactly("c1", "c2", "c3", "c4", "c5", "d1", "d2", "d3", "d4", "d5");
    }

    private static List<VoterSeat> choose(Federation federation, List<Member> survivors) {
        return RecoveredSeats.choose(
                federation,
                SeatPlan.of(InitialVoters.of(federation)),
                Maps.toMap(survivors, member -> new VoterSeat(member.name(), "new")));
    }
}
