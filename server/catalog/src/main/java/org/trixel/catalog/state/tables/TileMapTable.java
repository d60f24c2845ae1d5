package org.trixel.catalog.state.tables;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.placement.TileSplit;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.v1.Head;
import org.trixel.catalog.v1.SlotRecord;
import org.trixel.catalog.v1.SplitRecord;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.protocol.ModelWire;

/**
 * Stores the {@link TileMap} as its differences from the initial map: a row for each split, for each slot that has
 * moved, and for each pending move. The same messages carry those changes in commands.
 */
public final class TileMapTable {
    private TileMapTable() {}

    public static TileMap load(KeyValueStore store, TileMap first, Head head) {
        List<TileSplit> splits = new ArrayList<>();
        store.scan(
                CatalogTable.SPLITS.key,
                CatalogTable.SPLITS.key.end(),
                (_, value) -> splits.add(decode(KeyValueStore.parse(value, SplitRecord.parser()))));
        return first.withHolders(slots(store, CatalogTable.HOLDERS, first.federation()))
                .withMoves(slots(store, CatalogTable.MOVES, first.federation()), List.of())
                .withSplits(splits, List.of())
                .at(head.getMapIndex());
    }

    public static StoreKey keyOf(Tile split) {
        return CatalogTable.SPLITS
                .key
                .and(split.period().start())
                .and(split.period().end())
                .and(split.trixel().id());
    }

    public static SplitRecord encode(TileSplit split) {
        return SplitRecord.newBuilder()
                .setTile(ModelWire.encode(split.tile()))
                .setLevels(split.levels())
                .setParts(split.parts())
                .addAllSlots(split.slots())
                .setPending(split.isPending())
                .build();
    }

    public static TileSplit decode(SplitRecord split) {
        return new TileSplit(
                ModelWire.decode(split.getTile()),
                split.getLevels(),
                split.getParts(),
                split.getSlotsList(),
                split.getPending());
    }

    public static SlotRecord encode(int slot, List<Member> holders) {
        return SlotRecord.newBuilder()
                .setSlot(slot)
                .addAllHolders(holders.stream().map(Member::name).toList())
                .build();
    }

    public static List<Member> holdersOf(SlotRecord slot, Federation federation) {
        return slot.getHoldersList().stream().map(federation::member).toList();
    }

    private static Map<Integer, List<Member>> slots(KeyValueStore store, CatalogTable table, Federation federation) {
        Map<Integer, List<Member>> slots = new HashMap<>();
        store.scan(table.key, table.key.end(), (_, value) -> {
            SlotRecord slot = KeyValueStore.parse(value, SlotRecord.parser());
            slots.put(slot.getSlot(), holdersOf(slot, federation));
            return true;
        });
        return slots;
    }
}
