package org.trixel.catalog.state.commands;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.trixel.catalog.state.tables.BackupHolds;
import org.trixel.catalog.state.tables.BatchTable;
import org.trixel.catalog.state.tables.BucketStatisticsTable;
import org.trixel.catalog.state.tables.BulkIngestTable;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.state.tables.DeadSpaceIndex;
import org.trixel.catalog.state.tables.StateTransition;
import org.trixel.catalog.state.tables.TimeIndex;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.v1.BatchRecord;
import org.trixel.catalog.v1.BatchRecordOrBuilder;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.IngestRecord;
import org.trixel.catalog.v1.Totals;
import org.trixel.catalog.v1.UnitRecord;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.DeleteRequest;
import org.trixel.protocol.v1.IngestManifest;

/**
 * Applies the commit of an ingest, or a delete, by multiversion concurrency control. The change takes the next version.
 * A commit records its batches and points each of its units (time steps or granules) at them. A unit that is replaced
 * or deleted is not removed: its old batch records the version from which it is <i>hidden</i>, so older snapshots still
 * read it.
 *
 * <p>{@link ManifestCheck} and {@link WriteConflicts} decide whether the change is allowed, and a repeat of a request
 * gets its first version. An instance serves one entry, and keeps the dataset's totals and indexes in step.
 */
final class CommitCommands {
    private static final int HEAP_BYTES_A_LOSING_BATCH = 256;
    private static final int HEAP_BYTES_A_LOSS = 24;

    private final StateTransition transition;
    private final Dataset dataset;
    private final Totals.Builder totals;
    private final BucketStatisticsTable bucketStatisticsTable;
    /** Serial, then batch number, to the units that the batch loses. */
    private final Map<Long, Map<Integer, List<Integer>>> losses = new TreeMap<>();

    private long unitsLost;

    CommitCommands(StateTransition transition, Dataset dataset) {
        this.transition = transition;
        this.dataset = dataset;
        this.totals = BatchTable.totals(transition.store(), dataset.id()).toBuilder();
        this.bucketStatisticsTable = new BucketStatisticsTable(transition, dataset.id());
    }

    private static CommitCommands unlessLocked(StateTransition transition, Dataset dataset) {
        BulkIngestTable.checkNotLocked(transition.head(), dataset.id());
        return new CommitCommands(transition, dataset);
    }

    static long commit(StateTransition transition, DatasetCommands datasets, IngestManifest manifest) {
        UUID ingest = UUID.fromString(manifest.getIngest());
        return once(transition, idOf(manifest), manifest.getDataset(), RequestFingerprints.of(manifest), () -> {
            CommitCommands commitCommands =
                    unlessLocked(transition, datasets.current(DatasetId.parse(manifest.getDataset())));
            SaveCommands.check(transition, commitCommands.dataset, manifest);
            LeaseCommands.end(transition, ingest);
            WriteConflicts conflicts =
                    new WriteConflicts(transition, commitCommands.dataset, manifest.getSeenVersion());
            List<BatchRecord.Builder> batches = new ManifestCheck(transition).check(manifest, commitCommands.dataset);
            conflicts.checkTombstones(manifest);
            long version = transition.nextVersion();
            if (manifest.hasSave()) {
                commitCommands.clearForSave(manifest, conflicts, version);
            }
            commitCommands.add(manifest, batches, conflicts, version);
            datasets.noteLongitudes(commitCommands.dataset, manifest);
            commitCommands.finish(version);
            return commitCommands.unitsLost;
        });
    }

    static long delete(StateTransition transition, DatasetCommands datasets, DeleteRequest request) {
        checkArgument(!request.getId().isEmpty(), "it has no id");
        return once(transition, idOf(request), request.getDataset(), RequestFingerprints.of(request), () -> {
            CommitCommands commitCommands = unlessLocked(transition, datasets.named(request.getDataset()));
            commitCommands.remove(
                    request, new WriteConflicts(transition, commitCommands.dataset, request.getSeenVersion()));
            long version = transition.nextVersion();
            WriteConflicts.putTombstone(transition, commitCommands.dataset, request, version);
            commitCommands.finish(version);
            return commitCommands.unitsLost;
        });
    }

    /** For compaction: moves the sources' units to the compacted batch, and removes the sources. */
    static void replace(StateTransition transition, Dataset dataset, List<BatchRecord> sources, BatchRecord compacted) {
        CommitCommands commitCommands = unlessLocked(transition, dataset);
        BackupHolds.holdCompacted(transition, sources, compacted);
        for (BatchRecord source : sources) {
            BatchRemoval.remove(transition, source);
            commitCommands.count(source, -1);
        }
        commitCommands.put(compacted);
        new HintedCopyCommands(transition).index(compacted);
        commitCommands.relocate(sources, compacted);
        commitCommands.finish(transition.head().getVersion());
    }

    /** Whether it is a commit or a delete whose id has taken effect already. */
    static boolean isRepeat(KeyValueStore store, Command command) {
        return (command.hasCommit() && store.get(idOf(command.getCommit())).isPresent())
                || (command.hasStagePage()
                        && store.get(idOf(command.getStagePage().getPage())).isPresent())
                || (command.hasDelete() && store.get(idOf(command.getDelete())).isPresent());
    }

    static StoreKey idOf(IngestManifest manifest) {
        return CatalogTable.INGEST_IDS.key.and(
                UUID.fromString(manifest.getIngest()).toString());
    }

    private static StoreKey idOf(DeleteRequest request) {
        return CatalogTable.DELETE_IDS.key.and(request.getId());
    }

    /**
     * Makes a change unless its id has taken effect already. A repeat gets the same version, even if its dataset has
     * been dropped since.
     *
     * @param change takes the next version, and returns how many units it replaced or deleted
     */
    static long once(StateTransition transition, StoreKey id, String dataset, long fingerprint, LongSupplier change) {
        Optional<IngestRecord> known = transition.store().get(id, IngestRecord.parser());
        if (known.isPresent()) {
            RequestFingerprints.checkRepeat(known.get().getFingerprint(), fingerprint);
            return known.get().getVersion();
        }
        long replaced = change.getAsLong();
        long version = transition.head().getVersion();
        long serial = transition.head().getIndex();
        transition
                .pendingWrites()
                .put(
                        id,
                        IngestRecord.newBuilder()
                                .setVersion(version)
                                .setSerial(serial)
                                .setReplaced(replaced)
                                .setDataset(dataset)
                                .setFingerprint(fingerprint)
                                .build());
        return version;
    }

    void finish(long version) {
        losses.forEach((loser, batches) -> batches.forEach((number, units) -> hide(loser, number, units, version)));
        transition.pendingWrites().put(CatalogTable.TOTALS.key.and(dataset.id()), totals.build());
        bucketStatisticsTable.write(version);
    }

    private long serial() {
        return transition.head().getIndex();
    }

    private void add(
            IngestManifest manifest, List<BatchRecord.Builder> batches, WriteConflicts conflicts, long version) {
        for (BatchRecord.Builder batch : batches) {
            put(batch.setSerial(serial()).setVersion(version).build());
            new HintedCopyCommands(transition).index(batch);
        }
        keepDescriptions(manifest);
        ManifestUnits units = new ManifestUnits(manifest, dataset.id(), serial());
        for (int unit = 0; unit < units.count(); unit++) {
            StoreKey key = units.keyOf(unit);
            Optional<UnitRecord> older = transition.store().get(key, UnitRecord.parser());
            if (older.isPresent()) {
                units.checkMayReplace(unit, older.get(), conflicts, dataset);
                lose(older.get());
            }
            transition.pendingWrites().put(key, units.recordOf(unit, version));
        }
        countIngested(units.count(), version);
    }

    void keepDescriptions(IngestManifest manifest) {
        StoreKey prefix = CatalogTable.DESCRIPTIONS.key.and(dataset.id());
        manifest.getDescriptionsList()
                .forEach(description -> transition.pendingWrites().put(prefix.and(description.getKey()), description));
    }

    /** Removes the steps in a saved job's range that its result does not replace. */
    private void clearForSave(IngestManifest manifest, WriteConflicts conflicts, long version) {
        SaveCommands.record(transition, dataset, manifest.getSave(), version);
        if (manifest.getSave().hasReplacedSteps()) {
            TimeRange steps = ModelWire.decode(manifest.getSave().getReplacedSteps());
            StoreKey prefix = CatalogTable.UNITS.key.and(dataset.id());
            Set<Long> replaced = Set.copyOf(manifest.getStepsList());
            transition.store().scan(prefix.and(steps.start()), prefix.and(steps.end()), (step, record) -> {
                if (!replaced.contains(step.numberAfter(prefix))) {
                    remove(step, record, conflicts);
                }
                return true;
            });
            WriteConflicts.putTombstone(
                    transition,
                    dataset,
                    DeleteRequest.newBuilder().setSteps(ModelWire.encode(steps)).build(),
                    version);
        }
    }

    void countIngested(int units, long version) {
        totals.setUnits(totals.getUnits() + units).setLastIngest(version);
    }

    /** Records a batch that no snapshot sees and no total counts, but whose pieces are kept, repaired and moved. */
    void stage(BatchRecord.Builder batch) {
        BatchRecord staged =
                batch.setSerial(serial()).setVersion(BatchTable.STAGED).build();
        if (!(dataset.schema().geometry() instanceof Geometry.Swath)) {
            // A trial, which is not written. Once its installation has begun, a batch can no longer be refused.
            new BucketStatisticsTable(transition, dataset.id()).count(staged, 1);
        }
        record(staged);
        new HintedCopyCommands(transition).index(batch);
    }

    long unitsLost() {
        return unitsLost;
    }

    /** A unit may be in several of the sources, and in other batches besides. */
    private void relocate(List<BatchRecord> sources, BatchRecord compacted) {
        Set<List<Long>> gone = sources.stream()
                .map(source -> List.of(source.getSerial(), (long) source.getId().getNumber()))
                .collect(Collectors.toSet());
        Map<ByteString, List<UnitRecord.Place>> arrivals = new LinkedHashMap<>();
        StoreKey prefix = CatalogTable.UNITS.key.and(dataset.id());
        for (int unit = 0; unit < compacted.getUnitsCount(); unit++) {
            if (compacted.getHiddenAt(unit) == 0) {
                StoreKey key = compacted.getGranulesCount() > 0
                        ? prefix.and(compacted.getGranules(unit))
                        : prefix.and(compacted.getSteps(unit));
                arrivals.computeIfAbsent(key.toByteString(), _ -> new ArrayList<>())
                        .add(place(compacted, unit));
            }
        }
        arrivals.forEach((row, places) -> {
            StoreKey key = StoreKey.of(row.toByteArray());
            UnitRecord before = transition.store().get(key, UnitRecord.parser()).orElseThrow();
            UnitRecord.Builder after = before.toBuilder().clearPlaces().addAllPlaces(places);
            before.getPlacesList().stream()
                    .filter(place -> !gone.contains(List.of(place.getSerial(), (long) place.getBatch())))
                    .forEach(after::addPlaces);
            transition.pendingWrites().put(key, after.build());
        });
    }

    private UnitRecord.Place place(BatchRecordOrBuilder madeNow, int unit) {
        return UnitRecord.Place.newBuilder()
                .setSerial(serial())
                .setBatch(madeNow.getId().getNumber())
                .setUnit(unit)
                .build();
    }

    private void remove(DeleteRequest request, WriteConflicts conflicts) {
        StoreKey prefix = CatalogTable.UNITS.key.and(dataset.id());
        boolean swath = dataset.schema().geometry() instanceof Geometry.Swath;
        if (swath && request.hasGranule()) {
            StoreKey granule = prefix.and(request.getGranule());
            transition.store().get(granule).ifPresent(record -> remove(granule, record, conflicts));
        } else if (!swath && !dataset.schema().isTimeless() && request.hasSteps()) {
            TimeRange steps = ModelWire.decode(request.getSteps());
            transition.store().scan(prefix.and(steps.start()), prefix.and(steps.end()), (step, record) -> {
                remove(step, record, conflicts);
                return true;
            });
        } else {
            String remedy = dataset.schema().isTimeless()
                    ? "is timeless, so it has no steps or granules to delete. Ingest a file to replace it"
                    : swath ? "is a swath. Delete from it with --granule" : "is a grid. Delete from it with --time";
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "Dataset '%s' %s.", dataset.name(), remedy);
        }
    }

    private void remove(StoreKey unit, byte[] record, WriteConflicts conflicts) {
        transition.pendingWrites().remove(unit);
        UnitRecord lost = KeyValueStore.parse(record, UnitRecord.parser());
        conflicts.checkUnit(lost);
        lose(lost);
    }

    /** Returns its places in those batches that lose their first unit in this entry. */
    List<UnitRecord.Place> lose(UnitRecord unit) {
        unitsLost++;
        totals.setUnits(totals.getUnits() - 1);
        return lose(unit.getPlacesList());
    }

    /** Likewise, for some of a unit's places. */
    List<UnitRecord.Place> lose(List<UnitRecord.Place> places) {
        List<UnitRecord.Place> firstLosses = new ArrayList<>();
        for (UnitRecord.Place place : places) {
            List<Integer> lost = losses.computeIfAbsent(place.getSerial(), _ -> new TreeMap<>())
                    .computeIfAbsent(place.getBatch(), _ -> new ArrayList<>());
            transition.budget().chargeHeap(lost.isEmpty() ? HEAP_BYTES_A_LOSING_BATCH : HEAP_BYTES_A_LOSS);
            if (lost.isEmpty()) {
                firstLosses.add(place);
            }
            lost.add(place.getUnit());
        }
        return firstLosses;
    }

    /** Whether its batch has lost a unit in this entry. */
    boolean isInALosingBatch(UnitRecord.Place place) {
        return losses.getOrDefault(place.getSerial(), Map.of()).containsKey(place.getBatch());
    }

    private void hide(long serial, int number, List<Integer> units, long version) {
        BatchRecord before = transition
                .store()
                .get(BatchTable.keyOf(serial, number), BatchRecord.parser())
                .orElseThrow();
        BatchRecord.Builder after = before.toBuilder();
        units.forEach(unit -> after.setHiddenAt(Collections.binarySearch(before.getUnitsList(), unit), version));
        count(before, -1);
        put(after.build());
        transition.head().setLastHiding(Math.max(transition.head().getLastHiding(), version));
    }

    void put(BatchRecord batch) {
        transition.noteCellsChanged(dataset.id(), ModelWire.decode(batch.getTimes()));
        record(batch);
        GarbageCollection.noteIfHidden(transition, batch);
        DeadSpaceIndex.note(transition.pendingWrites(), batch);
        count(batch, 1);
    }

    private void record(BatchRecord batch) {
        transition
                .pendingWrites()
                .put(BatchTable.keyOf(batch.getSerial(), batch.getId().getNumber()), batch);
        totals.setSpanClasses(totals.getSpanClasses() | 1L << TimeIndex.put(transition.pendingWrites(), batch));
        totals.setOverhangMillis(Math.max(totals.getOverhangMillis(), TimeIndex.overhang(batch)));
    }

    private void count(BatchRecord batch, int sign) {
        int live = Collections.frequency(batch.getHiddenAtList(), 0L);
        int all = batch.getUnitsCount();
        long cells = BatchTable.cellsOf(batch, 0).isEmpty()
                ? batch.getCells() / all * live + batch.getCells() % all * live / all
                : IntStream.range(0, all)
                        .filter(place -> batch.getHiddenAt(place) == 0)
                        .mapToLong(place -> BatchTable.cellsOf(batch, place).orElseThrow())
                        .sum();
        totals.setCells(totals.getCells() + sign * cells);
        totals.setBytes(totals.getBytes() + (live > 0 ? sign * batch.getBytes() : 0));
        if (live > 0 && !(dataset.schema().geometry() instanceof Geometry.Swath)) {
            bucketStatisticsTable.count(batch, sign);
        }
    }
}
