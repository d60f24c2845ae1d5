package org.trixel.catalog.rebalance;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.trixel.catalog.placement.TileMap;
import org.trixel.model.federation.Member;

/**
 * A mutable copy of the tile map's table of holders, on which {@link RebalancePlanner} works. It keeps up to date the
 * counts by which moves are chosen: slots by node and by site, by pair of nodes, and by stretch of neighbouring slots.
 */
final class SlotTableDraft {
    /** A period's trixels have consecutive slots, and each node should have an even part of every period. */
    private static final int STRETCH = 64;

    /** About {@code SLOTS} over the golden ratio, which scatters slots best. */
    private static final int STRIDE = 2531;

    private static final int INVERSE_STRIDE = BigInteger.valueOf(STRIDE)
            .modInverse(BigInteger.valueOf(TileMap.SLOTS))
            .intValue();

    private record Stretch(Member node, int number) {}

    private record HolderPair(Member one, Member other) {}

    private final List<List<Member>> table = new ArrayList<>(Collections.nCopies(TileMap.SLOTS, List.of()));
    private final Map<Member, BitSet> turnsByNode = new HashMap<>();
    private final Multiset<Member> slotsByNode = HashMultiset.create();
    private final Multiset<String> slotsBySite = HashMultiset.create();
    private final Multiset<String> copiesBySite = HashMultiset.create();
    private final Multiset<Member> firsts = HashMultiset.create();
    private final Multiset<Stretch> stretches = HashMultiset.create();
    private final Multiset<HolderPair> pairs = HashMultiset.create();

    /** As the map will be after its pending moves. */
    SlotTableDraft(TileMap map) {
        slots().forEach(slot -> set(slot, map.moves().getOrDefault(slot, map.holdersOfSlot(slot))));
    }

    /** All slots, in an order that scatters neighbours. */
    static IntStream slots() {
        return IntStream.range(0, TileMap.SLOTS).map(SlotTableDraft::slotAt);
    }

    /** A node's slots, in the order of {@link #slots}. */
    IntStream slotsOf(Member node) {
        return turnsByNode.getOrDefault(node, new BitSet()).stream().map(SlotTableDraft::slotAt);
    }

    /** A node's slots that none of some others holds as well. */
    IntStream slotsOfButNot(Member node, List<Member> others) {
        BitSet turns = (BitSet) turnsByNode.getOrDefault(node, new BitSet()).clone();
        others.forEach(other -> turns.andNot(turnsByNode.getOrDefault(other, new BitSet())));
        return turns.stream().map(SlotTableDraft::slotAt);
    }

    List<Member> holders(int slot) {
        return table.get(slot);
    }

    List<Member> holdersAt(int slot, String site) {
        return holders(slot).stream()
                .filter(holder -> holder.site().equals(site))
                .toList();
    }

    int copiesAt(int slot, String site) {
        return Collections.frequency(Lists.transform(holders(slot), Member::site), site);
    }

    /** The nodes of a site that hold a slot, draining ones too. */
    List<Member> nodesAt(String site) {
        return slotsByNode.elementSet().stream()
                .filter(node -> node.site().equals(site))
                .sorted(Comparator.comparing(Member::name))
                .toList();
    }

    int load(Member node) {
        return slotsByNode.count(node);
    }

    /** The sum of its nodes' loads. */
    int load(String site) {
        return copiesBySite.count(site);
    }

    /** How many slots have a holder at a site. */
    int slotsAt(String site) {
        return slotsBySite.count(site);
    }

    /** In how many slots it is its site's first holder, which jobs ask first. */
    int firsts(Member node) {
        return firsts.count(node);
    }

    /** How many slots a node has in common with each of some others at its site, added up. */
    int inCommon(Member node, List<Member> others) {
        return others.stream()
                .mapToInt(other -> pairs.count(new HolderPair(node, other)))
                .sum();
    }

    /** How many slots a node has in the stretch around one. */
    int near(Member node, int slot) {
        return stretches.count(new Stretch(node, slot / STRETCH));
    }

    void set(int slot, List<Member> holders) {
        count(slot, -1);
        table.set(slot, holders);
        count(slot, 1);
    }

    private void count(int slot, int step) {
        List<Member> holders = holders(slot);
        for (int place = 0; place < holders.size(); place++) {
            Member node = holders.get(place);
            add(slotsByNode, node, step);
            add(copiesBySite, node.site(), step);
            add(stretches, new Stretch(node, slot / STRETCH), step);
            turnsByNode.computeIfAbsent(node, _ -> new BitSet()).set(slot * INVERSE_STRIDE % TileMap.SLOTS, step > 0);
            boolean isFirstAtSite = true;
            for (int other = 0; other < holders.size(); other++) {
                if (other != place && holders.get(other).site().equals(node.site())) {
                    add(pairs, new HolderPair(node, holders.get(other)), step);
                    isFirstAtSite &= other > place;
                }
            }
            if (isFirstAtSite) {
                add(slotsBySite, node.site(), step);
                add(firsts, node, step);
            }
        }
    }

    private static <T> void add(Multiset<T> counts, T key, int step) {
        if (step > 0) {
            counts.add(key);
        } else {
            counts.remove(key);
        }
    }

    private static int slotAt(int turn) {
        return turn * STRIDE % TileMap.SLOTS;
    }
}
