package org.trixel.catalog.state;

import java.util.function.Predicate;
import org.trixel.catalog.state.tables.BatchTable;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.v1.BatchRecord;

/**
 * Goes round the batches that only tags keep, of which a tag may need just a few units. They may be millions, and stay for
 * years, so each call reads a few and the next goes on from there. Thread-safe.
 */
final class TaggedBatchScan {
    private static final int ROWS_AT_ONCE = 256;

    private StoreKey from = CatalogTable.TAGGED_BATCHES.key;
    private int rowsLeft;

    /** Stops early if the visitor returns false. */
    synchronized void visitNext(KeyValueStore store, Predicate<BatchRecord> visitor) {
        rowsLeft = ROWS_AT_ONCE;
        store.scan(from, CatalogTable.TAGGED_BATCHES.key.end(), (row, _) -> {
            from = row.end();
            boolean goesOn = store.get(
                            BatchTable.keyOf(row.numberFromEnd(1), row.numberFromEnd(0)), BatchRecord.parser())
                    .map(visitor::test)
                    .orElse(true);
            rowsLeft = goesOn ? rowsLeft - 1 : 0;
            return rowsLeft > 0;
        });
        if (rowsLeft > 0) {
            from = CatalogTable.TAGGED_BATCHES.key;
        }
    }
}
