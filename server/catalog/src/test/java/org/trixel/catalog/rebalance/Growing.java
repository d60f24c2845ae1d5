package org.trixel.catalog.rebalance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trixel.catalog.Samples;
import org.trixel.catalog.placement.InitialVoters;
import org.trixel.catalog.placement.SeatPlan;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.state.tables.StateFormat;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.federation.MemberSettings;

/** A tile map whose members change, and whose moves are switched as soon as they are planned. */
final class Growing {
    private static final int MAX_ROUNDS = 400;

    TileMap map;
    SeatPlan seats;
    Predicate<Member> isAble = _ -> true;
    int maxArriving = 128;
    int format = StateFormat.NEWEST;

    /** Of the last {@link #settle}. */
    int copies;

    int copiesAcrossSites;
    int rounds;

    /** The least {@link #margin} after any round. */
    int leastMargin;

    Growing(int... nodesBySite) {
        this(Samples.federation(nodesBySite));
    }

    Growing(Federation initialMembers) {
        map = TileMap.of(initialMembers);
        seats = SeatPlan.of(InitialVoters.of(initialMembers));
    }

    Federation federation() {
        return map.federation();
    }

    Growing join(String site, int count, double weight) {
        for (int added = 0; added < count; added++) {
            String name = site + (federation().membersAt(site).size() + 1);
            map = map.withFederation(
                    federation().with(new Member(name, site, name, 1, 2), new MemberSettings(weight, false)));
        }
        return this;
    }

    Growing updateMembers(String name, double weight, boolean draining) {
        map = map.withFederation(federation().with(federation().member(name), new MemberSettings(weight, draining)));
        return this;
    }

    Growing setAbsent(String name, boolean isAbsent) {
        map = map.withFederation(
                federation().with(federation().member(name), MemberSettings.DEFAULT.withAbsent(isAbsent)));
        return this;
    }

    Growing change(Member node, UnaryOperator<MemberSettings> change) {
        map = map.withFederation(
                federation().with(node, change.apply(federation().settingsOf(node))));
        return this;
    }

    Growing drain(String... names) {
        Stream.of(names).forEach(name -> updateMembers(name, 1, true));
        return this;
    }

    /** Checks on the way that no move breaks the copy rule, needs a node that is not able, or crowds one. */
    Growing settle() {
        copies = 0;
        copiesAcrossSites = 0;
        rounds = 0;
        leastMargin = margin();
        for (var moves = nextRound(); !moves.isEmpty(); moves = nextRound()) {
            assertThat(++rounds).isLessThan(MAX_ROUNDS);
            Map<Member, Integer> arriving = new HashMap<>();
            moves.forEach((slot, next) -> count(map.holdersOfSlot(slot), next, arriving));
            assertThat(arriving.keySet()).allMatch(isAble);
            assertThat(arriving.values()).allMatch(count -> count <= maxArriving);
            map = map.withHolders(moves);
            leastMargin = Math.min(leastMargin, margin());
        }
        SeatPlan next = seats.next(federation());
        if (table().allMatch(next.copyRule()::isMet)) {
            seats = next;
        }
        return this;
    }

    Map<Integer, List<Member>> nextRound() {
        return RebalancePlanner.nextRound(map, new RebalancePlanner.Constraints(seats, format, isAble, maxArriving));
    }

    /** How many nodes may be lost besides any one site, with some site still whole. Negative if not even a site may. */
    int margin() {
        var depths = federation().sites().stream()
                .mapToInt(site -> table().mapToInt(holders -> (int) holders.stream()
                                .filter(node -> node.site().equals(site))
                                .count())
                        .min()
                        .orElseThrow())
                .summaryStatistics();
        return (int) depths.getSum() - depths.getMax() - 1;
    }

    int copiesToMake() {
        return RebalancePlanner.copiesToMake(map, seats, format);
    }

    Stream<List<Member>> table() {
        return IntStream.range(0, TileMap.SLOTS).mapToObj(map::holdersOfSlot);
    }

    /** By name, for the active nodes. */
    Map<String, Integer> loads() {
        Map<String, Integer> loads = new TreeMap<>();
        federation().active().forEach(node -> loads.put(node.name(), 0));
        table().flatMap(List::stream).forEach(node -> loads.merge(node.name(), 1, Integer::sum));
        return loads;
    }

    /** How many slots a node shares with each other node of its site. */
    Collection<Long> sharedSlotsOf(String name) {
        Member node = federation().member(name);
        return table().filter(holders -> holders.contains(node))
                .flatMap(List::stream)
                .filter(other -> other.site().equals(node.site()) && !other.equals(node))
                .collect(Collectors.groupingBy(other -> other, Collectors.counting()))
                .values();
    }

    private void count(List<Member> before, List<Member> next, Map<Member, Integer> arriving) {
        assertThat(Set.copyOf(next)).hasSameSizeAs(next);
        assertThat(seats.copyRule().isMet(next.stream().filter(isAble).toList()))
                .isTrue();
        for (Member node : RebalanceRound.absentFrom(before, next)) {
            arriving.merge(node, 1, Integer::sum);
            copies++;
            copiesAcrossSites += before.stream().anyMatch(old -> old.site().equals(node.site())) ? 0 : 1;
        }
    }
}
