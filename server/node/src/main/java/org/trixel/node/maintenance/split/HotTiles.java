package org.trixel.node.maintenance.split;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.math.Quantiles;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.trixel.catalog.placement.SplitSettings;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.node.maintenance.split.LoadSurvey.TileLoad;
import org.trixel.protocol.v1.NodeLoadReport;

/**
 * Hot-spot detection for the {@link AutomaticSplitter}: finds in a {@link LoadSurvey} the tiles that are too large or
 * too busy, compared with a node's fair share and the median tile, and says how small their children should be. A node
 * that is overloaded by several lesser tiles sheds the busiest of them. A pure function;
 * {@code docs/operations/growth.md} gives the thresholds.
 */
final class HotTiles {
    /** A tile of more than this part of a node's fair share of bytes is too large, within the next two bounds. */
    private static final double SHARE_OF_BYTES = 1 / 8.0;

    private static final double MIN_MEDIANS = 4;
    private static final double MAX_MEDIANS = 10;
    /** Beyond this part of a fair share no placement can be even, whatever the median. */
    private static final double MAX_SHARE = 1 / 2.0;

    private static final double SHARE_OF_LOAD = 1 / 4.0;
    /** Load calls for splits only at a site whose busiest node has this many times the median's. */
    private static final double UNEVEN_LOAD = 1.3;

    /** A node's surplus of load counts from this part of the floor, since it is a small part of all its load. */
    private static final double MIN_SURPLUS = 1 / 4.0;

    /** A smaller part of an overloaded node's load is not worth a split. That leaves a node alone which is merely slow. */
    private static final double MIN_SHARE_SHED = 1 / 16.0;

    /** Children aim this far below the limit, so that they can grow for a while before they are split in turn. */
    private static final double HEADROOM = 4;
    /** A tile that is shed need only come to a few children. */
    private static final double SHED_CHILD = 1 / 3.0;
    /** Load splits tiles down to this part of the floor. That ends the chase after one popular point. */
    private static final double MIN_FOR_LOAD = 1 / 16.0;

    /**
     * A tile to split.
     *
     * @param excess how many times over its limit it is
     * @param childBytes the size that its children should aim for
     */
    record HotTile(TileLoad tileLoad, double excess, long childBytes) {}

    private HotTiles() {}

    /** Returns the hot tiles, hottest first. */
    static List<HotTile> find(LoadSurvey survey, SplitSettings settings, ToDoubleFunction<Member> weight) {
        if (survey.nodes().isEmpty()) {
            return List.of();
        }
        double byteLimit = byteLimit(survey.nodes().values(), settings);
        Map<String, Double> loadLimits = loadLimits(survey, settings);
        double smallest = MIN_FOR_LOAD * settings.floorBytes();
        List<TileLoad> tiles = survey.tiles();
        Map<Tile, HotTile> hot = new TreeMap<>();
        tiles.forEach(
                tile -> judge(tile, byteLimit, loadLimits, smallest).ifPresent(found -> hot.put(tile.tile(), found)));
        surplusLoads(survey, settings, weight).forEach((node, surplus) -> {
            double load = requireNonNull(survey.nodes().get(node)).getLoad();
            for (TileLoad tile : toShed(tiles, node, surplus, MIN_SHARE_SHED * load)) {
                if (tile.bytes() > 2 * smallest) {
                    hot.putIfAbsent(tile.tile(), new HotTile(tile, 1, (long)
                            Math.max(SHED_CHILD * tile.bytes(), smallest)));
                }
            }
        });
        return hot.values().stream()
                .sorted(Comparator.comparingDouble(HotTile::excess).reversed())
                .toList();
    }

    /** Returns by how much each overloaded node exceeds the median of its site. */
    private static Map<Member, Double> surplusLoads(
            LoadSurvey survey, SplitSettings settings, ToDoubleFunction<Member> weight) {
        ListMultimap<String, Double> loadsBySite = ArrayListMultimap.create();
        survey.nodes()
                .forEach((node, report) -> loadsBySite.put(node.site(), report.getLoad() / weight.applyAsDouble(node)));
        Map<String, Double> medians =
                Maps.toMap(loadsBySite.keySet(), site -> Quantiles.median().compute(loadsBySite.get(site)));
        Map<Member, Double> surpluses = new LinkedHashMap<>();
        survey.nodes().forEach((node, report) -> {
            double usual = requireNonNull(medians.get(node.site())) * weight.applyAsDouble(node);
            double surplus = report.getLoad() - usual;
            if (report.getLoad() > UNEVEN_LOAD * usual
                    && surplus > MIN_SURPLUS * settings.floorLoad().toMillis() / 1e3) {
                surpluses.put(node, surplus);
            }
        });
        return surpluses;
    }

    /** Returns a node's busiest tiles, until they make up half of its surplus. The next round sees what is left. */
    private static List<TileLoad> toShed(List<TileLoad> tiles, Member node, double surplus, double minLoad) {
        ToDoubleFunction<TileLoad> loadOf = tile -> tile.loadByNode().getOrDefault(node, 0.0);
        Iterator<TileLoad> busiest = tiles.stream()
                .filter(tile -> loadOf.applyAsDouble(tile) >= minLoad)
                .sorted(Comparator.comparingDouble(loadOf).reversed())
                .iterator();
        List<TileLoad> shed = new ArrayList<>();
        for (double left = surplus / 2; left > 0 && busiest.hasNext(); left -= loadOf.applyAsDouble(shed.getLast())) {
            shed.add(busiest.next());
        }
        return shed;
    }

    private static Optional<HotTile> judge(
            TileLoad tile, double byteLimit, Map<String, Double> loadLimits, double smallest) {
        double byLoad = tile.loadBySite().entrySet().stream()
                .mapToDouble(site -> site.getValue() / loadLimits.getOrDefault(site.getKey(), Double.MAX_VALUE))
                .max()
                .orElse(0);
        double excess = Math.max(tile.bytes() / byteLimit, tile.bytes() > 2 * smallest ? byLoad : 0);
        long childBytes = (long) Math.max(tile.bytes() / excess / HEADROOM, smallest);
        return excess > 1 ? Optional.of(new HotTile(tile, excess, Math.max(childBytes, 1))) : Optional.empty();
    }

    private static double byteLimit(Collection<NodeLoadReport> nodes, SplitSettings settings) {
        double fairShare = mean(nodes, NodeLoadReport::getBytes);
        List<NodeLoadReport> withUnsplit =
                nodes.stream().filter(node -> node.getMedianBytes() > 0).toList();
        double median = withUnsplit.isEmpty() ? fairShare : median(withUnsplit, NodeLoadReport::getMedianBytes);
        double limit = Math.clamp(SHARE_OF_BYTES * fairShare, MIN_MEDIANS * median, MAX_MEDIANS * median);
        return Math.max((double) settings.floorBytes(), Math.min(limit, MAX_SHARE * fairShare));
    }

    /** Site by site, since a job runs at one. */
    private static Map<String, Double> loadLimits(LoadSurvey survey, SplitSettings settings) {
        Map<String, Double> limits = new HashMap<>();
        survey.nodes().keySet().stream()
                .collect(Collectors.groupingBy(
                        node -> node.site(), Collectors.mapping(survey.nodes()::get, Collectors.toList())))
                .forEach((site, nodes) -> {
                    double even = UNEVEN_LOAD * median(nodes, NodeLoadReport::getLoad);
                    if (nodes.stream().anyMatch(node -> node.getLoad() > even)) {
                        double floor = settings.floorLoad().toMillis() / 1e3;
                        limits.put(site, Math.max(floor, SHARE_OF_LOAD * mean(nodes, NodeLoadReport::getLoad)));
                    }
                });
        return limits;
    }

    private static double mean(Collection<NodeLoadReport> nodes, ToDoubleFunction<NodeLoadReport> figure) {
        return nodes.stream().mapToDouble(figure).average().orElseThrow();
    }

    private static double median(Collection<NodeLoadReport> nodes, ToDoubleFunction<NodeLoadReport> figure) {
        return nodes.stream().mapToDouble(figure).sorted().toArray()[(nodes.size() - 1) / 2];
    }
}
