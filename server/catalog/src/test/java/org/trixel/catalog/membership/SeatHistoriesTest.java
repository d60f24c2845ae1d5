package org.trixel.catalog.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.catalog.Samples;
import org.trixel.catalog.placement.CopyRule;
import org.trixel.catalog.placement.InitialVoters;
import org.trixel.catalog.placement.SeatPlan;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.federation.MemberSettings;

/**
 * Random histories of joins, drains, outages and wipes, with a leader that plans as {@link VoterAssignment} does. After
 * every step each loss that the plan in force promises to survive is struck, and the votes that remain are counted.
 */
class SeatHistoriesTest {
    private static final int HISTORIES = 150;
    private static final int EVENTS = 60;

    @ParameterizedTest
    @ValueSource(
            strings = {"1", "3", "5", "2 2", "1 1 1", "2 2 1", "3 1 1", "2 2 2", "3 3 3", "4 4 4", "5 5 5", "6 6 6"})
    void noStepSurvivesLessAndEveryPlanIsReached(String shape) {
        for (int seed = 0; seed < HISTORIES; seed++) {
            History history = new History(shape, seed);
            for (int event = 0; event < EVENTS; event++) {
                history.befall();
                history.lead();
            }
            history.settle();
        }
    }

    private static final class History {
        private final String name;
        private final Random random;
        private final Set<String> down = new HashSet<>();
        private final Map<String, Integer> wipes = new HashMap<>();
        private Federation federation;
        private SeatPlan inForce;
        private List<VoterSeat> seats;
        private VoterSeat leader;

        History(String shape, int seed) {
            name = "%s with seed %d".formatted(shape, seed);
            random = new Random(31L * seed + shape.hashCode());
            federation = Samples.federation(
                    Stream.of(shape.split(" ")).mapToInt(Integer::parseInt).toArray());
            inForce = SeatPlan.of(InitialVoters.of(federation));
            seats = InitialVoters.of(federation).stream().map(this::seatOf).toList();
            leader = seats.getFirst();
        }

        void befall() {
            Member node = anyOf(federation.members());
            switch (random.nextInt(10)) {
                case 0, 1, 2 -> join(anyOf(List.of("a", "b", "c", "d")));
                case 3, 4 -> drain(List.of(node, anyOf(federation.members())));
                case 5 -> drain(federation.membersAt(node.site()));
                case 6 -> federation = federation.with(node, MemberSettings.DEFAULT);
                case 7 -> down.add(node.name());
                case 8 -> down.removeIf(_ -> random.nextBoolean());
                default -> wipe(node);
            }
            assertThat(inForce.canBeKeptBy(federation)).as(name).isTrue();
        }

        /** Returns whether anything was left to do. */
        boolean lead() {
            List<VoterSeat> live = seats.stream().filter(this::isLive).toList();
            if (2 * live.size() <= seats.size()) {
                return true;
            }
            leader = live.contains(leader) ? leader : anyOf(live);
            List<VoterSeat> renewed = seats.stream()
                    .map(seat -> down.contains(seat.node()) ? seat : seatOf(nodeOf(seat)))
                    .toList();
            if (!renewed.equals(seats) && random.nextBoolean()) {
                seats = renewed;
                return true;
            }
            SeatPlan plan = inForce.next(federation);
            Set<VoterSeat> silent = Set.copyOf(Sets.difference(Set.copyOf(seats), Set.copyOf(live)));
            ReconfigurationPlanner planner = new ReconfigurationPlanner(federation, plan, seats, silent);
            Optional<VoterSeat> successor = planner.successorOf(leader);
            if (planner.isDone()) {
                // The slots may take any time to follow.
                inForce = random.nextInt(3) == 0 ? plan : inForce;
            } else if (successor.isPresent()) {
                leader = successor.get();
            } else {
                change(planner.step(newcomers(planner.vacancies()), leader), plan);
            }
            return !planner.isDone() || !renewed.equals(seats);
        }

        void settle() {
            down.clear();
            for (int steps = 0; lead(); steps++) {
                assertThat(steps).as("%s is stuck at %s", name, seats).isLessThan(100);
            }
            assertThat(SeatPlan.of(seats.stream().map(this::nodeOf).toList()))
                    .as(name)
                    .isEqualTo(inForce.next(federation));
        }

        private void change(List<VoterSeat> next, SeatPlan plan) {
            String step = "%s, from %s to %s while %s are down".formatted(name, seats, next, down);
            assertThat(next).as(step).contains(leader).doesNotHaveDuplicates();
            assertThat(survives(next, this::isLive, false, 0)).as(step).isTrue();
            for (Loss loss : Loss.promisedBy(inForce.copyRule())) {
                assertThat(survives(next, _ -> true, loss.site(), loss.nodes()))
                        .as("%s: %s", step, loss)
                        .isTrue();
            }
            for (Loss loss : Loss.promisedBy(plan.copyRule())) {
                for (Predicate<VoterSeat> votes : List.<Predicate<VoterSeat>>of(_ -> true, this::isLive)) {
                    assertThat(!survives(seats, votes, loss.site(), loss.nodes())
                                    || survives(next, votes, loss.site(), loss.nodes()))
                            .as("%s: %s", step, loss)
                            .isTrue();
                }
            }
            seats = next;
        }

        private boolean survives(List<VoterSeat> all, Predicate<VoterSeat> votes, boolean aSite, int nodes) {
            return (aSite ? federation.sites() : List.of("none"))
                    .stream()
                            .map(site -> all.stream()
                                    .filter(votes.and(
                                            seat -> !nodeOf(seat).site().equals(site)))
                                    .skip(nodes)
                                    .count())
                            .allMatch(left -> 2 * left > all.size());
        }

        private List<VoterSeat> newcomers(Map<String, Integer> vacancies) {
            Set<String> seated = seats.stream().map(VoterSeat::node).collect(Collectors.toSet());
            List<VoterSeat> newcomers = new ArrayList<>();
            vacancies.forEach((site, count) -> federation.membersAt(site).stream()
                    .filter(node ->
                            federation.isActive(node) && !seated.contains(node.name()) && !down.contains(node.name()))
                    .limit(count)
                    .forEach(node -> newcomers.add(seatOf(node))));
            Collections.shuffle(newcomers, random);
            return newcomers;
        }

        private void join(String site) {
            String node = site + (10 + federation.members().size());
            federation = federation.with(new Member(node, site, node, 1, 2), MemberSettings.DEFAULT);
        }

        private void drain(List<Member> nodes) {
            Federation drained = federation;
            for (Member node : nodes) {
                drained = drained.with(node, new MemberSettings(1, true));
            }
            federation = inForce.canBeKeptBy(drained) ? drained : federation;
        }

        /** Unless that would end the catalog whatever the planner did. */
        private void wipe(Member node) {
            if (survives(seats, seat -> isIntact(seat) && !nodeOf(seat).equals(node), false, 0)) {
                wipes.merge(node.name(), 1, Integer::sum);
            }
        }

        private boolean isLive(VoterSeat seat) {
            return isIntact(seat) && !down.contains(seat.node());
        }

        private boolean isIntact(VoterSeat seat) {
            return seat.equals(seatOf(nodeOf(seat)));
        }

        private VoterSeat seatOf(Member node) {
            return new VoterSeat(node.name(), "disk" + wipes.getOrDefault(node.name(), 0));
        }

        private Member nodeOf(VoterSeat seat) {
            return federation.member(seat.node());
        }

        private <T> T anyOf(List<T> choices) {
            return choices.get(random.nextInt(choices.size()));
        }
    }

    /** Of a site or none, and of some more nodes. */
    private record Loss(boolean site, int nodes) {
        /** By the words that {@code status} uses. */
        static List<Loss> promisedBy(CopyRule rule) {
            String words = rule.description();
            int nodes = words.contains("any two") ? 2 : words.contains("any one") ? 1 : 0;
            boolean site = words.contains("one whole site");
            return Stream.iterate(nodes, fewer -> fewer >= 0, fewer -> fewer - 1)
                    .map(fewer -> new Loss(site, fewer))
                    .toList();
        }
    }
}
