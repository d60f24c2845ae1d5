package org.trixel.catalog.state.tables;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.store.StoreReader;
import org.trixel.catalog.v1.SaveRecord;
import org.trixel.catalog.v1.SavedDataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.result.JobId;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.DeleteRequest;
import org.trixel.protocol.v1.JobRecord;
import org.trixel.protocol.v1.SaveProto;

/** Which datasets are saved results of jobs, what they were made from, and the saves that made their steps. */
public record SaveTable(StoreReader store) {

    /** More than are dropped while one save is repeated. */
    private static final int GENERATIONS_SEARCHED = 256;

    /** Empty for a dataset that takes ingests. It outlives a dropped one, whose rights it goes on deciding. */
    public Optional<SavedDataset> of(DatasetId dataset) {
        return store.get(CatalogTable.SAVED_DATASETS.key.and(dataset), SavedDataset.parser());
    }

    /** Whether a save has created it, and none has been committed. */
    public boolean isUnsaved(DatasetId dataset) {
        return of(dataset).filter(saved -> saved.getLastVersion() == 0).isPresent();
    }

    /** Whether garbage collection may yet have to discard such a dataset. */
    public boolean hasUnsaved() {
        List<StoreKey> found = new ArrayList<>();
        store.scan(
                CatalogTable.UNSAVED_DATASETS.key,
                CatalogTable.UNSAVED_DATASETS.key.end(),
                (row, _) -> !found.add(row));
        return !found.isEmpty();
    }

    /** It would pass for a result without cells. */
    public void checkNotUnsaved(DatasetId dataset) {
        if (isUnsaved(dataset)) {
            throw new TrixelException(
                    ErrorCode.UNKNOWN_DATASET,
                    "The first save of dataset '%s' has not ended well yet. Wait for it, or run it again.",
                    dataset.name());
        }
    }

    /** The newest version when a job of format 8 was confirmed. */
    public long beginningOf(JobRecord job) {
        return store.number(CatalogTable.JOB_BEGINNINGS.key.and(new JobId(job.getId())))
                .orElse(job.getSnapshot());
    }

    /** A dataset that was discarded was not dropped. */
    public boolean wasDroppedAfter(long version, String name) {
        return DropTable.firstVersionOf(store, name, DropTable.nextGeneration(store, name)) > version;
    }

    public void checkTakesIngests(DatasetId dataset) {
        if (of(dataset).isPresent()) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "Dataset '%s' is a job's saved result, so it takes no ingest. Run its job again with --save, or create another dataset.",
                    dataset.name());
        }
    }

    /** A dataset, and all that it was made from, however indirectly. */
    public List<DatasetId> withInputs(DatasetId dataset) {
        List<DatasetId> found = new ArrayList<>(List.of(dataset));
        Set<DatasetId> seen = new HashSet<>(found);
        for (int next = 0; next < found.size(); next++) {
            of(found.get(next))
                    .ifPresent(saved -> saved.getInputsList().stream()
                            .map(DatasetId::parse)
                            .filter(seen::add)
                            .forEach(found::add));
        }
        return found;
    }

    /** The version that a job's result was saved as. */
    public Optional<Long> versionOf(DatasetId dataset, JobId job) {
        return store.number(CatalogTable.SAVE_IDS.key.and(dataset).and(job));
    }

    /** Likewise, under any of the latest datasets of a name, dropped or not. */
    public Optional<Long> versionOf(String name, JobId job) {
        int next = DropTable.nextGeneration(store, name);
        return IntStream.rangeClosed(Math.max(0, next - GENERATIONS_SEARCHED), next)
                .mapToObj(generation -> versionOf(new DatasetId(name, generation), job))
                .flatMap(Optional::stream)
                .findAny();
    }

    /** @param listed one of {@link #liveSaves}; empty if it has been replaced and collected since */
    public Optional<SaveProto> jobOf(DatasetId dataset, SaveRecord listed) {
        StoreKey key = CatalogTable.SAVES
                .key
                .and(dataset)
                .and(listed.getCovered().getStart())
                .and(listed.getVersion());
        return store.get(key, SaveRecord.parser()).map(SaveRecord::getSave);
    }

    /** Those in a snapshot that later ones in it have not wholly replaced, oldest first. They lack their jobs, which may be large. */
    public List<SaveRecord> liveSaves(DatasetId dataset, long snapshot) {
        StoreKey prefix = CatalogTable.SAVES.key.and(dataset);
        List<SaveRecord> all = new ArrayList<>();
        store.scan(
                prefix,
                prefix.end(),
                (_, row) -> all.add(KeyValueStore.parse(row, SaveRecord.parser()).toBuilder()
                        .clearSave()
                        .build()));
        all.removeIf(save -> save.getVersion() > snapshot);
        all.sort(Comparator.comparingLong(SaveRecord::getVersion));
        List<SaveRecord> live = new ArrayList<>();
        RangeSet<Long> replaced = TreeRangeSet.create();
        for (SaveRecord save : all.reversed()) {
            Range<Long> covered = Range.closedOpen(
                    save.getCovered().getStart(), save.getCovered().getEnd());
            if (!replaced.encloses(covered)) {
                live.add(save);
            }
            replaced.add(covered);
        }
        return live.reversed();
    }

    /** Whether steps at any of these times have been deleted after a version, even if there were none. */
    public boolean hasDeleteAfter(long version, DatasetId dataset, TimeRange times) {
        StoreKey prefix = CatalogTable.TOMBSTONES.key.and(dataset);
        AtomicBoolean isFound = new AtomicBoolean();
        store.scan(prefix.and(version + 1), prefix.end(), (_, row) -> {
            isFound.set(ModelWire.decode(
                            KeyValueStore.parse(row, DeleteRequest.parser()).getSteps())
                    .overlaps(times));
            return !isFound.get();
        });
        return isFound.get();
    }
}
