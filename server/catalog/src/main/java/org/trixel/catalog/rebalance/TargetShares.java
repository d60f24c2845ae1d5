package org.trixel.catalog.rebalance;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.trixel.catalog.placement.Racks;
import org.trixel.catalog.placement.TileMap;
import org.trixel.model.federation.Feature;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;

/**
 * The goal of rebalancing: how many of a slot's copies each site should hold on average, and what part of its site's
 * each node should, in proportion to the members' weights. Draining nodes get none. Nor do absent ones, but their site
 * keeps its share, so that they are made up for within it. A rack has no slot twice while another lacks it, so the nodes
 * of small racks get more than their weights say if one rack is most of their site.
 *
 * <p>A slot has as many copies as the three largest sites would keep. Further sites share those, and the
 * {@link WholeSites} get some of every slot, whatever their weights.
 */
final class TargetShares {
    static final int SITES_THAT_ADD_COPIES = 3;

    private final Federation federation;
    private final Racks racks;
    private final Map<String, Integer> rackCounts = new HashMap<>();
    private final Map<String, List<Member>> nodesBySite;
    private final Map<String, Double> siteWeights = new LinkedHashMap<>();
    private final Map<String, Double> siteShares;
    private final Map<String, Integer> fewestCopies = new HashMap<>();
    private final Map<String, Integer> keptCopies = new HashMap<>();
    private final Map<Member, Double> nodeShares = new HashMap<>();
    private final int copiesOfASlot;
    private boolean isFilling;
    private boolean awaitsFinalize;

    TargetShares(TileMap map, int format) {
        this(map.federation());
        if (map.federation().sites().size() <= SITES_THAT_ADD_COPIES) {
            return;
        }
        SiteHoldings holdings = new SiteHoldings(map);
        if (sites().size() > SITES_THAT_ADD_COPIES) {
            fewestCopies.clear();
            fewestCopies.putAll(WholeSites.choose(siteShares, this::copiesAt, copiesOfASlot, holdings));
            siteShares.putAll(divide(copiesOfASlot, siteWeights, this::fewestAt, this::copiesAt));
        }
        isFilling = sites().stream().anyMatch(site -> holdings.depth(site) < fewestAt(site));
        awaitsFinalize = !Feature.WHOLE_SITES.isIn(format)
                && sites().size() > SITES_THAT_ADD_COPIES
                && (isFilling || copiesOfASlot > SITES_THAT_ADD_COPIES);
        if (isFilling && !awaitsFinalize) {
            holdings.sites().forEach(site -> keptCopies.put(site, holdings.depth(site)));
        }
    }

    /** By the weights alone. */
    TargetShares(Federation federation) {
        this.federation = federation;
        racks = new Racks(federation);
        nodesBySite = federation.active().stream()
                .collect(Collectors.groupingBy(
                        Member::site, LinkedHashMap::new, Collectors.toCollection(ArrayList::new)));
        nodesBySite.forEach((site, nodes) -> {
            siteWeights.put(site, nodes.stream().mapToDouble(federation::weight).sum());
            // Others may have begun to drain since a node was marked.
            if (nodes.stream().filter(node -> !federation.isAbsent(node)).count() >= copiesAt(site)) {
                nodes.removeIf(federation::isAbsent);
            }
            divideOverRacks(site, racks.group(nodes));
            fewestCopies.put(site, copiesAt(site));
        });
        copiesOfASlot = sites().stream()
                .map(this::copiesAt)
                .sorted(Comparator.reverseOrder())
                .limit(SITES_THAT_ADD_COPIES)
                .reduce(0, Integer::sum);
        siteShares = divide(copiesOfASlot, siteWeights, _ -> 0, this::copiesAt);
    }

    private void divideOverRacks(String site, List<List<Member>> siteRacks) {
        rackCounts.put(site, siteRacks.size());
        int spare = Math.max(0, copiesAt(site) - siteRacks.size());
        Map<List<Member>, Double> weights = Maps.toMap(
                siteRacks, rack -> rack.stream().mapToDouble(federation::weight).sum());
        divide(copiesAt(site), weights, _ -> Math.min(1, spare), rack -> Math.min(1 + spare, rack.size()))
                .forEach((rack, share) -> nodeShares.putAll(
                        rack.size() == 1
                                ? Map.of(rack.getFirst(), share)
                                : divide(share, Maps.toMap(rack, federation::weight), _ -> 0, _ -> 1)));
    }

    Racks racks() {
        return racks;
    }

    boolean isAbsent(Member node) {
        return federation.isAbsent(node);
    }

    /** Whether two of the site's nodes that should have slots stand in one rack. */
    boolean sharesRacks(String site) {
        return rackCounts.getOrDefault(site, 0) < nodesAt(site).size();
    }

    boolean hasRackForEachCopy(String site) {
        return rackCounts.getOrDefault(site, 0) >= copiesAt(site);
    }

    boolean standInEveryRack(String site, List<Member> here) {
        return racks.count(here) >= rackCounts.getOrDefault(site, 0);
    }

    /** In how many more racks a slot's holders at a site could stand than they do. */
    int racksLacking(String site, List<Member> here) {
        return sharesRacks(site)
                ? Math.max(0, Math.min(here.size(), rackCounts.getOrDefault(site, 0)) - racks.count(here))
                : 0;
    }

    /** Likewise, for all the sites together. */
    int racksLacking(List<Member> holders) {
        return holders.stream()
                .filter(node -> sharesRacks(node.site()))
                .collect(Collectors.groupingBy(Member::site))
                .entrySet()
                .stream()
                .mapToInt(site -> racksLacking(site.getKey(), site.getValue()))
                .sum();
    }

    /** Whether there are over three sites, and one that should be whole has yet to get some slots. */
    boolean isFilling() {
        return isFilling;
    }

    /**
     * Whether each slot stays at three sites until the upgrade is finalized, and leaves only one that is drained. The
     * earlier release cannot move a slot that is at four active sites.
     */
    boolean awaitsFinalize() {
        return awaitsFinalize;
    }

    /** The sites that have an active node. */
    Set<String> sites() {
        return nodesBySite.keySet();
    }

    List<Member> nodesAt(String site) {
        return nodesBySite.getOrDefault(site, List.of());
    }

    int copiesOfASlot() {
        return copiesOfASlot;
    }

    /** How many holders a slot has at a site, at most. */
    int copiesAt(String site) {
        return Math.min(sites().size() == 1 ? 3 : 2, nodesAt(site).size());
    }

    /** How many holders every slot should have at a site, at least. */
    int fewestAt(String site) {
        return fewestCopies.getOrDefault(site, 0);
    }

    /** How many of a slot's holders a site may not give up now. While others are being filled, it stands in for them. */
    int keptAt(String site) {
        return Math.max(fewestAt(site), keptCopies.getOrDefault(site, 0));
    }

    /** Whether a slot has as many holders as it should, in all and at each site, and all of them active. */
    boolean hasTargetShape(List<Member> holders) {
        Multiset<String> sites = HashMultiset.create(Lists.transform(holders, Member::site));
        return holders.size() == copiesOfASlot
                && holders.stream().allMatch(nodeShares::containsKey)
                && sites().stream()
                        .allMatch(site -> sites.count(site) >= fewestAt(site) && sites.count(site) <= copiesAt(site));
    }

    double of(String site) {
        return siteShares.getOrDefault(site, 0.0);
    }

    /** The fraction of its site's copies. */
    double of(Member node) {
        return nodeShares.getOrDefault(node, 0.0) / Math.max(1, copiesAt(node.site()));
    }

    /** In proportion to the weights, as far as each one's bounds allow. The result has the order of the weights. */
    private static <T> Map<T, Double> divide(
            double copies, Map<T, Double> weights, ToIntFunction<T> least, ToIntFunction<T> most) {
        double total =
                weights.values().stream().mapToDouble(Double::doubleValue).sum();
        Map<T, Double> shares = new LinkedHashMap<>(Maps.transformValues(weights, weight -> copies * weight / total));
        Map<T, Double> over = Maps.filterEntries(shares, each -> each.getValue() > most.applyAsInt(each.getKey()));
        Map<T, Double> under = Maps.filterEntries(shares, each -> each.getValue() < least.applyAsInt(each.getKey()));
        double bounded = shares.entrySet().stream()
                .mapToDouble(each ->
                        Math.clamp(each.getValue(), least.applyAsInt(each.getKey()), most.applyAsInt(each.getKey())))
                .sum();
        // If the bounds leave copies over, the other shares can only grow, so those at their most stay there.
        Map<T, Integer> fixed = under.isEmpty() || (bounded < copies && !over.isEmpty())
                ? Maps.toMap(over.keySet(), most::applyAsInt)
                : Maps.toMap(under.keySet(), least::applyAsInt);
        if (!fixed.isEmpty()) {
            double left =
                    copies - fixed.values().stream().mapToInt(Integer::intValue).sum();
            shares.putAll(divide(left, Maps.filterKeys(weights, key -> !fixed.containsKey(key)), least, most));
            shares.putAll(Maps.transformValues(fixed, Integer::doubleValue));
        }
        return shares;
    }
}
