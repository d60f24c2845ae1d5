package org.trixel.catalog.state.queries;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.trixel.catalog.state.tables.Drops;
import org.trixel.catalog.state.tables.Table;
import org.trixel.catalog.store.StoreReader;
import org.trixel.model.dataset.Dataset;
import org.trixel.protocol.DatasetWire;
import org.trixel.protocol.v1.DatasetProto;

/**
 * What a view keeps in memory of {@link Drops}, by id.
 *
 * @param readable those that jobs may still read
 * @param isAnyLeft whether any has yet to be cleared away
 */
record Dropped(Map<String, Dataset> readable, boolean isAnyLeft) {
    /** @param known gives a dataset as it was when it was dropped, if that is at hand */
    static Dropped load(StoreReader store, Function<String, Optional<Dataset>> known) {
        Map<String, Dataset> readable = new HashMap<>();
        List<String> uncleared = Drops.uncleared(store);
        for (String id : uncleared) {
            if (!Drops.of(store, id).orElseThrow().getIsCondemned()) {
                readable.put(
                        id,
                        known.apply(id)
                                .orElseGet(() -> DatasetWire.decode(
                                        store.get(Table.DROPPED_DATASETS.key.and(id), DatasetProto.parser())
                                                .orElseThrow())));
            }
        }
        return new Dropped(readable, !uncleared.isEmpty());
    }
}
