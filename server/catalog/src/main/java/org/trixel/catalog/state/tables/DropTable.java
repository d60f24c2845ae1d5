package org.trixel.catalog.state.tables;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.trixel.catalog.store.PendingWrites;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.store.StoreReader;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.DropRecord;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * The records of dropped datasets. A dropped dataset is first kept for the jobs that read it. When none does, garbage
 * collection marks it <i>condemned</i>, after which reads are refused, and removes its rows. A small tombstone stays
 * for good, so that its id is never used again and late repeats of the drop do nothing. Nothing walks over the
 * tombstones, since a client can make any number.
 */
public final class DropTable {
    private DropTable() {}

    public static StoreKey keyOf(DatasetId id) {
        return CatalogTable.DROPS.key.and(id);
    }

    public static Optional<DropRecord> of(StoreReader store, DatasetId id) {
        return store.get(keyOf(id), DropRecord.parser());
    }

    /** Returns the drop's version. */
    public static long add(StateTransition transition, Dataset dataset, Command.Create created, String request) {
        long version = transition.nextVersion();
        PendingWrites pendingWrites = transition.pendingWrites();
        pendingWrites.put(
                keyOf(dataset.id()),
                DropRecord.newBuilder()
                        .setId(dataset.id().toString())
                        .setVersion(version)
                        .build());
        pendingWrites.put(
                CatalogTable.UNCLEARED_DROPS.key.and(dataset.id()),
                dataset.id().toString().getBytes(UTF_8));
        pendingWrites.put(CatalogTable.DROPPED_DATASETS.key.and(dataset.id()), created.getDataset());
        pendingWrites.put(CatalogTable.GENERATIONS.key.and(dataset.name()), dataset.generation() + 1L);
        pendingWrites.put(requestKey(dataset.name(), request), version);
        return version;
    }

    /** The version of the drop that a request made. */
    public static Optional<Long> ofRequest(StoreReader store, String name, String request) {
        return store.number(requestKey(name, request));
    }

    private static StoreKey requestKey(String name, String request) {
        return CatalogTable.DROP_IDS.key.and(name).and(request);
    }

    public static int nextGeneration(StoreReader store, String name) {
        return Math.toIntExact(
                store.number(CatalogTable.GENERATIONS.key.and(name)).orElse(0L));
    }

    /** The ids of the dropped datasets that still have rows to remove. */
    public static List<DatasetId> uncleared(StoreReader store) {
        List<DatasetId> ids = new ArrayList<>();
        store.scan(
                CatalogTable.UNCLEARED_DROPS.key,
                CatalogTable.UNCLEARED_DROPS.key.end(),
                (_, id) -> ids.add(DatasetId.parse(new String(id, UTF_8))));
        return ids;
    }

    public static void checkNotCondemned(StoreReader store, DatasetId id) {
        if (of(store, id).filter(DropRecord::getIsCondemned).isPresent()) {
            throw dropped(id);
        }
    }

    /** The version that dropped the previous dataset of the same name, or 0 if there was none. */
    public static long firstVersionOf(StoreReader store, Dataset dataset) {
        return dataset.generation() == 0
                ? 0
                : of(store, new DatasetId(dataset.name(), dataset.generation() - 1))
                        .orElseThrow()
                        .getVersion();
    }

    /** Refuses to read a dataset at a version in which its name stood for another, since that would read as empty. */
    public static void checkExistedAt(StoreReader store, Dataset dataset, long snapshot) {
        long since = firstVersionOf(store, dataset);
        if (snapshot < since) {
            throw new TrixelException(
                    ErrorCode.EXPIRED_SNAPSHOT,
                    "Dataset '%s' was dropped in version %d and created again, so it cannot be read at version %d.",
                    dataset.name(),
                    since,
                    snapshot);
        }
    }

    public static TrixelException dropped(DatasetId id) {
        return new TrixelException(
                ErrorCode.UNKNOWN_DATASET,
                "Dataset '%s' has been dropped. If it was created again, start again to use the new one.",
                id.name());
    }
}
