package org.trixel.catalog.rebalance;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.trixel.catalog.placement.CopyRule;
import org.trixel.catalog.placement.SeatPlan;
import org.trixel.catalog.placement.TileMap;
import org.trixel.model.federation.Member;

/**
 * Plans rebalancing, a round at a time: finds the slot moves that bring a {@link TileMap} closer to its members'
 * weights. It restores lost copies first, then fills the {@link WholeSites}, then balances sites, then parts the copies that
 * share a rack, and then balances the nodes within each site. A slot goes only from a node or a site that has too
 * many to one that has too few, so little more than the minimum moves, and the rounds come to an end. The maintenance
 * controller calls {@link #nextRound} and begins the moves. It is a pure function, with no memory of earlier rounds.
 */
public final class RebalancePlanner {
    /** A move between sites crosses a link, so sites may be further from their shares than nodes. */
    private static final double SITE_SLACK = 0.05;

    private static final double NODE_SLACK = 0.01;
    private static final double MIN_SLACK_SLOTS = 1.5;
    private static final int SAMPLE = 64;

    /**
     * What a round of moves must respect.
     *
     * @param seats the plan whose rule a move must meet before it releases a copy
     * @param format the federation's
     * @param isAvailable whether a node is up and has room
     * @param maxArriving how many slots may be on their way to one node, those of pending moves included
     */
    public record Constraints(SeatPlan seats, int format, Predicate<Member> isAvailable, int maxArriving) {}

    private final SeatPlan nextSeats;
    private final TargetShares shares;
    private final SlotTableDraft draft;
    private final HolderChooser chooser;
    private final RebalanceRound round;

    private RebalancePlanner(TileMap map, Constraints constraints) {
        nextSeats = constraints.seats().next(map.federation());
        shares = new TargetShares(map, constraints.format());
        draft = new SlotTableDraft(map);
        chooser = new HolderChooser(shares, draft, constraints.isAvailable());
        round = new RebalanceRound(map, draft, constraints, nextSeats.copyRule());
    }

    /** Each slot that should begin to move now, with its next holders. */
    public static SortedMap<Integer, List<Member>> nextRound(TileMap map, Constraints constraints) {
        if (isBalanced(map, constraints.seats(), constraints.format())) {
            return new TreeMap<>();
        }
        RebalancePlanner rebalancePlanner = new RebalancePlanner(map, constraints);
        if (map.federation().sites().size() > TargetShares.SITES_THAT_ADD_COPIES
                && !rebalancePlanner.shares.awaitsFinalize()) {
            SlotTableDraft.slots().forEach(slot -> rebalancePlanner.restoreWithinSites(map, slot));
        }
        // Sharing a site's slots out among its nodes is wasted on those that are about to leave the site.
        if (rebalancePlanner.shares.awaitsFinalize()
                || (!rebalancePlanner.fillWholeSites(map) && !rebalancePlanner.balanceSites())) {
            SlotTableDraft.slots().forEach(rebalancePlanner::fixHolders);
            rebalancePlanner.shares.sites().forEach(rebalancePlanner::separateCopies);
            rebalancePlanner.shares.sites().forEach(rebalancePlanner::balanceNodes);
        }
        return rebalancePlanner.round.moves();
    }

    /**
     * About how many copies of slots have yet to be made, if all nodes take part: those on their way, and what nodes
     * will then still lack of their shares. It is 0 just when nothing is left to do, so a move that only drops a copy
     * counts as one. Planning all rounds would take
     * seconds.
     */
    public static int copiesToMake(TileMap map, SeatPlan seats, int format) {
        int underWay = map.moves().entrySet().stream()
                .mapToInt(move -> Math.max(
                        1,
                        RebalanceRound.absentFrom(map.holdersOfSlot(move.getKey()), move.getValue())
                                .size()))
                .sum();
        if (isBalanced(map, seats, format)) {
            return underWay;
        }
        TileMap later =
                map.withHolders(map.moves()).withMoves(Map.of(), map.moves().keySet());
        if (underWay == 0
                && nextRound(later, new Constraints(seats, format, _ -> true, 1))
                        .isEmpty()) {
            return 0;
        }
        TargetShares shares = new TargetShares(map, format);
        Map<Member, Long> loads = later.slotsKept();
        int lacking = map.federation().active().stream()
                .mapToInt(node -> (int) Math.max(
                        0, shares.of(node) * shares.of(node.site()) * TileMap.SLOTS - loads.getOrDefault(node, 0L)))
                .sum();
        SiteHoldings holdings = new SiteHoldings(later);
        int unfilled = shares.sites().stream()
                .filter(_ -> !shares.awaitsFinalize())
                .mapToInt(site -> (int) (shares.fewestAt(site) * (1 - holdings.coverage(site)) * TileMap.SLOTS))
                .sum();
        int crowded = SlotTableDraft.slots()
                .map(slot -> shares.racksLacking(later.holdersOfSlot(slot)))
                .sum();
        return Math.max(1, underWay + Ints.max(lacking, unfilled, crowded));
    }

    /** Whether a slot may move to these holders. One that keeps a draining holder may drop none that stays. */
    public static boolean allows(TileMap map, int slot, List<Member> next) {
        List<Member> present = map.holdersOfSlot(slot);
        return next.stream().allMatch(map.federation()::isActive)
                || (map.federation().sites().size() > TargetShares.SITES_THAT_ADD_COPIES
                        && RebalanceRound.absentFrom(next, present).stream()
                                .allMatch(node -> !map.federation().isActive(node)
                                        || map.federation().isAbsent(node))
                        && RebalanceRound.absentFrom(present, next).stream().allMatch(map.federation()::isActive));
    }

    /** Whether nothing needs to move. That is the usual case, and is far quicker to tell than a round is to prepare. */
    private static boolean isBalanced(TileMap map, SeatPlan seats, int format) {
        Multiset<List<Member>> table = HashMultiset.create();
        IntStream.range(0, TileMap.SLOTS)
                .forEach(slot -> table.add(map.moves().getOrDefault(slot, map.holdersOfSlot(slot))));
        Multiset<Member> nodes = HashMultiset.create();
        Multiset<String> sites = HashMultiset.create();
        table.forEachEntry((holders, count) -> {
            holders.forEach(node -> nodes.add(node, count));
            holders.forEach(node -> sites.add(node.site(), count));
        });
        TargetShares shares = new TargetShares(map, format);
        CopyRule rule = seats.next(map.federation()).copyRule();
        return table.elementSet().stream()
                        .allMatch(holders -> shares.hasTargetShape(holders)
                                && shares.racksLacking(holders) == 0
                                && rule.isMet(holders))
                && shares.sites().stream()
                        .noneMatch(site -> isFar(sites.count(site), shares.of(site) * TileMap.SLOTS, SITE_SLACK))
                && map.federation().active().stream()
                        .noneMatch(node ->
                                isFar(nodes.count(node), shares.of(node) * sites.count(node.site()), NODE_SLACK));
    }

    /**
     * Replaces absent holders, and draining ones of a site that stays, since moves between sites may take weeks. A live
     * draining one waits only for the balancing of sites, which takes its slots first.
     */
    private void restoreWithinSites(TileMap map, int slot) {
        List<String> sites = draft.holders(slot).stream()
                .filter(node -> shares.of(node) == 0 && shares.sites().contains(node.site()))
                .filter(node -> map.federation().isAbsent(node)
                        || shares.isFilling()
                        || !chooser.isAvailable().test(node))
                .map(Member::site)
                .toList();
        if (!sites.isEmpty()) {
            List<Member> next = chooser.mendWithin(slot, sites);
            if (changes(slot, next)) {
                round.offerFirst(slot, next, chooser.besidePresent(slot, next));
            }
        }
    }

    private boolean changes(int slot, List<Member> next) {
        return !Set.copyOf(next).equals(Set.copyOf(draft.holders(slot)));
    }

    /** Whether a whole site that is being drained has a live copy, which must stay until its heirs are whole. */
    private boolean awaitsHeirs(int slot) {
        return draft.holders(slot).stream()
                .filter(node -> !shares.sites().contains(node.site()) && shares.keptAt(node.site()) > 0)
                .anyMatch(chooser.isAvailable());
    }

    /**
     * Gives the whole sites what they lack, and takes nothing away, so a site that is being drained stays whole meanwhile.
     * Returns whether that is under way. Other moves do not wait for nodes that are down or full.
     */
    private boolean fillWholeSites(TileMap map) {
        if (!shares.isFilling()) {
            return false;
        }
        SlotTableDraft.slots().forEach(slot -> {
            List<Member> next = chooser.fill(slot);
            if (next.size() > draft.holders(slot).size()) {
                round.offer(slot, next);
            }
        });
        return !round.moves().isEmpty()
                || map.moves().entrySet().stream()
                        .flatMap(move ->
                                RebalanceRound.absentFrom(map.holdersOfSlot(move.getKey()), move.getValue()).stream())
                        .anyMatch(chooser.isAvailable());
    }

    /** Returns whether there was, or soon will be, a move between sites. */
    private boolean balanceSites() {
        RebalanceRound.Verdict last;
        do {
            last = moveOneBetweenSites();
        } while (last == RebalanceRound.Verdict.TAKEN);
        return last == RebalanceRound.Verdict.LATER || !round.moves().isEmpty();
    }

    private RebalanceRound.Verdict moveOneBetweenSites() {
        RebalanceRound.Verdict verdict = RebalanceRound.Verdict.UNFIT;
        List<String> fullest = shares.sites().stream()
                .sorted(Comparator.comparingDouble(site -> -chooser.excess(site)))
                .toList();
        for (String taker : chooser.emptiestSites()) {
            for (String giver : fullest) {
                if (shouldGive(giver, taker)) {
                    RebalanceRound.Verdict own = moveOne(giver, taker);
                    if (own == RebalanceRound.Verdict.TAKEN) {
                        return own;
                    }
                    verdict = own == RebalanceRound.Verdict.LATER ? own : verdict;
                }
            }
        }
        return verdict;
    }

    private boolean shouldGive(String giver, String taker) {
        return shares.keptAt(giver) < shares.copiesAt(giver)
                && isWorthwhile(
                        draft.load(giver), chooser.target(giver), draft.load(taker), chooser.target(taker), SITE_SLACK);
    }

    /** A slot of a site that is being drained gets new holders anyway. */
    private boolean maySpare(int slot, String giver) {
        return draft.copiesAt(slot, giver) > shares.keptAt(giver)
                && shares.sites().containsAll(Lists.transform(draft.holders(slot), Member::site));
    }

    /**
     * Moves one copy between two sites, taking it from a node that can well spare it. A slot that the taker has already
     * goes first, since that is copied, and later repaired, within the site.
     */
    private RebalanceRound.Verdict moveOne(String giver, String taker) {
        for (int had = shares.copiesAt(taker) - 1; had >= 0; had--) {
            for (Member fullest : fullestFirst(draft.nodesAt(giver))) {
                RebalanceRound.Verdict verdict = moveOne(fullest, taker, had);
                if (verdict != RebalanceRound.Verdict.UNFIT) {
                    return verdict;
                }
            }
        }
        return RebalanceRound.Verdict.UNFIT;
    }

    private RebalanceRound.Verdict moveOne(Member giver, String taker, int copiesAtTaker) {
        return offerBest(
                draft.slotsOf(giver)
                        .filter(slot -> draft.copiesAt(slot, taker) == copiesAtTaker && maySpare(slot, giver.site())),
                slot -> -draft.near(giver, slot),
                slot -> {
                    Multiset<String> shape = chooser.presentShape(slot);
                    shape.remove(giver.site());
                    shape.add(taker);
                    return chooser.place(slot, shape);
                });
    }

    /** Replaces draining and absent holders, drops spare copies, and adds those that a grown federation has room for. */
    private void fixHolders(int slot) {
        CopyRule rule = nextSeats.copyRule();
        if (!shares.hasTargetShape(draft.holders(slot)) || !rule.isMet(draft.holders(slot))) {
            chooser.mend(slot)
                    // Sites of a single node cannot always make up the rule. The voters' sites can.
                    .flatMap(next -> rule.isMet(next)
                            ? Optional.of(next)
                            : chooser.place(
                                    slot,
                                    chooser.fullShape(nextSeats.seatsBySite().keySet())))
                    .map(next -> awaitsHeirs(slot) ? chooser.besidePresent(slot, next) : next)
                    .filter(next -> changes(slot, next))
                    .ifPresent(next -> {
                        if (round.offer(slot, next) == RebalanceRound.Verdict.UNFIT) {
                            round.offerAddition(slot, chooser.besidePresent(slot, next));
                        }
                    });
        }
    }

    /** A slot that lacks a holder is left free for the move that restores it. */
    private void separateCopies(String site) {
        if (shares.sharesRacks(site)) {
            SlotTableDraft.slots()
                    .filter(slot -> shares.hasTargetShape(draft.holders(slot)))
                    .forEach(slot -> chooser.separate(slot, site).ifPresent(next -> round.offer(slot, next)));
        }
    }

    private void balanceNodes(String site) {
        List<Member> takers = new ArrayList<>(shares.nodesAt(site));
        takers.removeIf(chooser.isAvailable().negate());
        while (!takers.isEmpty()) {
            Member taker = Collections.min(takers, Comparator.comparingDouble(chooser::excess));
            if (chooser.excess(taker) >= 0) {
                return;
            }
            if (!round.hasRoom(taker) || !moveOneTo(taker)) {
                takers.remove(taker);
            }
        }
    }

    /**
     * Moves one slot to a node. It prefers a slot whose other holder at the site has few slots in common with that
     * node, so that the whole site shares any re-replication, and a slot of a period of which the node has little.
     */
    private boolean moveOneTo(Member taker) {
        List<Member> givers = shares.nodesAt(taker.site()).stream()
                .filter(giver -> isWorthwhile(
                        draft.load(giver), chooser.target(giver), draft.load(taker), chooser.target(taker), NODE_SLACK))
                .toList();
        for (Member giver : fullestFirst(givers)) {
            IntStream slots = chooser.slotsToPass(giver, taker);
            IntToDoubleFunction crowding = slot -> {
                List<Member> otherHolders =
                        RebalanceRound.absentFrom(List.of(giver), draft.holdersAt(slot, giver.site()));
                return draft.inCommon(taker, otherHolders)
                        - draft.inCommon(giver, otherHolders)
                        + draft.near(taker, slot)
                        - draft.near(giver, slot);
            };
            if (offerBest(slots, crowding, slot -> Optional.of(chooser.replace(slot, giver, taker)))
                    == RebalanceRound.Verdict.TAKEN) {
                return true;
            }
        }
        return false;
    }

    /**
     * Offers slots until one is fit: a sample at a time, which is as good as all and far quicker, and the cheapest
     * first.
     */
    private RebalanceRound.Verdict offerBest(
            IntStream slots, IntToDoubleFunction cost, IntFunction<Optional<List<Member>>> holders) {
        record Priced(int slot, double cost) {}
        int[] all = slots.toArray();
        Ints.rotate(all, SAMPLE * round.moves().size());
        for (List<Integer> sample : Lists.partition(Ints.asList(all), SAMPLE)) {
            for (Priced priced : sample.stream()
                    .map(slot -> new Priced(slot, cost.applyAsDouble(slot)))
                    .sorted(Comparator.comparingDouble(Priced::cost))
                    .toList()) {
                RebalanceRound.Verdict verdict = holders.apply(priced.slot())
                        .map(next -> round.offer(priced.slot(), next))
                        .orElse(RebalanceRound.Verdict.UNFIT);
                if (verdict != RebalanceRound.Verdict.UNFIT) {
                    return verdict;
                }
            }
        }
        return RebalanceRound.Verdict.UNFIT;
    }

    private List<Member> fullestFirst(List<Member> nodes) {
        return nodes.stream()
                .sorted(Comparator.comparingDouble(node -> -chooser.excess(node)))
                .toList();
    }

    /** Whether moving a slot brings both nearer to their targets, and one of them is too far from it. */
    private static boolean isWorthwhile(
            int giverLoad, double giverTarget, int takerLoad, double takerTarget, double slack) {
        double surplus = giverLoad - giverTarget;
        double lack = takerTarget - takerLoad;
        // The margin over one slot keeps rounding from sending a slot to and fro.
        return surplus > 0
                && lack > 0
                && surplus + lack > 1.01
                && (isFar(giverLoad, giverTarget, slack) || isFar(takerLoad, takerTarget, slack));
    }

    private static boolean isFar(int load, double target, double slack) {
        return Math.abs(load - target) > Math.max(MIN_SLACK_SLOTS, slack * target);
    }
}
