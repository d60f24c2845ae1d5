package org.trixel.catalog.state.commands;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.BitSet;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.trixel.catalog.state.tables.BatchTable;
import org.trixel.catalog.state.tables.BulkIngestTable;
import org.trixel.catalog.state.tables.DiskTable;
import org.trixel.catalog.state.tables.SaveTable;
import org.trixel.catalog.state.tables.StateTransition;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.v1.BatchRecord;
import org.trixel.catalog.v1.BulkIngestRecord;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.InstallationRecord;
import org.trixel.catalog.v1.PageRecord;
import org.trixel.catalog.view.CatalogView;
import org.trixel.catalog.view.IngestState;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.v1.IngestManifest;
import org.trixel.protocol.v1.Receipt;

/**
 * Applies the commands of a bulk ingest, whose manifest is too large for one entry. The nodes that cut its parts stage
 * their manifests a page at a time. To holders, repair and the tile map a staged page is a committed ingest, with an id
 * and a serial of its own, so its copies are looked after however long the rest takes. Only no snapshot sees it. One
 * entry then chooses the pages that count, and begins their {@link Installation}. Pages that are left when the ingest
 * has ended are discarded, which releases their pieces.
 */
record PageCommands(StateTransition transition, DatasetCommands datasets) {
    private static final int BATCHES_DISCARDED_AT_ONCE = 256;

    long stage(Command.StagePage stage) {
        IngestManifest page = stage.getPage();
        return CommitCommands.once(
                transition, CommitCommands.idOf(page), page.getDataset(), RequestFingerprints.of(page), () -> {
                    UUID ingest = UUID.fromString(stage.getIngest());
                    Dataset dataset = datasets.current(DatasetId.parse(page.getDataset()));
                    new SaveTable(transition.store()).checkTakesIngests(dataset.id());
                    BulkIngestRecord bulk = openRecord(ingest, dataset);
                    LeaseCommands.end(transition, UUID.fromString(page.getIngest()));
                    CommitCommands commits = new CommitCommands(transition, dataset);
                    new ManifestCheck(transition).check(page, dataset).forEach(commits::stage);
                    commits.keepDescriptions(page);
                    datasets.noteLongitudes(dataset, page);
                    commits.finish(transition.head().getVersion());
                    add(ingest, bulk, stage);
                    return 0;
                });
    }

    /** Renews the ingest's lease too. */
    private BulkIngestRecord openRecord(UUID ingest, Dataset dataset) {
        LeaseCommands.renew(
                transition,
                Command.RenewLease.newBuilder().setIngest(ingest.toString()).build());
        if (!isOpen(ingest)) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "The ingest has committed, and takes no more parts.");
        }
        BulkIngestRecord bulk = BulkIngestTable.of(transition.store(), ingest)
                .orElseGet(() -> BulkIngestRecord.newBuilder()
                        .setDataset(dataset.id().toString())
                        .setFirstSerial(transition.head().getIndex())
                        .build());
        checkArgument(bulk.getDataset().equals(dataset.id().toString()), "its other parts are of another dataset");
        return bulk;
    }

    private void add(UUID ingest, BulkIngestRecord bulk, Command.StagePage stage) {
        IngestManifest page = stage.getPage();
        IngestManifest.Builder kept = page.toBuilder().clearBatches();
        page.getBatchesList().forEach(batch -> kept.addBatchesBuilder().addAllUnits(batch.getUnitsList()));
        PageRecord.Builder record = PageRecord.newBuilder()
                .setSerial(transition.head().getIndex())
                .setManifest(kept)
                .setPart(stage.getPart())
                .setPagesOfPart(stage.getPagesOfPart());
        transition.pendingWrites().put(BulkIngestTable.pagesOf(ingest).and(bulk.getPages()), record.build());
        BulkIngestRecord.Builder after = bulk.toBuilder()
                .setPages(bulk.getPages() + 1)
                .setItems(bulk.getItems() + page.getBatchesCount() + page.getStepsCount() + page.getGranulesCount())
                .setHasExperiments(bulk.getHasExperiments() || page.getExperimentsCount() > 0);
        transition.pendingWrites().put(BulkIngestTable.keyOf(ingest), after.build());
    }

    long commit(Command.CommitPages commit, CatalogView before) {
        UUID ingest = UUID.fromString(commit.getIngest());
        LeaseCommands.checkNotAborted(transition.store(), ingest);
        if (!isOpen(ingest) || BulkIngestTable.isInstalling(transition.head(), ingest)) {
            return 0;
        }
        if (transition.head().hasInstallation()) {
            throw BulkIngestTable.busy(transition.head());
        }
        BulkIngestRecord bulk = BulkIngestTable.of(transition.store(), ingest)
                .orElseThrow(() -> new IllegalArgumentException("the ingest has no parts"))
                .toBuilder()
                .setChosen(commit.getPages())
                .build();
        checkArgument(
                BitSet.valueOf(commit.getPages().toByteArray()).length() <= bulk.getPages(),
                "it names a page that was never staged");
        Dataset dataset = datasets.current(DatasetId.parse(bulk.getDataset()));
        for (Receipt witness : commit.getWitnessesList()) {
            if (!DiskTable.honours(transition.store(), witness)) {
                throw new TrixelException(
                        ErrorCode.STALE_INGEST,
                        "Node %s has started again since the ingest's copies were counted. Ingest again.",
                        witness.getNode());
            }
        }
        transition.pendingWrites().put(BulkIngestTable.keyOf(ingest), bulk);
        Installation.begin(transition, dataset, bulk, commit, before.summary(dataset.name()));
        new Installation(transition, dataset, bulk).advance();
        return 0;
    }

    long advance(Command.AdvancePages advance) {
        if (transition.head().hasInstallation()) {
            InstallationRecord under = transition.head().getInstallation();
            BulkIngestRecord bulk = BulkIngestTable.of(transition.store(), UUID.fromString(under.getIngest()))
                    .orElseThrow();
            new Installation(transition, datasets.current(DatasetId.parse(under.getDataset())), bulk).advance();
        } else if (!advance.getIngest().isEmpty() && !isOpen(UUID.fromString(advance.getIngest()))) {
            discardSome(UUID.fromString(advance.getIngest()));
        }
        return 0;
    }

    private void discardSome(UUID ingest) {
        StoreKey pages = BulkIngestTable.pagesOf(ingest);
        AtomicInteger left = new AtomicInteger(BATCHES_DISCARDED_AT_ONCE);
        transition.store().scan(pages, pages.end(), (key, value) -> {
            PageRecord page = KeyValueStore.parse(value, PageRecord.parser());
            int batches = page.getManifest().getBatchesCount();
            for (int number = 0; number < batches; number++) {
                // It may have gone with its dataset.
                transition
                        .store()
                        .get(BatchTable.keyOf(page.getSerial(), number), BatchRecord.parser())
                        .ifPresent(batch -> BatchRemoval.remove(transition, batch));
            }
            transition.pendingWrites().remove(key);
            return left.addAndGet(-1 - batches - (value.length >> 11)) > 0;
        });
        if (left.get() > 0) {
            BulkIngestTable.remove(transition.pendingWrites(), ingest);
        }
    }

    private boolean isOpen(UUID ingest) {
        return LeaseCommands.stateOf(transition.store(), ingest) instanceof IngestState.Open;
    }
}
