package org.trixel.catalog.state.tables;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.store.StoreReader;
import org.trixel.catalog.v1.Command;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.DatasetWire;

/**
 * Reads the definitions of datasets from the store. Every node keeps them all in memory, by name, so loading reuses the
 * decoded objects that have not changed.
 */
public final class DatasetTable {
    private DatasetTable() {}

    /** Keeps the known object for a dataset that has not changed, since what is derived from grids is cached. */
    public static SortedMap<String, Dataset> load(StoreReader store, Map<String, Dataset> known) {
        SortedMap<String, Dataset> datasets = new TreeMap<>();
        store.scan(CatalogTable.DATASETS.key, CatalogTable.DATASETS.key.end(), (_, value) -> {
            Dataset stored = DatasetWire.decode(
                    KeyValueStore.parse(value, Command.Create.parser()).getDataset());
            Dataset before = known.get(stored.name());
            datasets.put(stored.name(), sharingWith(before, stored));
            return true;
        });
        return datasets;
    }

    /** As {@link #load}, when just one may have changed. */
    public static SortedMap<String, Dataset> reload(StoreReader store, SortedMap<String, Dataset> known, String name) {
        SortedMap<String, Dataset> datasets = new TreeMap<>(known);
        datasets.compute(
                name,
                (_, before) -> store.get(CatalogTable.DATASETS.key.and(name), Command.Create.parser())
                        .map(record -> DatasetWire.decode(record.getDataset()))
                        .map(stored -> sharingWith(before, stored))
                        .orElse(null));
        return datasets;
    }

    /**
     * Plans and ingests keep the dataset as they found it. A schema may take 24 MiB, so no change of halo may copy it.
     */
    private static Dataset sharingWith(@Nullable Dataset before, Dataset stored) {
        // Equal grids may differ in their extents.
        if (before == null
                || before.generation() != stored.generation()
                || !before.metadata().equals(stored.metadata())
                || !before.schema().equals(stored.schema())
                || !before.readerOptions().equals(stored.readerOptions())) {
            return stored;
        }
        Dataset shared = new Dataset(
                stored.name(),
                before.schema(),
                stored.halo(),
                stored.ingestHalo(),
                before.readerOptions(),
                stored.generation(),
                stored.cancelledWidenings(),
                before.metadata(),
                stored.tileSize());
        return shared.equals(before) ? before : shared;
    }

    public static Dataset named(Map<String, Dataset> datasets, String name) {
        Dataset dataset = datasets.get(name);
        if (dataset == null) {
            throw new TrixelException(
                    ErrorCode.UNKNOWN_DATASET,
                    "There is no dataset '%s'. Create it with 'trixel dataset create'.",
                    name);
        }
        return dataset;
    }
}
