package org.trixel.catalog.migration;

import java.util.function.BiConsumer;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.store.StoreKey;

/** Walks a whole table, as only a migration may. */
final class Rows {
    private Rows() {}

    static void forEach(KeyValueStore store, CatalogTable table, BiConsumer<StoreKey, byte[]> visitor) {
        store.scan(table.key, table.key.end(), (key, row) -> {
            visitor.accept(key, row);
            return true;
        });
    }
}
