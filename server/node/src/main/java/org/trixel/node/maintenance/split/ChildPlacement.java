package org.trixel.node.maintenance.split;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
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
 *
 * <p>The bytes of the tile's own bucket count as much as those of all times. In a large archive children hardly change a
 * node's total, so the same few nodes would get those of every split, and then all the work of a job about those days.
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

    /** For each slot, the part of their site's scans that its holders get. */
    private final double[][] scanShares = new double[TileMap.SLOTS][];

    private final double capacity;
    private final double fairBytes;
    private final double fairLoad;

    /** A tile to split, and the forecast for the chosen shape. */
    record Plan(TileLoad tileLoad, SplitForecast forecast) {}

    private static final class NodeUsage {
        final String site;
        final double capacity;
        final boolean isUp;
        final Map<Long, Long> bytesByBucket;
        double bytes;
        double load;
        /** In the bucket of the tile in hand. */
        double bucketBytes;
        /** The node's share of the children that have been placed so far, of the tile in hand. */
        double siblings;

        NodeUsage(String site, double capacity, boolean isUp, NodeLoadReport report) {
            this.site = site;
            this.capacity = capacity;
            this.isUp = isUp;
            bytes = report.getBytes() + report.getArrivingBytes();
            load = report.getLoad();
            bytesByBucket = new HashMap<>(report.getBucketBytesMap());
        }
    }

    private ChildPlacement(TileMap map, LoadSurvey survey, ToDoubleFunction<Member> weight, List<Member> spared) {
        this.map = map;
        for (Member node : map.federation().members()) {
            NodeLoadReport report = survey.nodes().getOrDefault(node, NodeLoadReport.getDefaultInstance());
            boolean isUp = survey.nodes().containsKey(node);
            usages.put(node, new NodeUsage(node.site(), Math.max(weight.applyAsDouble(node), 1e-9), isUp, report));
        }
        Arrays.setAll(
                holders,
                slot -> map.holdersOfSlot(slot).stream().map(usages::get).toArray(NodeUsage[]::new));
        Arrays.setAll(scanShares, slot -> scanShares(map.holdersOfSlot(slot), spared));
        capacity = total(usage -> usage.capacity);
        fairBytes = Math.max(total(usage -> usage.bytes) / capacity, 1e-9);
        fairLoad = Math.max(total(usage -> usage.load) / capacity, 1e-9);
    }

    /**
     * Returns a pending split for each plan.
     *
     * @param spared the nodes that leave the scans of small jobs to their site's other holder
     */
    static List<TileSplit> place(
            List<Plan> plans, TileMap map, LoadSurvey survey, ToDoubleFunction<Member> weight, List<Member> spared) {
        ChildPlacement placement = new ChildPlacement(map, survey, weight, spared);
        plans.forEach(plan -> placement.release(plan.tileLoad()));
        return plans.stream().map(placement::place).toList();
    }

    private TileSplit place(Plan plan) {
        Tile tile = plan.tileLoad().tile();
        SplitForecast forecast = plan.forecast();
        double[] shares = sharesOf(forecast);
        int[] allowed = slotsBySites.computeIfAbsent(sitesOf(map.slotOf(tile)), this::slotsAt);
        for (NodeUsage node : usages.values()) {
            node.siblings = 0;
            node.bucketBytes = node.bytesByBucket.getOrDefault(bucketOf(tile), 0L);
        }
        SlotCost cost = new SlotCost(plan.tileLoad());
        Integer[] slots = new Integer[shares.length];
        IntStream.range(0, shares.length)
                .boxed()
                .sorted(Comparator.comparingDouble(child -> -shares[child]))
                .forEachOrdered(child -> {
                    // Many slots have the same holders. Starting elsewhere each time spreads children over them.
                    int first = Math.floorMod((tile.hashCode() + child) * 0x9E3779B1, allowed.length);
                    slots[child] = cheapest(allowed, first, slot -> cost.of(slot, shares[child]));
                    charge(slots[child], plan.tileLoad(), shares[child]);
                });
        return new TileSplit(tile, forecast.shape().levels(), forecast.shape().parts(), List.of(slots), true);
    }

    /**
     * What a child of one tile costs in a slot: its holders' fullness, as multiples of their fair shares. That is
     * squared, so that an empty node does not make up for a full one. Bytes and load are weighted by how heavy the tile
     * is in each.
     */
    private final class SlotCost {
        private final double bytes;
        private final double loadAHolder;
        private final double loadPart;
        private final double fairBucketBytes;
        /** Scales a node's part of a tile so that an even spread over all nodes gives 1. */
        private final double fairSpread;

        private final double holdersASite;

        SlotCost(TileLoad tileLoad) {
            int slot = map.slotOf(tileLoad.tile());
            int copies = holders[slot].length;
            bytes = tileLoad.bytes();
            loadAHolder = tileLoad.load() / copies;
            double byLoad = loadAHolder / fairLoad;
            loadPart = byLoad == 0 ? 0 : byLoad / (byLoad + bytes / fairBytes);
            fairBucketBytes = Math.max((total(node -> node.bucketBytes) + bytes * copies) / capacity, 1e-9);
            fairSpread = capacity / copies;
            holdersASite = (double) copies / sitesOf(slot).size();
        }

        double of(int slot, double share) {
            double sum = 0;
            for (int index = 0; index < holders[slot].length; index++) {
                NodeUsage node = holders[slot][index];
                sum += node.isUp ? at(node, share, holdersASite * scanShares[slot][index]) : COST_OF_A_DOWN_NODE;
            }
            return sum;
        }

        /** @param scans how many times as often as a usual holder the node would scan the child */
        private double at(NodeUsage node, double share, double scans) {
            double full = (node.bytes + share * bytes / 2) / fairBytes / node.capacity;
            double fullInBucket = (node.bucketBytes + share * bytes / 2) / fairBucketBytes / node.capacity;
            double busy = (node.load + scans * share * loadAHolder / 2) / fairLoad / node.capacity;
            return (1 - loadPart) * (full * full + fullInBucket * fullInBucket) / 2
                    + loadPart * scans * busy * busy
                    + SPREAD * fairSpread * (node.siblings + share / 2) / node.capacity;
        }
    }

    private static int cheapest(int[] allowed, int first, IntToDoubleFunction costOf) {
        int best = allowed[first];
        double minCost = Double.MAX_VALUE;
        for (int index = 0; index < allowed.length; index++) {
            int slot = allowed[(first + index) % allowed.length];
            double cost = costOf.applyAsDouble(slot);
            if (cost < minCost) {
                minCost = cost;
                best = slot;
            }
        }
        return best;
    }

    private void charge(int slot, TileLoad tileLoad, double share) {
        long bytes = Math.round(share * tileLoad.bytes());
        for (int index = 0; index < holders[slot].length; index++) {
            NodeUsage node = holders[slot][index];
            node.bytes += bytes;
            node.bucketBytes += bytes;
            node.bytesByBucket.merge(bucketOf(tileLoad.tile()), bytes, Long::sum);
            node.load += share * tileLoad.loadBySite().getOrDefault(node.site, 0.0) * scanShares[slot][index];
            node.siblings += share;
        }
    }

    private void release(TileLoad parent) {
        for (Member holder : map.holders(parent.tile())) {
            NodeUsage node = requireNonNull(usages.get(holder));
            node.bytes = Math.max(0, node.bytes - parent.bytes());
            node.bytesByBucket.computeIfPresent(
                    bucketOf(parent.tile()), (_, bytes) -> Math.max(0, bytes - parent.bytes()));
            node.load = Math.max(0, node.load - parent.loadByNode().getOrDefault(holder, 0.0));
        }
    }

    private long bucketOf(Tile tile) {
        return map.tilings().bucketKeyOf(tile);
    }

    private static double[] scanShares(List<Member> holders, List<Member> spared) {
        return holders.stream()
                .mapToDouble(holder -> {
                    List<Member> atSite = holders.stream()
                            .filter(other -> other.site().equals(holder.site()))
                            .toList();
                    List<Member> unspared = atSite.stream()
                            .filter(other -> !spared.contains(other))
                            .toList();
                    List<Member> asked = unspared.isEmpty() ? atSite : unspared;
                    return asked.contains(holder) ? 1.0 / asked.size() : 0;
                })
                .toArray();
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
