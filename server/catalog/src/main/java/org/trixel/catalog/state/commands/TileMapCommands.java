package org.trixel.catalog.state.commands;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.placement.TileSplit;
import org.trixel.catalog.placement.TimelessPlacement;
import org.trixel.catalog.state.tables.BackupHolds;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.state.tables.StateTransition;
import org.trixel.catalog.state.tables.TileMapTable;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.v1.BatchRecord;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.SlotRecord;
import org.trixel.catalog.v1.SplitRecord;
import org.trixel.model.dataset.TileSize;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.protocol.ModelWire;

/**
 * Applies the commands that change the {@link TileMap}, by moving slots and splitting tiles in two phases.
 * {@link #begin} makes a change pending, so that its new holders fetch their copies. {@link #switchOver} puts it into
 * effect if {@link CompletenessProofs} show that they have them, and only that releases the old copies. Each command
 * returns the map's index.
 */
record TileMapCommands(StateTransition transition) {
    /** Bounds the work of one entry. Proofs that are older than so many batches must be gathered again. */
    private static final int MAX_BATCHES_UNPROVEN = 2_000;

    /** Every node keeps all splits on its heap, for good. This is room for some 450,000 of four children each. */
    static final long MAX_HEAP_BYTES_OF_SPLITS = 160 << 20;

    /** A base tile's leaves are listed whole, by commits, jobs and repair. */
    static final int MAX_TILES_IN_BASE_TILE = 1 << 14;

    private static final int STEPS_A_CHILD = 8;

    long begin(Command.BeginMapChanges begin) {
        TileMap map = transition.map();
        if (begin.getMapIndex() != map.index()) {
            throw new TrixelException(ErrorCode.STALE_MAP, "The tile map has changed meanwhile. Try again.");
        }
        Map<Integer, List<Member>> moves = new TreeMap<>();
        for (SlotRecord move : begin.getMovesList()) {
            moves.put(move.getSlot(), checked(move));
            transition.pendingWrites().put(CatalogTable.MOVES.key.and(move.getSlot()), move);
        }
        List<TileSplit> splits =
                begin.getSplitsList().stream().map(this::checked).toList();
        splits.forEach(this::put);
        transition.setMap(map.withMoves(moves, List.of()).withSplits(splits, List.of()));
        checkRoomFor(splits);
        return transition.map().index();
    }

    private void checkRoomFor(List<TileSplit> begun) {
        TileMap map = transition.map();
        if (!begun.isEmpty() && map.heapBytesOfSplits() > MAX_HEAP_BYTES_OF_SPLITS) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The tile map's splits would take over %d MiB on every node, so no more tiles can be split.",
                    MAX_HEAP_BYTES_OF_SPLITS >> 20);
        }
        begun.stream()
                .map(split -> map.tilings().baseOf(split.tile()))
                .distinct()
                .forEach(base -> {
                    long tiles = map.leavesNowAndNext(base).count();
                    transition.budget().chargeSteps(STEPS_A_CHILD * tiles);
                    if (tiles > MAX_TILES_IN_BASE_TILE) {
                        throw new TrixelException(
                                ErrorCode.LIMIT_EXCEEDED,
                                "Trixel %d would be split into %,d tiles in one bucket; the limit is %,d. Split it less finely.",
                                base.trixel().id(),
                                tiles,
                                MAX_TILES_IN_BASE_TILE);
                    }
                });
    }

    long cancel(Command.PendingMapChanges changes) {
        TileMap map = transition.map();
        List<Integer> slots = pendingMoves(changes).toList();
        List<Tile> tiles = pendingSplits(changes).map(TileSplit::tile).toList();
        if (!slots.isEmpty() || !tiles.isEmpty()) {
            slots.forEach(slot -> transition.pendingWrites().remove(CatalogTable.MOVES.key.and(slot)));
            tiles.forEach(tile -> transition.pendingWrites().remove(TileMapTable.keyOf(tile)));
            transition.setMap(map.withMoves(Map.of(), slots).withSplits(List.of(), tiles));
        }
        return transition.map().index();
    }

    /** Leaves pending the changes that fall short, without harm to the others. */
    long switchOver(Command.SwitchMapChanges command) {
        TileMap before = transition.map();
        CompletenessProofs proofs = CompletenessProofs.stillValid(transition, command.getProofs());
        Map<Integer, List<Member>> moved = new TreeMap<>();
        pendingMoves(command.getChanges())
                .filter(slot -> proofs.allowMove(before, slot))
                .forEach(slot -> moved.put(slot, before.moves().get(slot)));
        List<TileSplit> split = pendingSplits(command.getChanges())
                .filter(pending -> proofs.allowSplit(before, pending))
                .map(TileSplit::switched)
                .toList();
        if (!moved.isEmpty() || !split.isEmpty()) {
            moved.forEach((slot, holders) -> {
                transition.pendingWrites().remove(CatalogTable.MOVES.key.and(slot));
                transition.pendingWrites().put(CatalogTable.HOLDERS.key.and(slot), TileMapTable.encode(slot, holders));
                before.holdersOfSlot(slot).stream()
                        .filter(former -> !holders.contains(former))
                        .forEach(former -> BackupHolds.holdSlot(transition, former, slot));
            });
            split.forEach(each -> BackupHolds.holdTile(transition, each.tile()));
            split.forEach(this::put);
            transition.setMap(before.withHolders(moved)
                    .withMoves(Map.of(), moved.keySet())
                    .withSplits(split, List.of()));
            forEachBatchAfter(
                    command.getProofs().getLogIndex(), batch -> addHintedCopiesOnFormerHolders(batch, before));
        }
        return transition.map().index();
    }

    /** The proofs say nothing of a later batch, so its former holders keep it as hinted copies until their handoff. */
    private void addHintedCopiesOnFormerHolders(BatchRecord batch, TileMap before) {
        Map<String, List<Tile>> hintedCopies = new TreeMap<>();
        List<Tile> leaves = transition.tiles().leaves(before, transition.tiles().decode(batch.getFootprint()));
        transition.budget().chargeSteps((long) STEPS_A_CHILD * leaves.size());
        leaves.stream()
                .filter(leaf -> batch.getIsPlaced() || !leaf.isTimeless())
                .forEach(leaf -> before.holders(leaf).stream()
                        .filter(holder -> !transition.map().holds(holder, leaf))
                        .forEach(holder -> hintedCopies
                                .computeIfAbsent(holder.name(), _ -> new ArrayList<>())
                                .add(leaf)));
        if (!hintedCopies.isEmpty()) {
            new HintedCopyCommands(transition).add(batch, hintedCopies);
        }
    }

    void forEachBatchAfter(long serial, Consumer<BatchRecord> action) {
        AtomicInteger met = new AtomicInteger();
        transition
                .store()
                .scan(CatalogTable.BATCHES.key.and(serial + 1), CatalogTable.BATCHES.key.end(), (_, value) -> {
                    if (met.incrementAndGet() > MAX_BATCHES_UNPROVEN) {
                        throw new TrixelException(
                                ErrorCode.STALE_MAP, "Too much was ingested since the proofs were given.");
                    }
                    action.accept(KeyValueStore.parse(value, BatchRecord.parser()));
                    return true;
                });
    }

    private Stream<Integer> pendingMoves(Command.PendingMapChanges changes) {
        return changes.getSlotsList().stream()
                .filter(transition.map().moves()::containsKey)
                .distinct();
    }

    private Stream<TileSplit> pendingSplits(Command.PendingMapChanges changes) {
        return changes.getTilesList().stream()
                .flatMap(tile -> transition.map().splitOf(ModelWire.decode(tile)).stream())
                .filter(TileSplit::isPending)
                .map(this::charged);
    }

    private TileSplit charged(TileSplit split) {
        transition.budget().chargeSteps((long) STEPS_A_CHILD * split.slots().size());
        transition.budget().chargeHeap(split.heapBytes());
        return split;
    }

    private List<Member> checked(SlotRecord move) {
        TileMap map = transition.map();
        transition
                .budget()
                .chargeSteps((long) move.getHoldersCount()
                        * map.federation().members().size());
        List<Member> holders = TileMapTable.holdersOf(move, map.federation());

        checkArgument(move.getSlot() >= 0 && move.getSlot() < TileMap.SLOTS, "there is no slot %s", move.getSlot());
        checkNewHoldersActive(map, move.getSlot(), holders);
        checkArgument(!map.moves().containsKey(move.getSlot()), "slot %s is moving already", move.getSlot());
        checkArgument(
                Set.copyOf(holders).size() == holders.size()
                        && transition.copyRule().isMet(holders),
                "the holders %s break the copy rule",
                holders);
        return holders;
    }

    /** Draining or leaving does not change the map's index, so a move may have been planned without knowing of it. */
    private static void checkNewHoldersActive(TileMap map, int slot, List<Member> holders) {
        for (Member node : holders) {
            if (!map.federation().isActive(node) && !map.holdersOfSlot(slot).contains(node)) {
                String why = map.federation().hasLeft(node) ? "has left" : "is draining";
                throw new TrixelException(ErrorCode.STALE_MAP, "Node %s %s by now.", node, why);
            }
        }
    }

    private TileSplit checked(SplitRecord record) {
        TileMap map = transition.map();
        checkArgument(record.getSlotsCount() <= TileSplit.MAX_CHILDREN, "a split has too many slots");
        TileSplit split = charged(TileMapTable.decode(record));
        Tile tile = split.tile();
        TileSize size = map.tilings().sizeOf(tile);
        checkArgument(
                split.isPending()
                        && (size == TileSize.BASE
                                || (split.parts() == 1
                                        && Feature.LONG_TILES.isIn(
                                                transition.head().getFormat())))
                        && tile.trixel().level() >= map.tilings().of(size).level()
                        && (!tile.isTimeless()
                                || TimelessPlacement.isIn(transition.head().getFormat()))
                        && map.isLeaf(tile)
                        && map.splitOf(tile).isEmpty(),
                "%s is not a tile that can be split now",
                tile);
        Set<String> sites = sitesOf(map.holders(tile));
        checkArgument(
                split.slots().stream()
                        .allMatch(slot -> sitesOf(map.holdersOfSlot(slot)).equals(sites)),
                "the children of %s must stay at its sites",
                tile);
        return split;
    }

    private void put(TileSplit split) {
        transition.pendingWrites().put(TileMapTable.keyOf(split.tile()), TileMapTable.encode(split));
    }

    private static Set<String> sitesOf(List<Member> nodes) {
        return nodes.stream().map(Member::site).collect(Collectors.toSet());
    }
}
