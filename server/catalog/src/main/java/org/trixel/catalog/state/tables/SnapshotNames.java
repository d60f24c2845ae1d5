package org.trixel.catalog.state.tables;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.store.StoreReader;
import org.trixel.catalog.v1.CreationRecord;
import org.trixel.catalog.v1.Head;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.model.result.SnapshotName;

/**
 * Gives and checks the full names of snapshots. The hash in a name is the history up to its version. But creating a dataset
 * takes no version, and a job can take its result's axes, units and calendar from a dataset that is newer than its snapshot. The name that such
 * a job gives and takes has the history up to that creation instead. It serves every other job at that version too.
 */
public final class SnapshotNames {

    private SnapshotNames() {}

    /** @param fingerprint of the dataset's definition */
    public static void addCreation(StateTransition transition, DatasetId dataset, long fingerprint) {
        Head.Builder head = transition.head();
        if (!Feature.SNAPSHOT_NAMES_OF_CREATIONS.isIn(head.getFormat())) {
            return;
        }
        long history = Hashing.sipHash24()
                .newHasher()
                .putLong(head.getHistory())
                .putLong(fingerprint)
                .hash()
                .asLong();
        CreationRecord creation = CreationRecord.newBuilder()
                .setVersion(head.getVersion())
                .setIndex(head.getIndex())
                .setHistory(history)
                .build();
        transition.pendingWrites().put(CatalogTable.CREATIONS.key.and(dataset), creation);
        transition.pendingWrites().put(CatalogTable.CREATIONS_BY_HISTORY.key.and(history), creation);
    }

    /** @param datasets those whose definitions the name must cover */
    public static SnapshotName of(StoreReader store, long version, Collection<DatasetId> datasets) {
        long history = lastCreation(store, version, datasets)
                .map(CreationRecord::getHistory)
                .orElseGet(() -> historyOf(store, version));
        return SnapshotName.full(version, history);
    }

    /**
     * A number that an installation passed over has the history of the version that did so. That of the version before
     * it would not cover the datasets that were created in between.
     */
    private static long historyOf(StoreReader store, long version) {
        // No entry made version 0, which is empty in every history.
        AtomicLong history = new AtomicLong();
        if (version > 0) {
            StoreKey histories = CatalogTable.VERSION_HISTORIES.key;
            store.scan(histories.and(version), histories.end(), (_, row) -> {
                history.set(Longs.fromByteArray(row));
                return false;
            });
        }
        return history.get();
    }

    /** Refuses a full name that is from another history, or that does not cover the datasets. */
    public static void check(StoreReader store, SnapshotName name, Collection<DatasetId> datasets) {
        Optional<CreationRecord> reached = store.get(
                        CatalogTable.CREATIONS_BY_HISTORY.key.and(name.history().orElseThrow()),
                        CreationRecord.parser())
                .filter(creation -> creation.getVersion() >= name.version());
        if (reached.isEmpty()) {
            name.checkIs(of(store, name.version(), List.of()).toString());
        }
        long lastIndex = reached.map(CreationRecord::getIndex).orElse(-1L);
        for (DatasetId dataset : datasets) {
            if (lastCreation(store, name.version(), List.of(dataset))
                    .filter(creation -> creation.getIndex() > lastIndex)
                    .isPresent()) {
                throw new TrixelException(
                        ErrorCode.UNKNOWN_SNAPSHOT,
                        "The job names dataset '%s', which was created after snapshot %s. For the same"
                                + " cells with that dataset, give the snapshot %s.",
                        dataset.name(),
                        name,
                        of(store, name.version(), datasets));
            }
        }
    }

    /** Of those datasets that were created after the version was made. */
    private static Optional<CreationRecord> lastCreation(
            StoreReader store, long version, Collection<DatasetId> datasets) {
        return datasets.stream()
                .flatMap(id -> store.get(CatalogTable.CREATIONS.key.and(id), CreationRecord.parser()).stream())
                .filter(creation -> creation.getVersion() >= version)
                .max(Comparator.comparingLong(CreationRecord::getIndex));
    }
}
