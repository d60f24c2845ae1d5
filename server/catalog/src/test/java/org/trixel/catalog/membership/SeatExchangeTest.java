package org.trixel.catalog.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.trixel.catalog.Samples;
import org.trixel.catalog.placement.InitialVoters;
import org.trixel.catalog.placement.Racks;
import org.trixel.catalog.placement.SeatPlan;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.testing.RandomSearch;

class SeatExchangeTest {
    @Test
    void seatsEndUpAsEvenAsAtAFoundingAndStayAtTheirSites() {
        Random random = RandomSearch.random();
        for (int round = 0; round < RandomSearch.tries(200); round++) {
            Federation plain = Samples.federation(random.ints(3, 1, 14).toArray());
            Federation named = plain.withRacks(plain.members().stream()
                    .collect(Collectors.toMap(
                            Member::name, _ -> List.of("x", "X", "y", "z", "").get(random.nextInt(5)))));
            List<Member> voters = new ArrayList<>(InitialVoters.of(plain));
            Member leader = voters.get(random.nextInt(voters.size()));
            assertThat(SeatExchange.find(new Racks(plain), voters, leader, plain.members()))
                    .isEmpty();

            Racks racks = new Racks(named);
            int steps = 0;
            for (Optional<SeatExchange> next;
                    (next = SeatExchange.find(racks, voters, leader, named.members())).isPresent(); ) {
                assertThat(++steps).isLessThan(InitialVoters.MAX_SEATS);
                voters.set(voters.indexOf(next.get().voter()), next.get().spare());
            }
            assertThat(voters).contains(leader).doesNotHaveDuplicates();
            assertThat(SeatPlan.of(voters)).isEqualTo(SeatPlan.of(InitialVoters.of(plain)));
            assertThat(seatsByRack(racks, voters)).isEqualTo(seatsByRack(racks, InitialVoters.of(named)));
        }
    }

    private static List<String> seatsByRack(Racks racks, List<Member> voters) {
        return racks.group(voters).stream()
                .map(rack -> rack.getFirst().site() + rack.size())
                .sorted()
                .toList();
    }
}
