package org.trixel.catalog.state.tables;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.trixel.catalog.store.PendingWrites;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.store.StoreReader;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.DropRecord;
import org.trixel.catalog.v1.HeadOrBuilder;
import org.trixel.catalog.v1.RestorationRecord;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.protocol.v1.DatasetProto;

/**
 * The records of dropped datasets. A dropped dataset is first kept for the jobs that read it, and so that it can be
 * restored while the version before the drop is kept. After that, garbage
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

    public static void add(
            StateTransition transition, Dataset dataset, Command.Create created, Command.Drop drop, long version) {
        PendingWrites pendingWrites = transition.pendingWrites();
        DropRecord.Builder record =
                DropRecord.newBuilder().setId(dataset.id().toString()).setVersion(version);
        if (Feature.RESTORABLE_DROPS.isIn(transition.head().getFormat()) && !drop.getPurge()) {
            StoreReader store = transition.store();
            record.setIsRestorable(true)
                    .setFirstVersion(firstVersionOf(store, dataset, restorationsOf(store, dataset.id())));
        }
        pendingWrites.put(keyOf(dataset.id()), record.build());
        pendingWrites.put(
                CatalogTable.UNCLEARED_DROPS.key.and(dataset.id()),
                dataset.id().toString().getBytes(UTF_8));
        pendingWrites.put(CatalogTable.DROPPED_DATASETS.key.and(dataset.id()), created.getDataset());
        int last = nextGeneration(transition.store(), dataset.name()) - 1;
        if (last > dataset.generation()) {
            DatasetId later = new DatasetId(dataset.name(), last);
            pendingWrites.put(
                    keyOf(later),
                    of(transition.store(), later).orElseThrow().toBuilder()
                            .setNameFreedIn(version)
                            .build());
        } else {
            pendingWrites.put(CatalogTable.GENERATIONS.key.and(dataset.name()), dataset.generation() + 1L);
        }
        pendingWrites.put(requestKey(dataset.name(), drop.getRequest()), version);
    }

    public static boolean isRestorable(HeadOrBuilder head, DropRecord drop) {
        return drop.getIsRestorable() && head.getExpiry().getOldestVersion() < drop.getVersion();
    }

    /** The drops of a name that can still be undone, the latest last. */
    public static List<DropRecord> undoable(StoreReader store, String name) {
        return uncleared(store).stream()
                .filter(id -> id.name().equals(name))
                .flatMap(id -> of(store, id).stream())
                .filter(drop -> drop.getIsRestorable() && !drop.getIsCondemned())
                .sorted(Comparator.comparingLong(DropRecord::getVersion))
                .toList();
    }

    /** Takes a version, and returns the dataset as it was. The caller must put it back under its name. */
    public static DatasetProto undo(StateTransition transition, DropRecord drop, String request) {
        DatasetId id = DatasetId.parse(drop.getId());
        long version = transition.nextVersion();
        PendingWrites pendingWrites = transition.pendingWrites();
        List.of(CatalogTable.DROPS, CatalogTable.UNCLEARED_DROPS, CatalogTable.DROPPED_DATASETS)
                .forEach(table -> pendingWrites.remove(table.key.and(id)));
        pendingWrites.put(
                CatalogTable.RESTORATIONS.key.and(id),
                restorationsOf(transition.store(), id).toBuilder()
                        .addDroppedIn(drop.getVersion())
                        .addRestoredIn(version)
                        .setFirstVersion(drop.getFirstVersion())
                        .build());
        pendingWrites.put(requestKey(id.name(), request), version);
        return transition
                .store()
                .get(CatalogTable.DROPPED_DATASETS.key.and(id), DatasetProto.parser())
                .orElseThrow();
    }

    public static boolean wasRestoredAfter(StateTransition transition, DatasetId id, long version) {
        return Feature.RESTORABLE_DROPS.isIn(transition.head().getFormat())
                && restorationsOf(transition.store(), id).getRestoredInList().stream()
                        .anyMatch(restored -> restored > version);
    }

    private static RestorationRecord restorationsOf(StoreReader store, DatasetId id) {
        return store.get(CatalogTable.RESTORATIONS.key.and(id), RestorationRecord.parser())
                .orElse(RestorationRecord.getDefaultInstance());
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
        return firstVersionOf(store, dataset.name(), dataset.generation());
    }

    /** Likewise, for a dataset that may be yet to come. */
    public static long firstVersionOf(StoreReader store, String name, int generation) {
        if (generation == 0) {
            return 0;
        }
        DropRecord previous = of(store, new DatasetId(name, generation - 1)).orElseThrow();
        return Math.max(previous.getVersion(), previous.getNameFreedIn());
    }

    /** While a dataset was dropped, the previous one may have been restored, and dropped again. */
    private static long firstVersionOf(StoreReader store, Dataset dataset, RestorationRecord gaps) {
        return gaps.getDroppedInCount() > 0 ? gaps.getFirstVersion() : firstVersionOf(store, dataset);
    }

    /** Refuses to read a dataset at a version in which its name stood for another, since that would read as empty. */
    public static void checkExistedAt(StoreReader store, Dataset dataset, long snapshot) {
        RestorationRecord gaps = restorationsOf(store, dataset.id());
        long since = firstVersionOf(store, dataset, gaps);
        if (snapshot < since) {
            throw new TrixelException(
                    ErrorCode.EXPIRED_SNAPSHOT,
                    "Dataset '%s' was dropped in version %d and created again, so it cannot be read at version %d.",
                    dataset.name(),
                    since,
                    snapshot);
        }
        for (int gap = 0; gap < gaps.getDroppedInCount(); gap++) {
            if (gaps.getDroppedIn(gap) <= snapshot && snapshot < gaps.getRestoredIn(gap)) {
                throw new TrixelException(
                        ErrorCode.EXPIRED_SNAPSHOT,
                        "Dataset '%s' was dropped in version %d and restored in %d, so it cannot be read at version %d.",
                        dataset.name(),
                        gaps.getDroppedIn(gap),
                        gaps.getRestoredIn(gap),
                        snapshot);
            }
        }
    }

    public static TrixelException dropped(DatasetId id) {
        return new TrixelException(
                ErrorCode.UNKNOWN_DATASET,
                "Dataset '%s' has been dropped. If it was created again, start again to use the new one.",
                id.name());
    }
}
