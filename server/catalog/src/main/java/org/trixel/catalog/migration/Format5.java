package org.trixel.catalog.migration;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.List;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.store.PendingWrites;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.v1.IngestRecord;

/**
 * What format 6 has and 5 lacks: a history for each version. The entries that made those versions are gone, so the chain
 * runs through the random ids of their requests, which every replica keeps for good. The recent entries are removed, so that
 * no peer applies them by other rules than they were written for.
 */
final class Format5 {
    private static final int ROWS_AT_ONCE = 100_000;

    private Format5() {}

    /** An earlier release can still run on what this leaves, and a repeat does no harm. */
    static void convert(KeyValueStore store, long newestVersion) {
        long[] requests = requestsByVersion(store, Math.toIntExact(newestVersion));
        PendingWrites rows = new PendingWrites();
        long history = 0;
        for (int version = 1; version < requests.length; version++) {
            history = Hashing.sipHash24()
                    .newHasher()
                    .putLong(history)
                    .putLong(requests[version])
                    .hash()
                    .asLong();
            rows.put(CatalogTable.VERSION_HISTORIES.key.and(version), history);
            if (version % ROWS_AT_ONCE == 0) {
                store.write(rows);
                rows = new PendingWrites();
            }
        }
        store.write(rows);
        removeRecentEntries(store);
    }

    private static long[] requestsByVersion(KeyValueStore store, int newestVersion) {
        long[] requests = new long[newestVersion + 1];
        long[] serials = new long[newestVersion + 1];
        Arrays.fill(serials, Long.MAX_VALUE);
        for (CatalogTable table : List.of(CatalogTable.INGEST_IDS, CatalogTable.DELETE_IDS)) {
            Rows.forEach(store, table, (key, row) -> {
                IngestRecord outcome = KeyValueStore.parse(row, IngestRecord.parser());
                int version = Math.toIntExact(outcome.getVersion());
                // A compaction has the version of an earlier request.
                if (outcome.getSerial() < serials[version]) {
                    serials[version] = outcome.getSerial();
                    requests[version] = hashOf(key);
                }
            });
        }
        Rows.forEach(
                store,
                CatalogTable.DROP_IDS,
                (key, version) -> requests[Math.toIntExact(Longs.fromByteArray(version))] = hashOf(key));
        return requests;
    }

    private static long hashOf(StoreKey key) {
        return Hashing.sipHash24()
                .hashBytes(key.toByteString().asReadOnlyByteBuffer())
                .asLong();
    }

    private static void removeRecentEntries(KeyValueStore store) {
        PendingWrites rows = new PendingWrites();
        Rows.forEach(store, CatalogTable.RECENT_ENTRIES, (key, _) -> rows.remove(key));
        rows.remove(CatalogTable.RECENT_EXTENT.key);
        store.write(rows);
    }
}
