package org.trixel.catalog.state.commands;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.trixel.catalog.state.limits.DatasetCheck;
import org.trixel.catalog.state.tables.BulkIngestTable;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.state.tables.DatasetTable;
import org.trixel.catalog.state.tables.DropTable;
import org.trixel.catalog.state.tables.SnapshotNames;
import org.trixel.catalog.state.tables.StateTransition;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.store.StoreReader;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.DropRecord;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.dataset.DatasetMetadata;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.protocol.DatasetWire;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.DatasetProto;
import org.trixel.protocol.v1.IngestManifest;

/**
 * Applies the commands that create, drop and restore datasets, and that widen their halos. A widening takes two entries: the
 * first makes later ingests store the wider halo, and the second lets jobs rely on it, once the older batches have
 * their halo supplements. An instance serves one entry.
 */
final class DatasetCommands {
    private final StateTransition transition;
    private final Map<String, Dataset> known;

    DatasetCommands(StateTransition transition, Map<String, Dataset> known) {
        this.transition = transition;
        this.known = known;
    }

    Dataset named(String name) {
        return DatasetTable.named(known, name);
    }

    /** The dataset with an id, which must not have been dropped. */
    static Dataset current(StoreReader store, Map<String, Dataset> datasets, DatasetId id) {
        if (DropTable.of(store, id).isPresent()) {
            throw DropTable.dropped(id);
        }
        Dataset dataset = DatasetTable.named(datasets, id.name());
        if (!dataset.id().equals(id)) {
            throw DropTable.dropped(id);
        }
        return dataset;
    }

    Dataset current(DatasetId id) {
        return current(transition.store(), known, id);
    }

    Map<String, Dataset> byName() {
        return known;
    }

    /** Drops a dataset. That takes a version of its own, as a delete does. */
    long drop(Command.Drop drop) {
        Optional<Long> earlier = DropTable.ofRequest(transition.store(), drop.getName(), drop.getRequest());
        if (earlier.isPresent()) {
            return earlier.get();
        }
        Dataset dataset = named(drop.getName());
        BulkIngestTable.checkNotLocked(transition.head(), dataset.id());
        new WriteConflicts(transition, dataset, drop.getSeenVersion()).checkWholeDataset();
        return remove(dataset, drop, transition.nextVersion());
    }

    /** @param version from which its name is free */
    long remove(Dataset dataset, Command.Drop drop, long version) {
        transition.setChangedDataset(dataset.name());
        transition.pendingWrites().remove(CatalogTable.DATASETS.key.and(dataset.name()));
        UnsavedDatasets.forget(transition, dataset.id());
        DropTable.add(transition, dataset, stored(dataset.name()), drop, version);
        return version;
    }

    /** Undoes a drop, in a version of its own. The versions in between stay without the dataset. */
    long restore(Command.Restore restore, Consumer<DatasetId> onRestored) {
        StoreReader store = transition.store();
        String name = restore.getName();
        Optional<Long> earlier = DropTable.ofRequest(store, name, restore.getRequest());
        if (earlier.isPresent()) {
            return earlier.get();
        }
        if (known.containsKey(name)) {
            throw new TrixelException(
                    ErrorCode.DATASET_EXISTS,
                    "A dataset '%s' exists. To restore an earlier one of that name, drop it first.",
                    name);
        }
        if (DropTable.firstVersionOf(store, name, DropTable.nextGeneration(store, name)) > restore.getSeenVersion()) {
            throw new TrixelException(
                    ErrorCode.WRITE_CONFLICT, "A dataset '%s' was dropped meanwhile. Try again.", name);
        }
        List<DropRecord> drops = DropTable.undoable(store, name);
        DropRecord drop = drops.reversed().stream()
                .filter(each -> restore.getDroppedIn() == 0 || each.getVersion() == restore.getDroppedIn())
                .findFirst()
                .orElseThrow(() -> drops.isEmpty()
                        ? new TrixelException(
                                ErrorCode.UNKNOWN_DATASET,
                                "No dropped dataset '%s' is kept. One is kept only as long as its versions; see 'trixel retention'.",
                                name)
                        : new TrixelException(
                                ErrorCode.UNKNOWN_DATASET,
                                "No dataset '%s' that is kept was dropped in version %d. Give one of %s.",
                                name,
                                restore.getDroppedIn(),
                                Lists.transform(drops, DropRecord::getVersion)));
        Command.Create restored = Command.Create.newBuilder()
                .setRequest(restore.getRequest())
                .setDataset(DropTable.undo(transition, drop, restore.getRequest()))
                .build();
        onRestored.accept(DatasetId.parse(drop.getId()));
        return put(restored);
    }

    /**
     * @param dropped those that jobs may still read
     * @param rights gives the new dataset its owner
     */
    long create(Command.Create create, Collection<Dataset> dropped, RightsCommands rights) {
        Dataset dataset = DatasetWire.decode(create.getDataset());
        String name = dataset.name();
        StoreKey id = CatalogTable.CREATE_IDS.key.and(name).and(create.getRequest());
        long fingerprint = RequestFingerprints.of(create.getDataset());
        Optional<Long> earlier = transition.store().number(id);
        if (earlier.isPresent()) {
            RequestFingerprints.checkRepeat(earlier.get(), fingerprint);
            return transition.head().getVersion();
        }
        if (known.containsKey(name)) {
            throw new TrixelException(
                    ErrorCode.DATASET_EXISTS, "The dataset '%s' exists already. Choose another name.", name);
        }
        List<Dataset> kept =
                Stream.concat(known.values().stream(), dropped.stream()).toList();
        DatasetCheck.checkRoomFor(dataset, kept);
        rights.checkShare(dataset, kept);
        int generation = DropTable.nextGeneration(transition.store(), name);
        Command.Create.Builder record = create.toBuilder();
        record.getDatasetBuilder().clearCancelledWidenings().setGeneration(generation);
        if (create.hasSaved()) {
            transition
                    .pendingWrites()
                    .put(CatalogTable.SAVED_DATASETS.key.and(new DatasetId(name, generation)), create.getSaved());
            new UnsavedDatasets(transition, this).add(new DatasetId(name, generation));
        }
        SnapshotNames.addCreation(transition, new DatasetId(name, generation), fingerprint);
        rights.own(new DatasetId(name, generation));
        transition.pendingWrites().put(id, fingerprint);
        return put(record.build());
    }

    /** Returns the number of cancelled widenings. */
    long beginWidening(Command.Widen widen) {
        Dataset dataset = current(DatasetId.parse(widen.getDataset()));
        checkNotCancelled(dataset, widen);
        if (!dataset.ingestHalo().equals(ModelWire.decode(widen.getIngestHalo()))) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "Dataset '%s' was altered meanwhile. Alter it again.", dataset.name());
        }
        Halo halo = ModelWire.decode(widen.getHalo());
        if (!halo.covers(dataset.halo())) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "Dataset '%s' has a halo of %s, which can be widened but not narrowed to %s.",
                    dataset.name(),
                    dataset.halo(),
                    halo);
        }
        int cancelled = dataset.cancelledWidenings() + (halo.covers(dataset.ingestHalo()) ? 0 : 1);
        update(dataset, stored -> stored.setIngestHalo(widen.getHalo()).setCancelledWidenings(cancelled));
        return cancelled;
    }

    long finishWidening(Command.Widen widen) {
        Dataset dataset = current(DatasetId.parse(widen.getDataset()));
        Halo halo = ModelWire.decode(widen.getHalo());
        if (dataset.halo().covers(halo)) {
            return transition.head().getVersion();
        }
        checkNotCancelled(dataset, widen);
        checkArgument(dataset.ingestHalo().covers(halo), "no widening to %s was begun", halo);
        // The union of the two is not usable: nobody has gathered the cells that are far in both space and time.
        if (!halo.covers(dataset.halo())) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "The halo of dataset '%s' was widened to %s meanwhile. Alter it again, to %s.",
                    dataset.name(),
                    dataset.halo(),
                    dataset.halo().union(halo));
        }
        return update(dataset, stored -> stored.setHalo(widen.getHalo()));
    }

    /** A swath's sample may not have shown how its files label longitudes. The first granule that does then decides. */
    void noteLongitudes(Dataset dataset, IngestManifest manifest) {
        if (manifest.hasFirstLongitude()
                && dataset.schema().geometry() instanceof Geometry.Swath
                && !dataset.metadata().attributes().containsKey(DatasetMetadata.FIRST_LONGITUDE)) {
            update(
                    dataset,
                    stored -> stored.getMetadataBuilder()
                            .addAttributesBuilder()
                            .setName(DatasetMetadata.FIRST_LONGITUDE)
                            .addNumbers(manifest.getFirstLongitude()));
        }
    }

    private static void checkNotCancelled(Dataset dataset, Command.Widen widen) {
        if (widen.getCancelledWidenings() != dataset.cancelledWidenings()) {
            throw dataset.wideningCancelled();
        }
    }

    private long update(Dataset dataset, Consumer<DatasetProto.Builder> change) {
        Command.Create.Builder record = stored(dataset.name()).toBuilder();
        change.accept(record.getDatasetBuilder());
        if (Feature.ALTERED_BEFORE_FIRST_SAVE.isIn(transition.head().getFormat())) {
            // Another attempt at its first save would create it again without this change.
            UnsavedDatasets.forget(transition, dataset.id());
        }
        return put(record.build());
    }

    private long put(Command.Create record) {
        transition.setChangedDataset(record.getDataset().getName());
        transition
                .pendingWrites()
                .put(CatalogTable.DATASETS.key.and(record.getDataset().getName()), record);
        return transition.head().getVersion();
    }

    Command.Create stored(String name) {
        return transition
                .store()
                .get(CatalogTable.DATASETS.key.and(name), Command.Create.parser())
                .orElseThrow();
    }
}
