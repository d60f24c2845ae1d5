package org.trixel.node.maintenance.split;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.placement.TileSplit;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.node.maintenance.split.LoadSurvey.TileLoad;
import org.trixel.protocol.v1.NodeLoadReport;

/**
 * Greedy placement of the children of a split: takes them largest first, and gives each the slot whose holders have the
 * fewest bytes, load and siblings for their weight. Only slots at the parent's sites are considered, so that filling
 * the children sends nothing between sites. A pure function.
 */
final class ChildPlacement {
    /** One job tends to read all of a tile's children, so spreading them counts beside evening out the nodes. */
    private static final double SPREAD = 1;

    private static final double COST_OF_A_DOWN_NODE = 1e6;
    /** Empty children are spread too, since they may yet fill. Each counts as this part of a mean one. */
    private static final double MIN_CHILD_SHARE = 0.1;

    private final TileMap map;
    private final Map<Member, NodeUsage> usages = new HashMap<>();
    private final Map<Set<String>, int[]> slotsBySites = new HashMap<>();
    private final NodeUsage[][] holders = new NodeUsage[TileMap.SLOTS][];
    private final double capacity;
    private final double fairBytes;
    private final double fairLoad;

    /** A tile to split, and the forecast for the chosen shape. */
    record Plan(TileLoad tileLoad, SplitForecast forecast) {}

    private static final class NodeUsage {
        final String site;
        final double capacity;
        final boolean isUp;
        double bytes;
        double load;
        /** The node's share of the children that have been placed so far, of the tile in hand. */
        double siblings;

        NodeUsage(String site, double capacity, boolean isUp, NodeLoadReport report) {
            this.site = site;
            this.capacity = capacity;
            this.isUp = isUp;
            bytes = report.getBytes() + report.getArrivingBytes();
            load = report.getLoad();
        }
    }

    private ChildPlacement(TileMap map, LoadSurvey survey, ToDoubleFunction<Member> weight) {
        this.map = map;
        for (Member node : map.federation().members()) {
            NodeLoadReport report = survey.nodes().getOrDefault(node, NodeLoadReport.getDefaultInstance());
            boolean isUp = survey.nodes().containsKey(node);
            usages.put(node, new NodeUsage(node.site(), Math.max(weight.applyAsDouble(node), 1e-9), isUp, report));
        }
        Arrays.setAll(
                holders,
                slot -> map.holdersOfSlot(slot).stream().map(usages::get).toArray(NodeUsage[]::new));
        capacity = total(usage -> usage.capacity);
        fairBytes = Math.max(total(usage -> usage.bytes) / capacity, 1e-9);
        fairLoad = Math.max(total(usage -> usage.load) / capacity, 1e-9);
    }

    /** Returns a pending split for each plan. */
    static List<TileSplit> place(List<Plan> plans, TileMap map, LoadSurvey survey, ToDoubleFunction<Member> weight) {
        ChildPlacement placement = new ChildPlacement(map, survey, weight);
        plans.forEach(plan -> placement.charge(map.slotOf(plan.tileLoad().tile()), plan.tileLoad(), -1));
        return plans.stream().map(placement::place).toList();
    }

    private TileSplit place(Plan plan) {
        Tile tile = plan.tileLoad().tile();
        SplitForecast forecast = plan.forecast();
        double[] shares = sharesOf(forecast);
        int[] allowed = slotsBySites.computeIfAbsent(sitesOf(map.slotOf(tile)), this::slotsAt);
        ToDoubleFunction<NodeUsage> cost = costFor(plan.tileLoad());
        usages.values().forEach(usage -> usage.siblings = 0);
        Integer[] slots = new Integer[shares.length];
        IntStream.range(0, shares.length)
                .boxed()
                .sorted(Comparator.comparingDouble(child -> -shares[child]))
                .forEachOrdered(child -> {
                    // Many slots have the same holders. Starting elsewhere each time spreads children over them.
                    int first = Math.floorMod((tile.hashCode() + child) * 0x9E3779B1, allowed.length);
                    slots[child] = cheapest(allowed, first, cost, shares[child] * SPREAD * fairSpread(tile));
                    charge(slots[child], plan.tileLoad(), shares[child]);
                });
        return new TileSplit(tile, forecast.shape().levels(), forecast.shape().parts(), List.of(slots), true);
    }

    /**
     * Returns the cost of a node: its fullness, as a multiple of its fair share. Bytes and load are weighted by how
     * heavy the tile is in each.
     */
    private ToDoubleFunction<NodeUsage> costFor(TileLoad tileLoad) {
        double byLoad = tileLoad.load() / holders[map.slotOf(tileLoad.tile())].length / fairLoad;
        double loadPart = byLoad == 0 ? 0 : byLoad / (byLoad + tileLoad.bytes() / fairBytes);
        double spread = SPREAD * fairSpread(tileLoad.tile());
        return node ->
                (1 - loadPart) * node.bytes / fairBytes + loadPart * node.load / fairLoad + spread * node.siblings;
    }

    private int cheapest(int[] allowed, int first, ToDoubleFunction<NodeUsage> cost, double added) {
        int best = allowed[first];
        double minCost = Double.MAX_VALUE;
        for (int index = 0; index < allowed.length; index++) {
            int slot = allowed[(first + index) % allowed.length];
            double sum = 0;
            for (NodeUsage node : holders[slot]) {
                sum += node.isUp ? (cost.applyAsDouble(node) + added / 2) / node.capacity : COST_OF_A_DOWN_NODE;
            }
            if (sum < minCost) {
                minCost = sum;
                best = slot;
            }
        }
        return best;
    }

    private void charge(int slot, TileLoad tileLoad, double share) {
        for (NodeUsage node : holders[slot]) {
            long holdersAtSite = Arrays.stream(holders[slot])
                    .filter(other -> other.site.equals(node.site))
                    .count();
            node.bytes += share * tileLoad.bytes();
            node.load += share * tileLoad.loadBySite().getOrDefault(node.site, 0.0) / holdersAtSite;
            node.siblings += share;
        }
    }

    /** Scales a node's part of a tile so that an even spread over all nodes gives 1. */
    private double fairSpread(Tile tile) {
        return capacity / holders[map.slotOf(tile)].length;
    }

    private double total(ToDoubleFunction<NodeUsage> figure) {
        return usages.values().stream().mapToDouble(figure).sum();
    }

    private static double[] sharesOf(SplitForecast forecast) {
        double lightest = MIN_CHILD_SHARE / forecast.children().size();
        return forecast.children().stream()
                .mapToDouble(bytes -> Math.max(lightest, (double) bytes / Math.max(forecast.bytes(), 1)))
                .toArray();
    }

    /** Returns the slots at exactly these sites, leaving out those that are being moved if there are others. */
    private int[] slotsAt(Set<String> sites) {
        int[] all = IntStream.range(0, TileMap.SLOTS)
                .filter(slot -> sitesOf(slot).equals(sites))
                .toArray();
        int[] settled = Arrays.stream(all)
                .filter(slot -> !map.moves().containsKey(slot))
                .toArray();
        return settled.length > 0 ? settled : all;
    }

    private Set<String> sitesOf(int slot) {
        return map.holdersOfSlot(slot).stream().map(Member::site).collect(Collectors.toSet());
    }
}
