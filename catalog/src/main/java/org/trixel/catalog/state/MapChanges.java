package org.trixel.catalog.state;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.trixel.catalog.placement.Split;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.store.Store;
import org.trixel.catalog.v1.BatchRecord;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.SlotRecord;
import org.trixel.catalog.v1.SplitRecord;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.TileSetWire;

/**
 * The commands that change the tile map. A change is begun, its new places are filled, and it is switched on proof of
 * that. Only the switch releases copies. Each returns the map's index.
 */
record MapChanges(Transition transition) {
    /** Bounds the work of one entry. Proofs that are older than so many batches must be gathered again. */
    private static final int MOST_BATCHES_UNPROVEN = 2_000;

    long begin(Command.Begin begin) {
        TileMap map = transition.map();
        if (begin.getMapIndex() != map.index()) {
            throw new TrixelException(ErrorCode.STALE_MAP, "The tile map has changed meanwhile. Try again.");
        }
        Map<Integer, List<Member>> moves = new TreeMap<>();
        for (SlotRecord move : begin.getMovesList()) {
            moves.put(move.getSlot(), checked(move));
            transition.changes().put(Table.MOVES.key.and(move.getSlot()), move);
        }
        List<Split> splits = begin.getSplitsList().stream().map(this::checked).toList();
        splits.forEach(this::put);
        transition.setMap(map.withMoves(moves, List.of()).withSplits(splits, List.of()));
        return transition.map().index();
    }

    long cancel(Command.Pending changes) {
        TileMap map = transition.map();
        List<Integer> slots =
                changes.getSlotsList().stream().filter(map.moves()::containsKey).toList();
        List<Tile> tiles = pendingSplits(changes).map(Split::tile).toList();
        if (!slots.isEmpty() || !tiles.isEmpty()) {
            slots.forEach(slot -> transition.changes().remove(Table.MOVES.key.and(slot)));
            tiles.forEach(tile -> transition.changes().remove(StoredMap.keyOf(tile)));
            transition.setMap(map.withMoves(Map.of(), slots).withSplits(List.of(), tiles));
        }
        return transition.map().index();
    }

    /** Leaves pending the changes that fall short, without harm to the others. */
    long switchOver(Command.Switch command) {
        TileMap before = transition.map();
        Proofs proofs = Proofs.stillValid(transition, command.getProofs());
        Map<Integer, List<Member>> moved = new TreeMap<>();
        command.getChanges().getSlotsList().stream()
                .filter(slot -> proofs.allowMove(before, slot))
                .forEach(slot -> moved.put(slot, before.moves().get(slot)));
        List<Split> split = pendingSplits(command.getChanges())
                .filter(pending -> proofs.allowSplit(before, pending))
                .map(Split::switched)
                .toList();
        if (!moved.isEmpty() || !split.isEmpty()) {
            moved.forEach((slot, holders) -> {
                transition.changes().remove(Table.MOVES.key.and(slot));
                transition.changes().put(Table.HOLDERS.key.and(slot), StoredMap.encode(slot, holders));
            });
            split.forEach(this::put);
            transition.setMap(before.withHolders(moved)
                    .withMoves(Map.of(), moved.keySet())
                    .withSplits(split, List.of()));
            for (BatchRecord batch : batchesAfter(command.getProofs().getLogIndex())) {
                lendToFormerHolders(batch, before);
            }
        }
        return transition.map().index();
    }

    /** The proofs say nothing of a later batch, so it stays where it is until it is handed back. */
    private void lendToFormerHolders(BatchRecord batch, TileMap before) {
        Map<String, List<Tile>> loans = new TreeMap<>();
        TileSetWire.decode(batch.getFootprint()).stream()
                .filter(tile -> !tile.isTimeless())
                .flatMap(tile -> before.leaves(tile).stream())
                .forEach(leaf -> before.holders(leaf).stream()
                        .filter(holder -> !transition.map().holds(holder, leaf))
                        .forEach(holder -> loans.computeIfAbsent(holder.name(), _ -> new ArrayList<>())
                                .add(leaf)));
        if (!loans.isEmpty()) {
            new StandIns(transition).lend(batch, loans);
        }
    }

    List<BatchRecord> batchesAfter(long serial) {
        List<BatchRecord> batches = new ArrayList<>();
        transition.store().scan(Table.BATCHES.key.and(serial + 1), Table.BATCHES.key.end(), (_, value) -> {
            batches.add(Store.parse(value, BatchRecord.parser()));
            return batches.size() <= MOST_BATCHES_UNPROVEN;
        });
        if (batches.size() > MOST_BATCHES_UNPROVEN) {
            throw new TrixelException(ErrorCode.STALE_MAP, "Too much was ingested since the proofs were given.");
        }
        return batches;
    }

    private Stream<Split> pendingSplits(Command.Pending changes) {
        return changes.getTilesList().stream()
                .flatMap(tile -> transition.map().splitOf(ModelWire.decode(tile)).stream())
                .filter(Split::isPending);
    }

    private List<Member> checked(SlotRecord move) {
        TileMap map = transition.map();
        List<Member> holders = StoredMap.holdersOf(move, map.federation());
        checkNoneIs(holders, map.federation()::hasLeft, "has left");
        checkArgument(move.getSlot() >= 0 && move.getSlot() < TileMap.SLOTS, "there is no slot %s", move.getSlot());
        checkArgument(!map.moves().containsKey(move.getSlot()), "slot %s is moving already", move.getSlot());
        checkArgument(
                Set.copyOf(holders).size() == holders.size()
                        && transition.copyRule().isMet(holders),
                "the holders %s break the copy rule",
                holders);
        // A drain does not change the map's index, so the move may have been planned without knowing of it.
        List<Member> present = map.holdersOfSlot(move.getSlot());
        checkNoneIs(holders, node -> !map.federation().isActive(node) && !present.contains(node), "is draining");
        return holders;
    }

    private static void checkNoneIs(List<Member> holders, Predicate<Member> unfit, String why) {
        if (holders.stream().anyMatch(unfit)) {
            throw new TrixelException(ErrorCode.STALE_MAP, "One of the nodes %s %s by now.", holders, why);
        }
    }

    private Split checked(SplitRecord record) {
        TileMap map = transition.map();
        Split split = StoredMap.decode(record);
        Tile tile = split.tile();
        checkArgument(
                split.isPending()
                        && tile.trixel().level() >= map.tiling().level()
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

    private void put(Split split) {
        transition.changes().put(StoredMap.keyOf(split.tile()), StoredMap.encode(split));
    }

    private static Set<String> sitesOf(List<Member> nodes) {
        return nodes.stream().map(Member::site).collect(Collectors.toSet());
    }
}
