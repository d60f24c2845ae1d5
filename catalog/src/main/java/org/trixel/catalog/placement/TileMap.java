package org.trixel.catalog.placement;

import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;

/**
 * Gives each tile its <i>holders</i>, for all datasets alike: two nodes at each of three sites, or three nodes if there
 * is only one site. A tile falls into a slot by a fixed hash, and a table lists each slot's holders. Immutable.
 *
 * <p>Stored data is found by this map, so a change to the hash or to the table's construction loses it.
 */
public final class TileMap {
    public static final int SLOTS = 4096;

    private final Map<String, List<Member>> membersBySite = new LinkedHashMap<>();
    private final List<List<Member>> holdersBySlot = new ArrayList<>(SLOTS);

    private TileMap(Federation federation) {
        List<String> sites = federation.sites();
        sites.forEach(site -> membersBySite.put(site, federation.membersAt(site)));
        CopyRule rule = CopyRule.of(federation);
        Map<String, Integer> turns = new HashMap<>();
        for (int slot = 0; slot < SLOTS; slot++) {
            List<Member> holders = deal(emptiestSites(turns), turns);
            if (!rule.isMet(holders)) {
                // Sites of a single node cannot always make up the rule. The voters' sites can.
                holders = deal(sites.subList(0, Voters.SITES), turns);
            }
            holders.stream().map(Member::site).distinct().forEach(site -> turns.merge(site, 1, Integer::sum));
            holdersBySlot.add(holders);
        }
    }

    public static TileMap of(Federation federation) {
        return new TileMap(federation);
    }

    /** Site by site. The first at each site is spread evenly over its nodes, and so is the one to ask first. */
    public List<Member> holders(Tile tile) {
        return holdersBySlot.get(slotOf(tile));
    }

    public List<Member> holdersOfSlot(int slot) {
        return holdersBySlot.get(slot);
    }

    /** Every node of a site: the tile's holders first, then the others in the order in which they should stand in. */
    public List<Member> candidates(Tile tile, String site) {
        List<Member> members = new ArrayList<>(membersBySite.getOrDefault(site, List.of()));
        List<Member> candidates = new ArrayList<>(holders(tile));
        candidates.removeIf(holder -> !holder.site().equals(site));
        members.removeAll(candidates);
        Collections.rotate(members, slotOf(tile));
        candidates.addAll(members);
        return candidates;
    }

    /** A period's trixels take consecutive slots, which spreads even a single period evenly. */
    public static int slotOf(Tile tile) {
        long first = Hashing.murmur3_32_fixed().hashLong(tile.period().start()).asInt();
        return Math.floorMod(first + tile.trixel().id(), SLOTS);
    }

    private List<String> emptiestSites(Map<String, Integer> turns) {
        List<String> emptiest = membersBySite.keySet().stream()
                .sorted(Comparator.comparingDouble(site -> (double) turns.getOrDefault(site, 0)
                        / membersBySite.get(site).size()))
                .limit(Voters.SITES)
                .toList();
        return membersBySite.keySet().stream().filter(emptiest::contains).toList();
    }

    /** Nodes take turns. A twin's distance from the first changes each round, so a whole site shares a node's refill. */
    private List<Member> deal(List<String> sites, Map<String, Integer> turns) {
        int copiesPerSite = membersBySite.size() == 1 ? 3 : 2;
        List<Member> holders = new ArrayList<>();
        for (String site : sites) {
            List<Member> members = membersBySite.get(site);
            int count = members.size();
            int turn = turns.getOrDefault(site, 0);
            holders.add(members.get(turn % count));
            for (int twin = 0; twin < Math.min(copiesPerSite, count) - 1; twin++) {
                int distance = 1 + (turn / count + twin) % (count - 1);
                holders.add(members.get((turn + distance) % count));
            }
        }
        return List.copyOf(holders);
    }
}
