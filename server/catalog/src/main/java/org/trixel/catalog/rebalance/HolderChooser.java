package org.trixel.catalog.rebalance;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trixel.catalog.placement.TileMap;
import org.trixel.model.federation.Member;

/**
 * Greedy choice of a slot's holders, for {@link RebalancePlanner}. It compares each site's and node's slots in the
 * {@link SlotTableDraft} with its {@link TargetShares}, keeps the present holders where it can, and fills vacancies
 * with the available nodes that are furthest below their targets, in racks that the slot lacks.
 */
record HolderChooser(TargetShares shares, SlotTableDraft draft, Predicate<Member> isAvailable) {
    double target(String site) {
        return shares.of(site) * TileMap.SLOTS;
    }

    /** How many slots a node should have, out of those that its site has now. */
    double target(Member node) {
        String site = node.site();
        int slots = draft.slotsAt(site);
        return shares.of(node)
                * Math.clamp(draft.load(site), slots * shares.fewestAt(site), slots * shares.copiesAt(site));
    }

    /** By how many copies of slots a site is over its target; negative if it has too few. */
    double excess(String site) {
        return draft.load(site) - target(site);
    }

    double excess(Member node) {
        return draft.load(node) - target(node);
    }

    /** The sites that have an available node, those that lack the most first. */
    List<String> emptiestSites() {
        return shares.sites().stream()
                .filter(site -> shares.nodesAt(site).stream().anyMatch(isAvailable))
                .sorted(Comparator.comparingDouble(this::excess))
                .toList();
    }

    /** A slot's <i>shape</i> has a site once for each holder there. This leaves out those that a site has no room for. */
    Multiset<String> presentShape(int slot) {
        Multiset<String> shape = HashMultiset.create();
        shares.sites().forEach(site -> shape.add(site, Math.min(draft.copiesAt(slot, site), shares.copiesAt(site))));
        return shape;
    }

    /** The shape with as many holders as can be at each of these sites. */
    Multiset<String> fullShape(Collection<String> sites) {
        Multiset<String> shape = HashMultiset.create();
        sites.forEach(site -> shape.setCount(site, shares.copiesAt(site)));
        return shape;
    }

    /** Holders that are all active, and as many as a slot should have. Empty if too few are able. */
    Optional<List<Member>> mend(int slot) {
        if (shares.awaitsFinalize()) {
            return placeAtThreeSites(slot);
        }
        Multiset<String> shape = presentShape(slot);
        for (int spare = shape.size() - shares.copiesOfASlot(); spare > 0; spare--) {
            shares.sites().stream()
                    .filter(site -> shape.count(site) > shares.keptAt(site))
                    .max(Comparator.comparing(
                                    (String site) -> staying(slot, site).size() < shape.count(site))
                            .thenComparingDouble(this::excess))
                    .ifPresent(shape::remove);
        }
        for (int missing = shares.copiesOfASlot() - shape.size(); missing > 0; missing--) {
            shares.sites().stream()
                    .filter(site -> shape.count(site) < shares.copiesAt(site)
                            && placeAt(slot, site, shape.count(site) + 1).size() > shape.count(site))
                    .min(Comparator.comparing((String site) -> shape.count(site) >= shares.fewestAt(site))
                            .thenComparingDouble(this::excess))
                    .ifPresent(shape::add);
        }
        return shape.size() < shares.copiesOfASlot() ? Optional.empty() : place(slot, shape);
    }

    private Optional<List<Member>> placeAtThreeSites(int slot) {
        Stream<String> present = shares.sites().stream()
                .filter(site -> draft.copiesAt(slot, site) > 0)
                .sorted(Comparator.comparingInt(site -> -draft.slotsAt(site)));
        Stream<String> able = emptiestSites().stream()
                .filter(site -> placeAt(slot, site, shares.copiesAt(site)).size() == shares.copiesAt(site));
        List<String> sites = Stream.concat(present, able)
                .distinct()
                .limit(TargetShares.SITES_THAT_ADD_COPIES)
                .toList();
        return sites.size() < TargetShares.SITES_THAT_ADD_COPIES ? Optional.empty() : place(slot, fullShape(sites));
    }

    /** The present holders, with the absent and draining ones at these sites replaced there, where nodes are able. */
    List<Member> mendWithin(int slot, Collection<String> sites) {
        return draft.holders(slot).stream()
                .map(Member::site)
                .distinct()
                .flatMap(site -> (sites.contains(site) ? mendAt(slot, site) : draft.holdersAt(slot, site)).stream())
                .toList();
    }

    private List<Member> mendAt(int slot, String site) {
        boolean hasEnough =
                draft.holders(slot).stream().filter(node -> shares.of(node) > 0).count() >= shares.copiesOfASlot();
        int needed =
                hasEnough ? Math.max(shares.keptAt(site), staying(slot, site).size()) : Integer.MAX_VALUE;
        int copies = Math.min(needed, presentShape(slot).count(site));
        List<Member> here = placeAt(slot, site, copies);
        return here.size() == copies ? here : draft.holdersAt(slot, site);
    }

    /** Holders of this shape. The present ones stay where they can. Empty if too few are able. */
    Optional<List<Member>> place(int slot, Multiset<String> shape) {
        List<Member> holders = shares.sites().stream()
                .flatMap(site -> placeAt(slot, site, shape.count(site)).stream())
                .toList();
        return holders.size() == shape.size() ? Optional.of(holders) : Optional.empty();
    }

    /** All the present holders, and those that the whole sites still lack, as far as nodes are able. */
    List<Member> fill(int slot) {
        Stream<Member> added = shares.sites().stream()
                .filter(site -> draft.copiesAt(slot, site) < shares.fewestAt(site))
                .flatMap(site -> placeAt(slot, site, shares.fewestAt(site)).stream());
        return besidePresent(
                slot, Stream.concat(draft.holders(slot).stream(), added).toList());
    }

    /** These holders, and at each site after them those of the present ones that they would replace. */
    List<Member> besidePresent(int slot, List<Member> next) {
        List<Member> all = Stream.concat(next.stream(), draft.holders(slot).stream())
                .distinct()
                .toList();
        List<String> sites = all.stream().map(Member::site).toList();
        return all.stream()
                .sorted(Comparator.comparingInt(node -> sites.indexOf(node.site())))
                .toList();
    }

    /** A slot's holders, with one replaced by another node of its site. */
    List<Member> replace(int slot, Member giver, Member taker) {
        return draft.holders(slot).stream()
                .map(Member::site)
                .distinct()
                .flatMap(site -> inOrder(
                        slot,
                        site,
                        draft.holdersAt(slot, site).stream()
                                .map(holder -> holder.equals(giver) ? taker : holder)
                                .toList())
                        .stream())
                .toList();
    }

    /** The slots that a node may pass to another of its site, without leaving them in too few racks. */
    IntStream slotsToPass(Member giver, Member taker) {
        String site = giver.site();
        if (!shares.sharesRacks(site) || shares.racks().beside(giver, List.of(taker)) > 0) {
            return draft.slotsOfButNot(giver, List.of(taker));
        }
        return shares.hasRackForEachCopy(site)
                ? draft.slotsOfButNot(giver, shares.racks().inRackOf(taker))
                : draft.slotsOfButNot(giver, List.of(taker)).filter(slot -> !wouldCrowd(slot, giver, taker));
    }

    private boolean wouldCrowd(int slot, Member giver, Member taker) {
        List<Member> here = draft.holdersAt(slot, giver.site());
        return shares.racksLacking(giver.site(), plus(RebalanceRound.absentFrom(List.of(giver), here), taker))
                > shares.racksLacking(giver.site(), here);
    }

    /**
     * A slot's holders, with one that shares its rack replaced by a node in a rack that the slot lacks. Empty if the site
     * has no such rack, or no node there is able.
     */
    Optional<List<Member>> separate(int slot, String site) {
        List<Member> here = draft.holdersAt(slot, site);
        if (shares.racksLacking(site, here) == 0) {
            return Optional.empty();
        }
        Member giver = Collections.max(
                here,
                Comparator.comparingInt((Member node) -> shares.racks().beside(node, here))
                        .thenComparing(isAvailable.negate()::test)
                        .thenComparingDouble(this::excess));
        List<Member> others = RebalanceRound.absentFrom(List.of(giver), here);
        return newcomer(site, others, node -> shares.racks().beside(node, here) == 0)
                .map(taker -> replace(slot, giver, taker));
    }

    private List<Member> staying(int slot, String site) {
        return draft.holdersAt(slot, site).stream()
                .filter(holder -> shares.of(holder) > 0)
                .toList();
    }

    private List<Member> placeAt(int slot, String site, int copies) {
        List<Member> here = new ArrayList<>(staying(slot, site));
        while (here.size() > copies) {
            here.remove(Collections.max(
                    here,
                    Comparator.comparing(isAvailable.negate()::test)
                            .thenComparingInt((Member node) -> shares.racks().beside(node, here))
                            .thenComparingDouble(this::excess)));
        }
        for (int missing = copies - here.size(); missing > 0; missing--) {
            boolean hasEveryRack = shares.standInEveryRack(site, here);
            newcomer(site, here, node -> hasEveryRack || shares.racks().beside(node, here) == 0)
                    .or(() -> newcomer(site, here, node -> mayShareRack(slot, site, plus(here, node))))
                    .ifPresent(here::add);
        }
        return inOrder(slot, site, here);
    }

    /**
     * A slot waits for no rack if it lacks a copy, at any site, or if it would be no worse off than now. It is parted when
     * another rack is able. A draining node is never marked as absent, however long it is down.
     */
    private boolean mayShareRack(int slot, String site, List<Member> next) {
        return draft.holders(slot).stream()
                        .anyMatch(holder ->
                                shares.isAbsent(holder) || (shares.of(holder) == 0 && !isAvailable.test(holder)))
                || shares.racksLacking(site, next) <= shares.racksLacking(site, draft.holdersAt(slot, site));
    }

    private Optional<Member> newcomer(String site, List<Member> here, Predicate<Member> isFit) {
        return shares.nodesAt(site).stream()
                .filter(node -> !here.contains(node) && isAvailable.test(node) && isFit.test(node))
                .min(Comparator.comparingDouble((Member node) -> Math.floor(excess(node)))
                        .thenComparingInt(node -> draft.inCommon(node, here)));
    }

    private static List<Member> plus(List<Member> nodes, Member added) {
        return Stream.concat(nodes.stream(), Stream.of(added)).toList();
    }

    /** Where a site's holders change anyway, the one that has had the fewest turns at being first becomes first. */
    private List<Member> inOrder(int slot, String site, List<Member> here) {
        return here.equals(draft.holdersAt(slot, site))
                ? here
                : here.stream()
                        .sorted(Comparator.comparingDouble(node -> draft.firsts(node) / (draft.load(node) + 1.0)))
                        .toList();
    }
}
