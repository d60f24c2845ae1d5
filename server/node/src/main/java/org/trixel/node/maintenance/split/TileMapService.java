package org.trixel.node.maintenance.split;

import com.google.common.collect.Streams;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.placement.TileMap;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.TileSize;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.TimeRange;
import org.trixel.node.maintenance.split.LoadSurvey.TileLoad;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.LoadRequest;
import org.trixel.protocol.v1.MapReply;
import org.trixel.protocol.v1.MapRequest;
import org.trixel.protocol.v1.SplitShapeProto;
import org.trixel.protocol.v1.TileLoadReport;

/**
 * Serves {@code trixel map}: lists the leaves of the tile map at some place and time, with their holders and pending
 * changes from the catalog, and their sizes and loads from a fresh {@link LoadSurvey}.
 */
public final class TileMapService {
    private static final int MAX_LEAVES = 10_000;
    private static final Duration CATALOG_TIMEOUT = Duration.ofSeconds(5);

    private static final Comparator<TileLoad> LARGEST =
            Comparator.comparingLong(TileLoad::bytes).reversed().thenComparing(TileLoad::tile);

    private final PeerNetwork network;
    private final Catalog catalog;

    public TileMapService(PeerNetwork network, Catalog catalog) {
        this.network = network;
        this.catalog = catalog;
    }

    public MapReply show(MapRequest request) {
        int limit = request.getLimit();
        if (limit < 1 || limit > MAX_LEAVES) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "A map lists from 1 to %d tiles, not %d.", MAX_LEAVES, limit);
        }
        TileSelection selection = TileSelection.of(
                request.getSelection(), catalog.view().federation().tilings());
        catalog.sync(CATALOG_TIMEOUT);
        TileMap map = catalog.view().tileMap();
        List<Member> members = map.federation().members();
        LoadSurvey survey = LoadSurvey.take(network, members, loadRequest(request));
        List<TileLoad> leaves = leaves(map, survey, selection, request);
        return MapReply.newBuilder()
                .setIndex(map.index())
                .setTileLevel(map.tilings().base().level())
                .setBucketMillis(map.tilings().base().bucketMillis())
                .setSplits(map.splits().filter(split -> !split.isPending()).count())
                .setPendingSplits(map.pendingSplits().size())
                .setPendingMoves(map.moves().size())
                .setSplitting(catalog.view().splitting().encode())
                .addAllLeaves(
                        hottest(leaves, limit).map(leaf -> describe(leaf, map)).toList())
                .setHasMoreLeaves(leaves.size() > limit)
                .addAllNodes(
                        members.stream().map(node -> describe(node, survey)).toList())
                .build();
    }

    /** Asks for one tile more than the limit, to tell whether there are more. */
    private static LoadRequest loadRequest(MapRequest request) {
        LoadRequest.Builder load = LoadRequest.newBuilder().setLimit(request.getLimit() + 1);
        if (request.getSelection().hasTimes()
                || request.getSelection().hasTrixel()
                || request.getSelection().hasSize()) {
            load.setSelection(request.getSelection());
        }
        return load.build();
    }

    private static List<TileLoad> leaves(TileMap map, LoadSurvey survey, TileSelection selection, MapRequest request) {
        Map<Tile, TileLoad> leaves = new LinkedHashMap<>();
        survey.tiles().stream().filter(load -> map.isLeaf(load.tile())).forEach(load -> leaves.put(load.tile(), load));
        if (request.getSelection().hasTimes()) {
            leavesOf(selection, map)
                    .limit(request.getLimit() + 1L)
                    .forEach(tile -> leaves.putIfAbsent(tile, new TileLoad(tile, 0, Map.of())));
        }
        return List.copyOf(leaves.values());
    }

    /** Lazy, since the times may span millions of buckets. */
    private static Stream<Tile> leavesOf(TileSelection selection, TileMap map) {
        Tiling tiling = map.tilings().of(selection.size().orElse(TileSize.BASE));
        List<Trixel> trixels = selection.trixels(tiling.level());
        Stream<TimeRange> periods = selection.isTimeless()
                ? Stream.of(TimeRange.ALWAYS)
                : Stream.iterate(
                        tiling.bucketOf(selection.times().start()),
                        bucket -> bucket.start() < selection.times().end(),
                        bucket -> tiling.bucketOf(bucket.end()));
        return periods.flatMap(bucket -> trixels.stream().map(trixel -> new Tile(trixel, bucket)))
                .flatMap(base -> map.leaves(base).stream())
                .filter(selection::has);
    }

    /** The busiest take up to half of the places, and the largest the rest. */
    private static Stream<TileLoad> hottest(List<TileLoad> leaves, int limit) {
        Stream<TileLoad> busiest = leaves.stream()
                .filter(leaf -> leaf.load() > 0)
                .sorted(Comparator.comparingDouble(TileLoad::load).reversed())
                .limit(limit / 2);
        return Streams.concat(busiest, leaves.stream().sorted(LARGEST))
                .distinct()
                .limit(limit)
                .sorted(LARGEST);
    }

    private static MapReply.Leaf describe(TileLoad load, TileMap map) {
        int slot = map.slotOf(load.tile());
        MapReply.Leaf.Builder leaf = MapReply.Leaf.newBuilder()
                .setReport(TileLoadReport.newBuilder()
                        .setTile(ModelWire.encode(load.tile()))
                        .setBytes(load.bytes())
                        .setLoad(load.load()))
                .setSlot(slot)
                .addAllHolders(names(map.holdersOfSlot(slot)))
                .addAllMovingTo(names(map.moves().getOrDefault(slot, List.of())));
        map.splitOf(load.tile())
                .ifPresent(split -> leaf.setPendingSplit(
                        SplitShapeProto.newBuilder().setLevels(split.levels()).setParts(split.parts())));
        return leaf.build();
    }

    private static MapReply.Node describe(Member member, LoadSurvey survey) {
        MapReply.Node.Builder node =
                MapReply.Node.newBuilder().setName(member.name()).setSite(member.site());
        if (survey.nodes().containsKey(member)) {
            node.setReport(survey.nodes().get(member).toBuilder().clearHottest().clearLendable());
        }
        return node.build();
    }

    private static List<String> names(List<Member> members) {
        return members.stream().map(Member::name).toList();
    }
}
