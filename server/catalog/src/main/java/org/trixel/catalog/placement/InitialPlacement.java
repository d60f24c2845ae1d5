package org.trixel.catalog.placement;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;

/**
 * The first assignment of the tile map's slots to a federation's initial members, by round robin: two nodes at each of
 * three sites, or three nodes if there is only one site. Every node computes it for itself, and the catalog stores only
 * the slots that have moved since. So a change to this algorithm loses data. Where racks restrict a site's choice, the
 * {@link RackDealer} makes it.
 */
final class InitialPlacement {
    private final Map<String, List<Member>> membersBySite = new LinkedHashMap<>();
    private final Map<String, Integer> turns = new HashMap<>();
    private final Map<String, List<List<Member>>> dealtOverRacks = new HashMap<>();
    private final int copiesPerSite;

    private InitialPlacement(Federation initialMembers) {
        initialMembers.sites().forEach(site -> membersBySite.put(site, initialMembers.membersAt(site)));
        copiesPerSite = membersBySite.size() == 1 ? 3 : 2;
        membersBySite.forEach((site, members) -> {
            List<List<Member>> racks = new Racks(initialMembers).group(members);
            if (racks.size() > 1 && racks.size() < members.size()) {
                dealtOverRacks.put(site, RackDealer.byTurn(racks, copiesPerSite));
            }
        });
    }

    static List<List<Member>> bySlot(Federation initialMembers) {
        InitialPlacement dealer = new InitialPlacement(initialMembers);
        CopyRule rule = CopyRule.of(initialMembers);
        List<List<Member>> table = new ArrayList<>(TileMap.SLOTS);
        for (int slot = 0; slot < TileMap.SLOTS; slot++) {
            List<Member> holders = dealer.deal(dealer.emptiestSites());
            if (!rule.isMet(holders)) {
                // Sites of a single node cannot always make up the rule. The voters' sites can.
                holders = dealer.deal(initialMembers.sites().subList(0, InitialVoters.SITES));
            }
            holders.stream().map(Member::site).distinct().forEach(site -> dealer.turns.merge(site, 1, Integer::sum));
            table.add(holders);
        }
        return List.copyOf(table);
    }

    private List<String> emptiestSites() {
        List<String> emptiest = membersBySite.keySet().stream()
                .sorted(Comparator.comparingDouble(site -> (double) turns.getOrDefault(site, 0)
                        / requireNonNull(membersBySite.get(site)).size()))
                .limit(InitialVoters.SITES)
                .toList();
        return membersBySite.keySet().stream().filter(emptiest::contains).toList();
    }

    /**
     * Nodes take turns. The distance from a site's first holder to its second changes each round, so that the whole
     * site shares the work of re-replicating a lost node.
     */
    private List<Member> deal(List<String> sites) {
        List<Member> holders = new ArrayList<>();
        for (String site : sites) {
            List<Member> members = requireNonNull(membersBySite.get(site));
            int count = members.size();
            int turn = turns.getOrDefault(site, 0);
            if (dealtOverRacks.containsKey(site)) {
                holders.addAll(dealtOverRacks.get(site).get(turn));
                continue;
            }
            holders.add(members.get(turn % count));
            for (int other = 0; other < Math.min(copiesPerSite, count) - 1; other++) {
                int distance = 1 + (turn / count + other) % (count - 1);
                holders.add(members.get((turn + distance) % count));
            }
        }
        return List.copyOf(holders);
    }
}
