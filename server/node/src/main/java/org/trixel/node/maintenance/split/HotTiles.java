package org.trixel.node.maintenance.split;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.trixel.catalog.placement.SplitSettings;
import org.trixel.node.maintenance.split.LoadSurvey.TileLoad;
import org.trixel.protocol.v1.NodeLoadReport;

/**
 * Hot-spot detection for the {@link AutomaticSplitter}: finds in a {@link LoadSurvey} the tiles that are too large or
 * too busy, compared with a node's fair share and the median tile, and says how small their children should be. A pure
 * function; {@code docs/growth.md} gives the thresholds.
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

    /** Children aim this far below the limit, so that they can grow for a while before they are split in turn. */
    private static final double HEADROOM = 4;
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
    static List<HotTile> find(LoadSurvey survey, SplitSettings settings) {
        if (survey.nodes().isEmpty()) {
            return List.of();
        }
        double byteLimit = byteLimit(survey.nodes().values(), settings);
        Map<String, Double> loadLimits = loadLimits(survey, settings);
        double smallest = MIN_FOR_LOAD * settings.floorBytes();
        return survey.tiles().stream()
                .flatMap(tile -> judge(tile, byteLimit, loadLimits, smallest).stream())
                .sorted(Comparator.comparingDouble(HotTile::excess).reversed())
                .toList();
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
