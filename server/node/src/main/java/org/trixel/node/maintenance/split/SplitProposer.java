package org.trixel.node.maintenance.split;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.placement.TileSplit;
import org.trixel.catalog.placement.TimelessPlacement;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.SparedVoters;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.LoadRequest;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.SplitEstimateReply;
import org.trixel.protocol.v1.SplitEstimateRequest;

/**
 * The steps that {@link AutomaticSplitter} and {@link ManualSplit} share: survey the nodes' load, have a holder
 * estimate each split, place the children, and propose the splits to the catalog, where they become pending.
 */
final class SplitProposer {
    private static final Logger LOG = LoggerFactory.getLogger(SplitProposer.class);

    /** The limit on splits that are begun together. */
    static final int MAX_AT_ONCE = 32;

    /** Keeps a node's report under a kilobyte. Further hot tiles come up in later rounds. */
    private static final int TILES_PER_REPORT = 8;

    private static final Duration CATALOG_TIMEOUT = Duration.ofSeconds(10);

    private final PeerNetwork network;
    private final Catalog catalog;

    SplitProposer(PeerNetwork network, Catalog catalog) {
        this.network = network;
        this.catalog = catalog;
    }

    LoadSurvey survey(TileMap map) {
        LoadRequest request = LoadRequest.newBuilder()
                .setLimit(TILES_PER_REPORT)
                .setWithTimeless(TimelessPlacement.isIn(catalog.view().format()))
                .build();
        return LoadSurvey.take(network, map.federation().members(), request);
    }

    /**
     * Asks a holder of each tile for a forecast of each shape. A tile is left out if none of its holders answers, or
     * has any of its cells.
     */
    Map<Tile, List<SplitForecast>> estimate(List<Tile> tiles, Function<Tile, List<SplitShape>> shapes, TileMap map) {
        Map<Tile, List<SplitForecast>> forecasts = new ConcurrentHashMap<>();
        TaskGroup.forEach(
                tiles,
                tile -> map.holders(tile).stream()
                        .sorted(Comparator.comparing(network::isSuspect))
                        .flatMap(holder -> estimateAt(holder, tile, shapes.apply(tile)).stream())
                        .findFirst()
                        .ifPresent(found -> forecasts.put(tile, found)));
        return forecasts;
    }

    /**
     * Places the children and begins the splits. Estimating takes a while, so this goes by the newest map, and a survey
     * of its own. It fails with {@code STALE_MAP} if the map changes too.
     *
     * @param check may refuse the plans, given the very map that they would change
     */
    void begin(List<ChildPlacement.Plan> plans, BiConsumer<List<ChildPlacement.Plan>, TileMap> check) {
        TileMap map = catalog.view().tileMap();
        List<ChildPlacement.Plan> open = plans.stream()
                .filter(plan -> map.splitOf(plan.tileLoad().tile()).isEmpty())
                .toList();
        if (!open.isEmpty()) {
            check.accept(open, map);
            Federation nodes = map.federation();
            List<Member> spared = nodes.sites().stream()
                    .flatMap(site -> SparedVoters.at(site, catalog.view()).stream())
                    .toList();
            List<TileSplit> splits = ChildPlacement.place(
                    open, map, surveyFor(open, map), node -> nodes.isActive(node) ? nodes.weight(node) : 0, spared);
            catalog.tileMapWriter().begin(map, Map.of(), splits, CATALOG_TIMEOUT);
            splits.forEach(split -> LOG.info(
                    "Splitting {} by {} levels and into {} parts", split.tile(), split.levels(), split.parts()));
        }
    }

    private LoadSurvey surveyFor(List<ChildPlacement.Plan> plans, TileMap map) {
        LoadRequest.Builder request = LoadRequest.newBuilder().setWithTimeless(true);
        plans.stream()
                .map(plan -> map.tilings().bucketKeyOf(plan.tileLoad().tile()))
                .distinct()
                .forEach(request::addBuckets);
        return LoadSurvey.take(network, map.federation().members(), request.build());
    }

    private Optional<List<SplitForecast>> estimateAt(Member holder, Tile tile, List<SplitShape> shapes) {
        SplitEstimateRequest request = SplitEstimateRequest.newBuilder()
                .setTile(ModelWire.encode(tile))
                .addAllShapes(shapes.stream().map(SplitShape::encode).toList())
                .build();
        try {
            SplitEstimateReply reply = network.call(holder, PeersGrpc.getEstimateSplitMethod(), request);
            return Optional.of(IntStream.range(0, shapes.size())
                            .mapToObj(index -> new SplitForecast(
                                    shapes.get(index),
                                    reply.getBytes(),
                                    reply.getShapes(index).getBytesList(),
                                    reply.getShapes(index).getSlices()))
                            .toList())
                    .filter(_ -> reply.getBytes() > 0);
        } catch (TrixelException _) {
            return Optional.empty();
        }
    }
}
