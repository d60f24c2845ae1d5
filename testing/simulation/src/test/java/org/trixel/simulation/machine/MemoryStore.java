package org.trixel.simulation.machine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.store.PendingWrites;
import org.trixel.catalog.store.StoreKey;
import org.trixel.simulation.world.Dice;

/**
 * An in-memory replacement for RocksDB under a replica of the catalog. A crash may lose writes that were not synced.
 */
final class MemoryStore implements KeyValueStore {
    private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    private final List<PendingWrites> journal = new ArrayList<>();
    private int synced;

    /** What a restart finds: all that was synced, and some of what followed. */
    MemoryStore afterCrash(Dice dice) {
        MemoryStore survivor = new MemoryStore();
        journal.subList(0, dice.between(synced, journal.size())).forEach(survivor::write);
        survivor.sync();
        return survivor;
    }

    @Override
    public Optional<byte[]> get(StoreKey key) {
        return Optional.ofNullable(rows.get(bytes(key)));
    }

    @Override
    public void scan(StoreKey from, StoreKey to, Visitor visitor) {
        for (Map.Entry<byte[], byte[]> row : new TreeMap<>(between(from, to)).entrySet()) {
            if (!visitor.visit(StoreKey.of(row.getKey()), row.getValue())) {
                return;
            }
        }
    }

    @Override
    public Optional<StoreKey> firstKey(StoreKey prefix) {
        return Optional.ofNullable(between(prefix, prefix.end()).firstEntry()).map(row -> StoreKey.of(row.getKey()));
    }

    @Override
    public Optional<StoreKey> lastKey(StoreKey prefix) {
        return Optional.ofNullable(between(prefix, prefix.end()).lastEntry()).map(row -> StoreKey.of(row.getKey()));
    }

    @Override
    public void write(PendingWrites pendingWrites) {
        journal.add(pendingWrites);
        pendingWrites.list().forEach(change -> rows.compute(bytes(change.key()), (_, _) -> change.value()));
    }

    @Override
    public void sync() {
        synced = journal.size();
    }

    @Override
    public void export(FileSink sink) {
        throw new UnsupportedOperationException("No state is ever copied");
    }

    @Override
    public Replacement beginReplacement() {
        throw new UnsupportedOperationException("The simulated log keeps every entry, so no state is ever copied");
    }

    @Override
    public void close() {}

    private NavigableMap<byte[], byte[]> between(StoreKey from, StoreKey to) {
        return Arrays.compareUnsigned(bytes(from), bytes(to)) < 0
                ? rows.subMap(bytes(from), true, bytes(to), false)
                : Collections.emptyNavigableMap();
    }

    private static byte[] bytes(StoreKey key) {
        return key.toByteString().toByteArray();
    }
}
