package org.trixel.catalog.state;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.trixel.catalog.store.Store;
import org.trixel.catalog.v1.DropRecord;
import org.trixel.model.dataset.Dataset;
import org.trixel.protocol.DatasetWire;

/**
 * What a view keeps in memory of {@link Drops}, by id.
 *
 * @param readable those that jobs may still read
 * @param isAnyLeft whether any has yet to be cleared away
 */
record Dropped(Map<String, Dataset> readable, Set<String> condemned, boolean isAnyLeft) {
    static Dropped load(Store store, Function<String, Optional<Dataset>> known) {
        Map<String, Dataset> readable = new HashMap<>();
        Set<String> condemned = new HashSet<>();
        boolean isAnyLeft = false;
        for (DropRecord drop : Drops.all(store)) {
            isAnyLeft |= drop.hasDataset();
            if (drop.getIsCondemned()) {
                condemned.add(drop.getId());
            } else {
                Dataset stored = DatasetWire.decode(drop.getDataset());
                readable.put(
                        drop.getId(),
                        known.apply(drop.getId()).filter(stored::equals).orElse(stored));
            }
        }
        return new Dropped(readable, condemned, isAnyLeft);
    }
}
