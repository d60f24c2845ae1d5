package org.trixel.catalog.placement;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;

/**
 * How many Raft voters, or <i>seats</i>, each site has. The {@link CopyRule} follows from it, since there is no use in
 * data that outlives its catalog. When nodes join or drain, the leader moves seats and slots towards the {@link #next}
 * plan, whose rule all writes must meet from then on. A log entry puts that plan in force once {@link #isMetBy} holds,
 * and after that no drain may weaken it.
 */
public record SeatPlan(Map<String, Integer> seatsBySite) {
    public SeatPlan {
        seatsBySite = ImmutableSortedMap.copyOf(seatsBySite);
    }

    public static SeatPlan of(Collection<Member> voters) {
        return new SeatPlan(voters.stream().collect(Collectors.toMap(Member::site, _ -> 1, Integer::sum)));
    }

    public int seats() {
        return seatsBySite.values().stream().mapToInt(Integer::intValue).sum();
    }

    public int seatsAt(String site) {
        return seatsBySite.getOrDefault(site, 0);
    }

    public CopyRule copyRule() {
        return CopyRule.of(this);
    }

    /**
     * The plan to work towards. It changes only for a stronger rule, or because a site has too few active nodes for its
     * seats: more seats can make a catalog weaker, as four, three and three are than three at each. For the same
     * reason a site may get fewer seats than it has room for. So no join makes the plan weaker.
     */
    public SeatPlan next(Federation federation) {
        SeatPlan fullest = fullestIn(federation);
        boolean keepsRule = fullest.copyRule().implies(copyRule());
        if (fitsIn(federation)) {
            return keepsRule && !copyRule().implies(fullest.copyRule()) ? fullest : this;
        }
        return keepsRule
                ? fullest
                : keepingRule(fullest)
                        .max(Comparator.comparingInt(SeatPlan::seats))
                        .orElse(fullest);
    }

    /**
     * As {@link #next}, but it also leaves nodes without a seat to gain a stronger rule. Sites of five, three and three
     * nodes survive a site and a node with three seats each, and only a site with a seat on every node.
     */
    public SeatPlan strongest(Federation federation) {
        SeatPlan fullest = fullestIn(federation);
        SeatPlan best = keepingRule(fullest)
                .max(Comparator.comparing(SeatPlan::copyRule, CopyRule.BY_PREFERENCE)
                        .thenComparingInt(SeatPlan::seats))
                .orElse(fullest);
        return fitsIn(federation) && copyRule().implies(best.copyRule()) ? this : best;
    }

    private boolean fitsIn(Federation federation) {
        Map<String, Integer> room = roomIn(federation);
        return seatsBySite.keySet().stream().allMatch(site -> room.getOrDefault(site, 0) >= seatsAt(site));
    }

    private static Map<String, Integer> roomIn(Federation federation) {
        Map<String, Integer> room = new LinkedHashMap<>();
        federation
                .active()
                .forEach(member ->
                        room.merge(member.site(), 1, (had, _) -> Math.min(InitialVoters.SEATS_PER_SITE, had + 1)));
        return room;
    }

    private SeatPlan fullestIn(Federation federation) {
        Map<String, Integer> room = roomIn(federation);
        List<String> sites = room.keySet().stream()
                .sorted(Comparator.comparingInt((String site) -> -room.getOrDefault(site, 0))
                        .thenComparingInt(site -> -seatsAt(site)))
                .limit(InitialVoters.SITES)
                .toList();
        return new SeatPlan(Maps.filterKeys(room, sites::contains));
    }

    /** The plans that keep this one's rule, with no more seats at any site than {@code limit}. There are at most 216. */
    private Stream<SeatPlan> keepingRule(SeatPlan limit) {
        List<List<Map.Entry<String, Integer>>> choices = limit.seatsBySite.entrySet().stream()
                .map(site -> IntStream.rangeClosed(0, site.getValue())
                        .mapToObj(seats -> Map.entry(site.getKey(), seats))
                        .toList())
                .toList();
        return Lists.cartesianProduct(choices).stream()
                .map(choice -> new SeatPlan(Maps.filterValues(ImmutableSortedMap.copyOf(choice), seats -> seats > 0)))
                .filter(plan -> plan.seats() > 0 && plan.copyRule().implies(copyRule()));
    }

    /** Whether these are its voters, and every slot's holders meet its rule, now and after the pending moves. */
    public boolean isMetBy(Collection<Member> voters, TileMap map) {
        CopyRule rule = copyRule();
        return equals(of(voters))
                && IntStream.range(0, TileMap.SLOTS)
                        .mapToObj(map::holdersOfSlot)
                        .allMatch(rule::isMet)
                && map.moves().values().stream().allMatch(rule::isMet);
    }

    /** Whether the federation's active nodes can keep all that this plan promises. */
    public boolean canBeKeptBy(Federation federation) {
        return !federation.active().isEmpty() && next(federation).copyRule().implies(copyRule());
    }
}
