package org.trixel.catalog.state.queries;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.state.tables.DropTable;
import org.trixel.catalog.store.StoreReader;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.protocol.DatasetWire;
import org.trixel.protocol.v1.DatasetProto;

/**
 * The dropped datasets that {@link StateView} keeps in memory, loaded from the {@link DropTable}, so that jobs which
 * were confirmed before a drop can still finish.
 *
 * @param readable the dropped datasets that jobs may still read, by id
 * @param isAnyLeft whether any dropped dataset still has rows for garbage collection to remove
 */
record DroppedDatasets(Map<DatasetId, Dataset> readable, boolean isAnyLeft) {
    /** @param known gives a dataset as it was when it was dropped, if that is at hand */
    static DroppedDatasets load(StoreReader store, Function<DatasetId, Optional<Dataset>> known) {
        Map<DatasetId, Dataset> readable = new HashMap<>();
        List<DatasetId> uncleared = DropTable.uncleared(store);
        for (DatasetId id : uncleared) {
            if (!DropTable.of(store, id).orElseThrow().getIsCondemned()) {
                readable.put(
                        id,
                        known.apply(id)
                                .orElseGet(() -> DatasetWire.decode(
                                        store.get(CatalogTable.DROPPED_DATASETS.key.and(id), DatasetProto.parser())
                                                .orElseThrow())));
            }
        }
        return new DroppedDatasets(readable, !uncleared.isEmpty());
    }
}
