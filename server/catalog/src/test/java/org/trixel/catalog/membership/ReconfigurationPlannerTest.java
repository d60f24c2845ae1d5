package org.trixel.catalog.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.trixel.catalog.Samples;
import org.trixel.catalog.placement.SeatPlan;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.MemberSettings;

class ReconfigurationPlannerTest {
    private static final MemberSettings DRAINING = new MemberSettings(1, true);

    @Test
    void aDrainingVoterKeepsItsSeatUntilAReplacementIsReady() {
        ReconfigurationPlanner reconfigurationPlanner =
                new ReconfigurationPlanner(draining("a2"), new SeatPlan(Map.of("a", 3)), seats("a1 a2 a3"), Set.of());
        assertThat(reconfigurationPlanner.vacancies()).isEqualTo(Map.of("a", 1));
        assertThat(reconfigurationPlanner.step(List.of(), seat("a1"))).isEqualTo(seats("a1 a2 a3"));
        assertThat(reconfigurationPlanner.step(seats("a4"), seat("a1"))).isEqualTo(seats("a1 a3 a4"));
    }

    @Test
    void aLoneVoterFirstGetsCompanyAndThenPassesTheLead() {
        SeatPlan plan = new SeatPlan(Map.of("a", 1));
        ReconfigurationPlanner alone = new ReconfigurationPlanner(draining("a1"), plan, seats("a1"), Set.of());
        assertThat(alone.successorOf(seat("a1"))).isEmpty();
        assertThat(alone.step(seats("a2"), seat("a1"))).isEqualTo(seats("a1 a2"));

        ReconfigurationPlanner together = new ReconfigurationPlanner(draining("a1"), plan, seats("a1 a2"), Set.of());
        assertThat(together.successorOf(seat("a1"))).contains(seat("a2"));
        assertThat(together.step(List.of(), seat("a2"))).isEqualTo(seats("a2"));
    }

    @Test
    void seatsAreAddedAllAtOnce() {
        ReconfigurationPlanner planner = new ReconfigurationPlanner(
                Samples.federation(2, 2, 1), new SeatPlan(Map.of("a", 2, "b", 2, "c", 1)), seats("a1 b1 c1"), Set.of());
        assertThat(planner.step(seats("a2"), seat("a1"))).isEqualTo(seats("a1 b1 c1"));
        assertThat(planner.step(seats("a2 b2"), seat("a1"))).isEqualTo(seats("a1 b1 c1 a2 b2"));
    }

    @Test
    void aSeatIsNotGivenUpForAnotherSitesNewcomer() {
        Federation federation = Samples.federation(2, 2, 1);
        federation = federation.with(federation.member("a1"), DRAINING).with(federation.member("b1"), DRAINING);
        ReconfigurationPlanner planner = new ReconfigurationPlanner(
                federation, new SeatPlan(Map.of("a", 1, "b", 1, "c", 1)), seats("a1 b1 c1"), Set.of());
        assertThat(planner.step(seats("a2"), seat("c1"))).isEqualTo(seats("b1 c1 a2"));
        assertThat(planner.step(seats("b2"), seat("c1"))).isEqualTo(seats("a1 c1 b2"));
    }

    @Test
    void noSeatIsGivenUpIfThatWouldCostTheMajority() {
        Set<VoterSeat> silent = Set.copyOf(seats("a2 a3"));
        List<VoterSeat> seats = seats("a1 a2 a3 a4 a5");
        assertThat(new ReconfigurationPlanner(draining("a5"), new SeatPlan(Map.of("a", 4)), seats, silent)
                        .step(List.of(), seat("a1")))
                .isEqualTo(seats);
    }

    private static Federation draining(String name) {
        Federation federation = Samples.federation(6);
        return federation.with(federation.member(name), DRAINING);
    }

    private static List<VoterSeat> seats(String names) {
        return Stream.of(names.split(" ")).map(ReconfigurationPlannerTest::seat).toList();
    }

    private static VoterSeat seat(String name) {
        return new VoterSeat(name, "disk");
    }
}
