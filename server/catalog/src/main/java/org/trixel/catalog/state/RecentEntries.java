package org.trixel.catalog.state;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.store.PendingWrites;
import org.trixel.catalog.v1.Entry;

/**
 * The tail of the committed log, kept in the replica's store so that any node can serve it to learners, whether or not
 * it runs Ratis. It is bounded in entries and in bytes; a learner that is further behind copies the whole state.
 */
public final class RecentEntries {
    /** Fewer entries are kept if they average more than this. Most have a few hundred bytes, but one may have 8 MiB. */
    public static final long MAX_MEAN_BYTES = 8 << 10;

    private static final int MAX_BYTES_AT_ONCE = 1 << 20;

    private final KeyValueStore store;
    private final long maxEntries;

    RecentEntries(KeyValueStore store, long maxEntries) {
        this.store = store;
        this.maxEntries = maxEntries;
    }

    /** Drops the oldest to make room. The newest is kept whatever its size. */
    void add(PendingWrites pendingWrites, Entry entry) {
        long newest = entry.getIndex();
        // Only an empty store lacks the row. A copied state has its source's, with the entries.
        Optional<ByteBuffer> extent = store.get(CatalogTable.RECENT_EXTENT.key).map(ByteBuffer::wrap);
        long oldest = extent.map(row -> row.getLong(0)).orElse(newest);
        long bytes = extent.map(row -> row.getLong(Long.BYTES)).orElse(0L);
        long maxBytes = maxEntries * MAX_MEAN_BYTES - entry.getSerializedSize();
        for (; oldest < newest && (newest - oldest >= maxEntries || bytes > maxBytes); oldest++) {
            bytes -= bytesOf(oldest);
            pendingWrites.remove(CatalogTable.RECENT_ENTRIES.key.and(oldest));
        }
        pendingWrites.put(CatalogTable.RECENT_ENTRIES.key.and(newest), entry);
        pendingWrites.put(
                CatalogTable.RECENT_EXTENT.key,
                ByteBuffer.allocate(2 * Long.BYTES)
                        .putLong(oldest)
                        .putLong(bytes + entry.getSerializedSize())
                        .array());
    }

    /** Empty if it is no longer kept. */
    Optional<Entry> at(long index) {
        return store.get(CatalogTable.RECENT_ENTRIES.key.and(index), Entry.parser());
    }

    /** The first of those from one index to another, both included. None if the first is no longer kept. */
    List<Entry> between(long first, long last) {
        List<Entry> entries = new ArrayList<>();
        for (long next = first, bytes = 0; next <= last && bytes < MAX_BYTES_AT_ONCE; next++) {
            Optional<Entry> entry = at(next);
            if (entry.isEmpty()) {
                break;
            }
            entries.add(entry.get());
            bytes += entry.get().getSerializedSize();
        }
        return entries;
    }

    private long bytesOf(long index) {
        return store.get(CatalogTable.RECENT_ENTRIES.key.and(index))
                .map(row -> row.length)
                .orElse(0);
    }
}
