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
import java.util.stream.Collectors;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;

/**
 * The goal of rebalancing: the fraction of all slots that each site should hold, and the fraction of its site's slots
 * that each node should hold, in proportion to the members' weights. Draining nodes get none. Nor do absent ones,
 * but their site keeps its share, so that they are made up for within it.
 */
final class TargetShares {
    static final int SITES_OF_A_TILE = 3;

    private final Map<String, List<Member>> nodesBySite;
    private final Map<String, Double> siteShares;
    private final Map<Member, Double> nodeShares = new HashMap<>();

    TargetShares(Federation federation) {
        nodesBySite = federation.active().stream()
                .collect(Collectors.groupingBy(
                        Member::site, LinkedHashMap::new, Collectors.toCollection(ArrayList::new)));
        Map<String, Double> room = new LinkedHashMap<>();
        nodesBySite.forEach((site, nodes) -> {
            room.put(site, nodes.stream().mapToDouble(federation::weight).sum() / copiesAt(site));
            // Others may have begun to drain since a node was marked.
            if (nodes.stream().filter(node -> !federation.isAbsent(node)).count() >= copiesAt(site)) {
                nodes.removeIf(federation::isAbsent);
            }
            nodeShares.putAll(divide(copiesAt(site), Maps.toMap(nodes, federation::weight)));
        });
        siteShares = divide(sitesOfASlot(), room);
    }

    /** The sites that have an active node. */
    Set<String> sites() {
        return nodesBySite.keySet();
    }

    List<Member> nodesAt(String site) {
        return nodesBySite.getOrDefault(site, List.of());
    }

    int sitesOfASlot() {
        return Math.min(SITES_OF_A_TILE, sites().size());
    }

    /** How many holders a slot has at a site, if it is at that site at all. */
    int copiesAt(String site) {
        return Math.min(sites().size() == 1 ? 3 : 2, nodesAt(site).size());
    }

    /** Whether a slot has as many sites as it should, and at each as many holders, all of them active. */
    boolean hasTargetShape(List<Member> holders) {
        Multiset<String> sites = HashMultiset.create(Lists.transform(holders, Member::site));
        return sites.elementSet().size() == sitesOfASlot()
                && holders.stream().allMatch(nodeShares::containsKey)
                && sites.elementSet().stream().allMatch(site -> sites.count(site) == copiesAt(site));
    }

    double of(String site) {
        return siteShares.getOrDefault(site, 0.0);
    }

    double of(Member node) {
        return nodeShares.getOrDefault(node, 0.0);
    }

    /** In proportion to the weights, except that nobody can have more than one copy of everything. */
    private static <T> Map<T, Double> divide(int copies, Map<T, Double> weights) {
        Map<T, Double> shares = new HashMap<>();
        double copiesLeft = copies;
        double weightLeft =
                weights.values().stream().mapToDouble(Double::doubleValue).sum();
        for (Map.Entry<T, Double> heaviest : weights.entrySet().stream()
                .sorted(Comparator.comparingDouble(entry -> -entry.getValue()))
                .toList()) {
            double share = Math.min(1, copiesLeft * heaviest.getValue() / weightLeft);
            shares.put(heaviest.getKey(), share);
            copiesLeft -= share;
            weightLeft -= heaviest.getValue();
        }
        return shares;
    }
}
