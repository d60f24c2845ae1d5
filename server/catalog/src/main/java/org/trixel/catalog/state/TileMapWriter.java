package org.trixel.catalog.state;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.placement.TileSplit;
import org.trixel.catalog.state.tables.TileMapTable;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.ProofSet;
import org.trixel.model.federation.Member;
import org.trixel.protocol.ModelWire;

/**
 * The writes that change the {@link TileMap}, for rebalancing and splitting. A slot move or a tile split takes two
 * steps: {@link #begin} makes it pending, so that the new holders fetch their copies, and {@link #switchOver} puts it
 * into effect on proof that they have them. {@code TileMapCommands} applies the writes, which behave as those of
 * {@code Catalog} do. Thread-safe.
 */
public record TileMapWriter(CommandLog log) {
    /**
     * Makes moves and splits pending. Refuses with {@code STALE_MAP} unless the map is still the one given.
     *
     * @param moves each slot's next holders
     */
    public void begin(TileMap map, Map<Integer, List<Member>> moves, List<TileSplit> splits, Duration timeout) {
        Command.BeginMapChanges.Builder begin =
                Command.BeginMapChanges.newBuilder().setMapIndex(map.index());
        moves.forEach((slot, holders) -> begin.addMoves(TileMapTable.encode(slot, holders)));
        splits.forEach(split -> begin.addSplits(TileMapTable.encode(split)));
        log.write(Command.newBuilder().setBegin(begin).build(), timeout);
    }

    /** Puts into effect those of these pending changes that the proofs allow, and leaves the others pending. */
    public void switchOver(List<Integer> slots, List<TileSplit> splits, ProofSet proofs, Duration timeout) {
        Command.SwitchMapChanges.Builder command = Command.SwitchMapChanges.newBuilder()
                .setChanges(pending(slots, splits))
                .setProofs(proofs);
        log.write(Command.newBuilder().setSwitchOver(command).build(), timeout);
    }

    /** Cancels pending changes. Does nothing to those that are no longer pending. */
    public void cancel(List<Integer> slots, List<TileSplit> splits, Duration timeout) {
        log.write(Command.newBuilder().setCancel(pending(slots, splits)).build(), timeout);
    }

    private static Command.PendingMapChanges.Builder pending(List<Integer> slots, List<TileSplit> splits) {
        Command.PendingMapChanges.Builder pending =
                Command.PendingMapChanges.newBuilder().addAllSlots(slots);
        splits.forEach(split -> pending.addTiles(ModelWire.encode(split.tile())));
        return pending;
    }
}
