package org.trixel.catalog.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.trixel.catalog.Samples;
import org.trixel.catalog.placement.Seat;
import org.trixel.catalog.placement.SeatPlan;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Standing;

class ReseatingTest {
    private static final Standing DRAINING = new Standing(1, true);

    @Test
    void aDrainingVoterKeepsItsSeatUntilAnHeirIsReady() {
        Reseating reseating = new Reseating(draining("a2"), new SeatPlan(Map.of("a", 3)), seats("a1 a2 a3"), Map.of());
        assertThat(reseating.vacancies()).isEqualTo(Map.of("a", 1));
        assertThat(reseating.step(List.of(), seat("a1"))).isEqualTo(seats("a1 a2 a3"));
        assertThat(reseating.step(seats("a4"), seat("a1"))).isEqualTo(seats("a1 a3 a4"));
    }

    @Test
    void aLoneVoterFirstGetsCompanyAndThenPassesTheLead() {
        SeatPlan plan = new SeatPlan(Map.of("a", 1));
        Reseating alone = new Reseating(draining("a1"), plan, seats("a1"), Map.of());
        assertThat(alone.successorOf(seat("a1"))).isEmpty();
        assertThat(alone.step(seats("a2"), seat("a1"))).isEqualTo(seats("a1 a2"));

        Reseating together = new Reseating(draining("a1"), plan, seats("a1 a2"), Map.of());
        assertThat(together.successorOf(seat("a1"))).contains(seat("a2"));
        assertThat(together.step(List.of(), seat("a2"))).isEqualTo(seats("a2"));
    }

    @Test
    void newSeatsAreAlwaysFewerThanThoseThatStay() {
        Reseating reseating =
                new Reseating(Samples.federation(6), new SeatPlan(Map.of("a", 5)), seats("a1 a2 a3"), Map.of());
        assertThat(reseating.step(seats("a4 a5"), seat("a1"))).isEqualTo(seats("a1 a2 a3 a4"));
    }

    @Test
    void noSeatIsGivenUpIfThatWouldCostTheMajority() {
        Map<Seat, Duration> silences = Map.of(seat("a2"), Duration.ofMinutes(1), seat("a3"), Duration.ofMinutes(1));
        List<Seat> seats = seats("a1 a2 a3 a4 a5");
        assertThat(new Reseating(draining("a5"), new SeatPlan(Map.of("a", 4)), seats, silences)
                        .step(List.of(), seat("a1")))
                .isEqualTo(seats);
    }

    private static Federation draining(String name) {
        Federation federation = Samples.federation(6);
        return federation.with(federation.member(name), DRAINING);
    }

    private static List<Seat> seats(String names) {
        return Stream.of(names.split(" ")).map(ReseatingTest::seat).toList();
    }

    private static Seat seat(String name) {
        return new Seat(name, "disk");
    }
}
