package org.trixel.node.maintenance.split;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.common.math.Quantiles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.trixel.catalog.placement.TileMap;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.NodeLoadReport;
import org.trixel.protocol.v1.TileLoadReport;

/**
 * Deals one site's hot work by cost, by consistent hashing with bounded loads. A leaf stays with its holders as far as
 * they have room. Otherwise its slices go to the first nodes with room in an order that is fixed for each, so that they
 * mostly stay where they are cached. A pure function of counted work, which remembers no earlier plan
 * ({@code journal/decisions/hot-work.md}).
 */
final class LoanPlanner {
    /** A site lends only if its busiest node would otherwise have this many times the median's work. */
    private static final double UNEVEN = 1.4;

    /** A node has room up to this many times the mean. With less, more would move, and move again at each round. */
    private static final double ROOM = 1.1;

    /** The most work for one node from one slice, as a part of the mean. */
    private static final double MAX_SLICE = 1 / 3.0;

    /** A leaf with a smaller part of the mean is left to the mergers' own dealing. */
    private static final double MIN_LEAF = 1 / 16.0;

    /** A smaller surplus is not worth the copying, whatever the settings. */
    private static final double MIN_FLOOR_SECONDS = 1;

    private final TileMap map;

    /** Those that may be given work. */
    private final List<Member> nodes;

    /** The work that each has been dealt, or that cannot be moved. */
    private final Map<Member, Double> loads = new LinkedHashMap<>();

    private final Map<Tile, LeafWork> leaves = new TreeMap<>();

    /** For a weight of 1. */
    private final double mean;

    private LoanPlanner(Map<Member, NodeLoadReport> reports, List<Member> nodes, TileMap map) {
        this.map = map;
        this.nodes = nodes;
        mean = reports.values().stream().mapToDouble(NodeLoadReport::getWork).sum()
                / nodes.stream().mapToDouble(map.federation()::weight).sum();
        reports.forEach((node, report) -> loads.put(node, report.getWork()));
        Map<Tile, Map<Member, Double>> doneBy = new HashMap<>();
        reports.forEach((node, report) -> {
            for (TileLoadReport part : report.getLendableList()) {
                Tile tile = ModelWire.decode(part.getTile());
                Tile leaf = map.around(tile);
                leaves.computeIfAbsent(leaf, LeafWork::new).add(tile, part.getLoad());
                doneBy.computeIfAbsent(leaf, _ -> new HashMap<>()).merge(node, part.getLoad(), Double::sum);
            }
        });
        leaves.values()
                .removeIf(leaf -> map.isLeaf(leaf.tile())
                        && (leaf.total() < MIN_LEAF * mean
                                || holdersOf(leaf.tile()).isEmpty()));
        leaves.keySet()
                .forEach(leaf -> requireNonNull(doneBy.get(leaf))
                        .forEach((node, work) -> loads.computeIfPresent(node, (_, load) -> Math.max(0, load - work))));
        // The work of a tile that has been split since says nothing of who will be busy.
        leaves.keySet().removeIf(tile -> !map.isLeaf(tile));
    }

    /**
     * Returns the loans by leaf. There are none unless, with every leaf at its holders, some node would be far busier than
     * the median one, and by more than the floor.
     *
     * @param reports of the site's nodes that are up
     * @param spared are given only leaves that have no other holder
     */
    static Map<Tile, List<Loan>> plan(
            Map<Member, NodeLoadReport> reports, TileMap map, List<Member> spared, Duration floor) {
        List<Member> nodes = reports.keySet().stream()
                .filter(node -> !spared.contains(node) && map.federation().isActive(node))
                .toList();
        if (nodes.isEmpty()) {
            return Map.of();
        }
        LoanPlanner planner = new LoanPlanner(reports, nodes, map);
        return planner.isUneven(Math.max(MIN_FLOOR_SECONDS, floor.toMillis() / 1e3)) ? planner.deal() : Map.of();
    }

    private boolean isUneven(double floorSeconds) {
        Map<Member, Double> unlent = new HashMap<>(loads);
        leaves.forEach((tile, leaf) -> {
            List<Member> holders = holdersOf(tile);
            holders.forEach(holder -> unlent.merge(holder, leaf.total() / holders.size(), Double::sum));
        });
        unlent.replaceAll((node, load) -> load / map.federation().weight(node));
        double median =
                Quantiles.median().compute(nodes.stream().map(unlent::get).toList());
        double busiest = Collections.max(unlent.values());
        return busiest > UNEVEN * median && busiest - Math.max(median, mean) > floorSeconds;
    }

    /** Holders are filled before anything is lent, so that as little as possible moves. */
    private Map<Tile, List<Loan>> deal() {
        List<LeafWork.Slice> slices = leaves.values().stream()
                .flatMap(leaf -> leaf.slices(MAX_SLICE * mean).stream())
                .sorted(Comparator.comparingDouble(LeafWork.Slice::work).reversed())
                .toList();
        Map<Tile, List<Member>> dealt = new HashMap<>();
        for (LeafWork.Slice slice : slices) {
            dealt.put(slice.tile(), new ArrayList<>());
            give(slice, holdersOf(slice.leaf()).stream().sorted(byLoad()), dealt);
        }
        Map<Tile, List<Loan>> loans = new TreeMap<>();
        for (LeafWork.Slice slice : slices) {
            List<Member> chosen = requireNonNull(dealt.get(slice.tile()));
            if (chosen.size() < copiesOf(slice)) {
                give(slice, inFixedOrder(slice.tile()), dealt);
            }
            while (chosen.size() < copiesOf(slice)) {
                add(slice, Collections.min(nodes, byLoad()), chosen);
            }
            loans.computeIfAbsent(slice.leaf(), _ -> new ArrayList<>()).add(new Loan(slice.tile(), chosen));
        }
        loans.values()
                .forEach(all -> all.sort(
                        Comparator.comparingLong(loan -> loan.slice().period().start())));
        return loans;
    }

    private void give(LeafWork.Slice slice, Stream<Member> candidates, Map<Tile, List<Member>> dealt) {
        List<Member> chosen = requireNonNull(dealt.get(slice.tile()));
        double share = slice.work() / copiesOf(slice);
        for (Member node : candidates.toList()) {
            while (chosen.size() < copiesOf(slice) && (share == 0 || loadWith(node, share) <= ROOM * mean)) {
                add(slice, node, chosen);
            }
        }
    }

    private void add(LeafWork.Slice slice, Member node, List<Member> chosen) {
        chosen.add(node);
        loads.merge(node, slice.work() / copiesOf(slice), Double::sum);
    }

    /** More than one only for a slice that cannot be made shorter. */
    private int copiesOf(LeafWork.Slice slice) {
        return Math.max(1, (int) Math.ceil(slice.work() / (MAX_SLICE * mean)));
    }

    private double loadWith(Member node, double more) {
        return (requireNonNull(loads.get(node)) + more) / map.federation().weight(node);
    }

    private Comparator<Member> byLoad() {
        return Comparator.comparingDouble(node -> loadWith(node, 0));
    }

    /** Rendezvous hashing. */
    private Stream<Member> inFixedOrder(Tile slice) {
        return nodes.stream()
                .map(node -> Map.entry(
                        node,
                        Hashing.murmur3_32_fixed()
                                .hashLong((long) slice.hashCode() << 32
                                        ^ node.name().hashCode())
                                .asInt()))
                .sorted(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey);
    }

    /** Those that a merger would ask. */
    private List<Member> holdersOf(Tile leaf) {
        List<Member> up = map.holders(leaf).stream().filter(loads::containsKey).toList();
        List<Member> unspared = up.stream().filter(nodes::contains).toList();
        return unspared.isEmpty() ? up : unspared;
    }
}
