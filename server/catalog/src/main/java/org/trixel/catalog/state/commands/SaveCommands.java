package org.trixel.catalog.state.commands;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.state.tables.SaveTable;
import org.trixel.catalog.state.tables.StateTransition;
import org.trixel.catalog.state.tables.TagTable;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.store.PendingWrites;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.v1.SaveRecord;
import org.trixel.catalog.v1.SavedDataset;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.model.result.JobId;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.IngestManifest;
import org.trixel.protocol.v1.SaveProto;

/** Keeps the {@link SaveTable} in step as a job's result is committed. {@link CommitCommands} changes the steps. */
final class SaveCommands {
    /** Each has its job's text, and an entry may read only so much. */
    private static final int SAVES_AT_ONCE = 16;

    private SaveCommands() {}

    /** Refuses an ingest into a saved dataset, a save into any other, a second attempt at one save, and a cancelled one. */
    static void check(StateTransition transition, Dataset dataset, IngestManifest manifest) {
        SaveTable table = new SaveTable(transition.store());
        if (!manifest.hasSave()) {
            table.checkTakesIngests(dataset.id());
            return;
        }
        checkArgument(table.of(dataset.id()).isPresent(), "its dataset was not made by a save");
        if (table.versionOf(dataset.id(), new JobId(manifest.getSave().getJob()))
                .isPresent()) {
            throw new TrixelException(
                    ErrorCode.WRITE_CONFLICT,
                    "Another attempt has saved job %s.",
                    manifest.getSave().getJob());
        }
        JobId job = new JobId(manifest.getSave().getJob());
        if (Feature.ATOMIC_SAVES.isIn(transition.head().getFormat())
                && transition
                        .store()
                        .get(CatalogTable.CANCELLED_JOBS.key.and(job))
                        .isPresent()) {
            throw new TrixelException(ErrorCode.JOB_CANCELLED, "Job %s was cancelled, so nothing was saved.", job);
        }
    }

    static void record(StateTransition transition, Dataset dataset, SaveProto save, long version) {
        PendingWrites writes = transition.pendingWrites();
        SavedDataset before = new SaveTable(transition.store()).of(dataset.id()).orElseThrow();
        Set<String> inputs = new TreeSet<>(before.getInputsList());
        save.getReadsList()
                .forEach(read -> inputs.add(DatasetId.parse(read.getDataset()).toString()));
        writes.put(
                CatalogTable.SAVED_DATASETS.key.and(dataset.id()),
                before.toBuilder()
                        .clearInputs()
                        .addAllInputs(inputs)
                        .setLastVersion(version)
                        .build());
        UnsavedDatasets.forget(transition, dataset.id());
        writes.put(CatalogTable.SAVE_IDS.key.and(dataset.id()).and(new JobId(save.getJob())), version);
        TimeRange covered = dataset.schema().isTimeless() ? TimeRange.ALWAYS : ModelWire.decode(save.getTime());
        StoreKey ofThisStart = CatalogTable.SAVES.key.and(dataset.id()).and(covered.start());
        forgetUnreadable(transition, ofThisStart);
        writes.put(
                ofThisStart.and(version),
                SaveRecord.newBuilder()
                        .setSave(save)
                        .setVersion(version)
                        .setCovered(ModelWire.encode(covered))
                        .build());
    }

    /** Removes the saves of one start that every kept version has replaced, so that refreshes do not pile up. */
    private static void forgetUnreadable(StateTransition transition, StoreKey ofOneStart) {
        long horizon = transition.head().getExpiry().getHorizon();
        List<SaveRecord> oldest = new ArrayList<>();
        transition.store().scan(ofOneStart, ofOneStart.and(horizon + 1), (_, row) -> {
            oldest.add(KeyValueStore.parse(row, SaveRecord.parser()));
            return oldest.size() < SAVES_AT_ONCE;
        });
        for (int next = 1; next < oldest.size(); next++) {
            SaveRecord earlier = oldest.get(next - 1);
            SaveRecord later = oldest.get(next);
            if (earlier.getCovered().getEnd() <= later.getCovered().getEnd()
                    && !TagTable.keepsAny(transition.store(), earlier.getVersion(), later.getVersion())) {
                transition.pendingWrites().remove(ofOneStart.and(earlier.getVersion()));
            }
        }
    }
}
