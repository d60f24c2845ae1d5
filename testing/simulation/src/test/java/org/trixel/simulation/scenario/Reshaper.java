package org.trixel.simulation.scenario;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.placement.TileSplit;
import org.trixel.model.dataset.TileSize;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tilings;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.simulation.machine.Cluster;
import org.trixel.simulation.oracle.Archive;
import org.trixel.simulation.world.Dice;

/**
 * A random planner of changes to the tile map. It begins and cancels splits and moves from any node, by that node's
 * possibly stale view. The real maintenance controller carries them out.
 */
final class Reshaper {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private record Shape(int levels, int parts) {}

    private static final List<Shape> SHAPES =
            List.of(new Shape(1, 1), new Shape(1, 1), new Shape(0, 2), new Shape(0, 3), new Shape(1, 2));

    private final Cluster cluster;
    private final Dice dice;
    /** Few base tiles, so that changes meet. */
    private List<Tile> hot;

    Reshaper(Cluster cluster) {
        this.cluster = cluster;
        dice = cluster.world().dice();
        hot = dice.shuffled(Archive.tiles(cluster.initialMembers().tilings().base()))
                .subList(0, dice.between(1, 4));
    }

    /** From now on, two thirds of the changes concern the timeless tiles of the hot trixels. */
    void favourTimelessTiles() {
        hot = hot.stream()
                .flatMap(tile -> Stream.of(Tile.timeless(tile.trixel()), Tile.timeless(tile.trixel()), tile))
                .toList();
    }

    /** From now on, the changes concern tiles of all sizes round the hot ones. Some of those start together. */
    void addLongTiles() {
        Tilings tilings = cluster.initialMembers().tilings();
        hot = dice
                .shuffled(Archive.tiles(tilings.base()).stream()
                        .filter(tile -> tile.period().start() % Archive.STEP_MILLIS == 0)
                        .toList())
                .subList(0, hot.size())
                .stream()
                .flatMap(tile -> Stream.of(TileSize.values())
                        .map(size -> tilings.of(size).baseOf(tile)))
                .toList();
    }

    void splitTimeless() {
        Tile base = Tile.timeless(drawHotTile().trixel());
        onAnyNode(catalog -> split(catalog, dice.pick(catalog.view().tileMap().leaves(base))));
    }

    Tile drawHotTile() {
        return dice.pick(hot);
    }

    void split() {
        onAnyNode(catalog -> split(catalog, drawLeaf(catalog)));
    }

    void split(Tile leaf) {
        onAnyNode(catalog -> split(catalog, leaf));
    }

    void doAnything() {
        onAnyNode(catalog -> {
            Tile leaf = drawLeaf(catalog);
            if (dice.chance(0.6)) {
                splitAndWaver(catalog, leaf);
            } else {
                moveAndWaver(catalog, catalog.view().tileMap().slotOf(leaf));
            }
        });
    }

    private void splitAndWaver(Catalog catalog, Tile leaf) {
        split(catalog, leaf);
        if (dice.chance(0.3)) {
            InterruptibleWaits.sleep(dice.millis(50, 2000));
            catalog.tileMapWriter().cancel(List.of(), catalog.view().tileMap().pendingSplits(), TIMEOUT);
            InterruptibleWaits.sleep(dice.millis(50, 2000));
            split(catalog, leaf);
        }
    }

    /** A slot that comes back meets the sweeping of its old copies. */
    private void moveAndWaver(Catalog catalog, int slot) {
        List<Member> before = catalog.view().tileMap().holdersOfSlot(slot);
        List<Member> next = drawHolders(catalog.view().tileMap(), before);
        move(catalog, slot, next);
        if (dice.chance(0.3)) {
            InterruptibleWaits.sleep(dice.millis(50, 2000));
            catalog.tileMapWriter().cancel(List.of(slot), List.of(), TIMEOUT);
            InterruptibleWaits.sleep(dice.millis(50, 2000));
            move(catalog, slot, next);
        } else if (dice.chance(0.6)) {
            for (int poll = 0; poll < 20 && catalog.view().tileMap().moves().containsKey(slot); poll++) {
                InterruptibleWaits.sleep(Duration.ofMillis(250));
            }
            InterruptibleWaits.sleep(dice.millis(50, 2000));
            move(catalog, slot, before);
        }
    }

    private Tile drawLeaf(Catalog catalog) {
        return dice.pick(catalog.view().tileMap().leaves(drawHotTile()));
    }

    private void split(Catalog catalog, Tile leaf) {
        TileMap map = catalog.view().tileMap();
        if (map.splitOf(leaf).isEmpty() && map.lineage(leaf).size() < 3) {
            Shape shape = !map.tilings().splitsInTime(leaf) ? SHAPES.getFirst() : dice.pick(SHAPES);
            List<Integer> slots = TileSplit.childrenOf(leaf, shape.levels(), shape.parts()).stream()
                    .map(_ -> drawSlotAtTheSitesOf(map, leaf))
                    .toList();
            catalog.tileMapWriter()
                    .begin(
                            map,
                            Map.of(),
                            List.of(new TileSplit(leaf, shape.levels(), shape.parts(), slots, true)),
                            TIMEOUT);
        }
    }

    private int drawSlotAtTheSitesOf(TileMap map, Tile leaf) {
        return Stream.generate(() -> dice.chance(0.2) ? map.slotOf(leaf) : dice.between(0, TileMap.SLOTS - 1))
                .filter(slot -> sitesOf(map.holdersOfSlot(slot)).equals(sitesOf(map.holders(leaf))))
                .findFirst()
                .orElseThrow();
    }

    private static Set<String> sitesOf(List<Member> nodes) {
        return nodes.stream().map(Member::site).collect(Collectors.toSet());
    }

    private void move(Catalog catalog, int slot, List<Member> next) {
        TileMap map = catalog.view().tileMap();
        if (!map.moves().containsKey(slot)
                && !map.holdersOfSlot(slot).equals(next)
                && next.stream().allMatch(map.federation()::isActive)) {
            catalog.tileMapWriter().begin(map, Map.of(slot, next), List.of(), TIMEOUT);
        }
    }

    /** Replaces some, or nearly all, by others of their sites. */
    private List<Member> drawHolders(TileMap map, List<Member> before) {
        double share = dice.pick(List.of(0.3, 1.0));
        List<Member> next = new ArrayList<>(before);
        for (int place = 0; place < next.size(); place++) {
            List<Member> others = map.federation().membersAt(next.get(place).site()).stream()
                    .filter(node -> !before.contains(node) && !next.contains(node))
                    .toList();
            if (!others.isEmpty() && dice.chance(share)) {
                next.set(place, dice.pick(others));
            }
        }
        return next;
    }

    private void onAnyNode(Consumer<Catalog> plan) {
        dice.pick(cluster.members()).run(catalog -> {
            try {
                plan.accept(catalog);
            } catch (TrixelException e) {
                if (e.code() != ErrorCode.STALE_MAP && e.code() != ErrorCode.CATALOG_UNAVAILABLE) {
                    throw e;
                }
            }
        });
    }
}
