package org.trixel.node.maintenance.split;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.placement.TileSplit;
import org.trixel.model.dataset.TileSize;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
import org.trixel.node.maintenance.split.LoadSurvey.TileLoad;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.Witnesses;
import org.trixel.piece.DerivedPiece;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.v1.LoadRequest;
import org.trixel.protocol.v1.NodeLoadReport;
import org.trixel.protocol.v1.Progress;
import org.trixel.protocol.v1.SplitRequest;
import org.trixel.protocol.v1.TileSelectionProto;

/**
 * Serves one {@code trixel split} command. It checks the request against {@link SplitLimits}, begins the splits through
 * a {@link SplitProposer}, and streams progress until jobs use the children. It only watches that part: repair fills
 * the children and the maintenance controller switches them over, so splits that were begun go on if this call ends.
 */
public final class ManualSplit {
    private static final Duration CATALOG_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration PAUSE = Duration.ofMillis(300);

    private final PeerNetwork network;
    private final Catalog catalog;
    private final SplitProposer proposer;
    private final List<Tile> tiles;
    private final SplitShape shape;
    private final IdleTimeout idleTimeout;
    /** The bytes of all copies of a tile's children. */
    private final Map<Tile, Long> expected = new HashMap<>();

    /**
     * The tiles whose split was begun or seen pending. If one then has no split, that was cancelled, and would be
     * again.
     */
    private final Set<Tile> begun = new HashSet<>();

    private boolean hasProposed;

    private record State(long switched, long arrivedBytes) {}

    public ManualSplit(PeerNetwork network, Catalog catalog, SplitRequest request) {
        this.network = network;
        this.catalog = catalog;
        proposer = new SplitProposer(network, catalog);
        tiles = request.getTilesList().stream()
                .map(ModelWire::decode)
                .distinct()
                .toList();
        shape = SplitShape.of(request.getShape());
        idleTimeout = new IdleTimeout(Duration.ofMillis(request.getTimeoutMillis()));
    }

    public void run(Consumer<Progress> replies) {
        catalog.sync(CATALOG_TIMEOUT);
        tiles.forEach(this::check);
        SplitLimits.checkPeriods(tiles, shape, catalog.view());
        try {
            splitAll(replies);
            new Witnesses(network, catalog.view()).awaitSafe(idleTimeout.left());
        } catch (TrixelException e) {
            throw hasProposed
                    ? e.afterChange(
                            "The splits of %d of %d tiles were begun, and go on.".formatted(begun.size(), tiles.size()))
                    : e;
        }
    }

    private void splitAll(Consumer<Progress> replies) {
        State last = new State(0, 0);
        double shown = 0;
        while (last.switched() < tiles.size()) {
            beginSome(catalog.view().tileMap());
            InterruptibleWaits.sleep(PAUSE);
            TileMap map = catalog.view().tileMap();
            State now = new State(tiles.stream().filter(map::isSplit).count(), arrivedBytes(map));
            // Only what the operator can see counts, since bytes may arrive for other reasons.
            double fraction = fraction(now, map);
            if (fraction > shown || now.switched() > last.switched()) {
                shown = fraction;
                idleTimeout.progressed();
                replies.accept(Progress.newBuilder().setFraction(fraction).build());
            } else if (idleTimeout.isOver()) {
                throw stalled(now);
            }
            last = now;
        }
    }

    private void check(Tile tile) {
        TileMap map = catalog.view().tileMap();
        shape.childrenOf(tile);
        if (map.tilings().sizeOf(tile) != TileSize.BASE) {
            catalog.requireFormat(Feature.LONG_TILES, "A split of long tiles", CATALOG_TIMEOUT);
        }
        if (shape.parts() > 1 && !map.tilings().splitsInTime(tile)) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "Long tiles can be split only in space.");
        }
        if (!map.isLeaf(tile) && !map.isSplit(tile)) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "The map has no tile of trixel %d with that period. `trixel map` lists those that it has.",
                    tile.trixel().id());
        }
    }

    private void checkNoneCancelled(TileMap map) {
        for (Tile tile : tiles) {
            if (map.splitOf(tile).isPresent()) {
                begun.add(tile);
            } else if (begun.contains(tile) && hasNoSplit(tile)) {
                throw new TrixelException(
                        ErrorCode.DATA_UNAVAILABLE,
                        "The split of %s was cancelled, and the tile is as it was. Either nodes were down or full, or the"
                                + " tile has yet to move after a growth (see `trixel status`), or a child's piece would be"
                                + " over %d MiB (see the holders' logs): then split it in another way.",
                        tile,
                        DerivedPiece.MAX_BYTES >> 20);
            }
        }
    }

    /** This node's view may lag behind its own proposal. */
    private boolean hasNoSplit(Tile tile) {
        catalog.sync(CATALOG_TIMEOUT);
        return catalog.view().tileMap().splitOf(tile).isEmpty();
    }

    private void beginSome(TileMap map) {
        checkNoneCancelled(map);
        List<Tile> next = tiles.stream()
                .filter(tile -> map.splitOf(tile).isEmpty())
                .limit(Math.max(0, SplitProposer.MAX_AT_ONCE - pending(map).size()))
                .toList();
        if (next.isEmpty()) {
            return;
        }
        Map<Tile, List<SplitForecast>> forecasts = proposer.estimate(next, _ -> List.of(shape), map);
        List<ChildPlacement.Plan> plans = next.stream()
                .map(tile -> plan(tile, forecasts.getOrDefault(tile, List.of(SplitForecast.even(shape, 0))), map))
                .toList();
        try {
            proposer.begin(plans, SplitLimits::checkSmallLeaves);
            begun.addAll(next);
            hasProposed = true;
        } catch (TrixelException e) {
            if (e.code() != ErrorCode.STALE_MAP) {
                throw e;
            }
        }
    }

    private ChildPlacement.Plan plan(Tile tile, List<SplitForecast> forecasts, TileMap map) {
        SplitForecast forecast = forecasts.getFirst();
        SplitLimits.checkGrowth(tile, forecast);
        expected.put(tile, forecast.total() * map.holders(tile).size());
        return new ChildPlacement.Plan(new TileLoad(tile, forecast.bytes(), Map.of()), forecast);
    }

    private List<TileSplit> pending(TileMap map) {
        return tiles.stream()
                .flatMap(tile -> map.splitOf(tile).stream())
                .filter(TileSplit::isPending)
                .toList();
    }

    /** Other changes of the same times count too, which is near enough for showing progress. */
    private long arrivedBytes(TileMap map) {
        List<TileSplit> pending = pending(map);
        List<Member> arriving = pending.stream()
                .flatMap(split -> split.slots().stream())
                .flatMap(slot -> map.holdersOfSlot(slot).stream())
                .distinct()
                .toList();
        TimeRange times = pending.stream()
                .map(split -> split.tile().period())
                .reduce(TimeRange::span)
                .orElse(TimeRange.ALWAYS);
        LoadRequest request = LoadRequest.newBuilder()
                .setSelection(TileSelectionProto.newBuilder().setTimes(ModelWire.encode(times)))
                .build();
        return LoadSurvey.take(network, arriving, request).nodes().values().stream()
                .mapToLong(NodeLoadReport::getArrivingBytes)
                .sum();
    }

    private double fraction(State state, TileMap map) {
        List<TileSplit> pending = pending(map);
        long toArrive = pending.stream()
                .mapToLong(split -> expected.getOrDefault(split.tile(), 0L))
                .sum();
        double filled = toArrive == 0 ? 0 : Math.min(0.99, (double) state.arrivedBytes() / toArrive);
        return (state.switched() + filled * pending.size()) / tiles.size();
    }

    private TrixelException stalled(State state) {
        return new TrixelException(
                ErrorCode.DATA_UNAVAILABLE,
                "%d of %d tiles are split, and the others make no progress. Those that were begun stay pending,"
                        + " and end by themselves when enough nodes are up and have room. See `trixel status`"
                        + " and `trixel map`.",
                state.switched(),
                tiles.size());
    }
}
