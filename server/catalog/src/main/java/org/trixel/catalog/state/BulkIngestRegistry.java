package org.trixel.catalog.state;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trixel.catalog.state.commands.LeaseCommands;
import org.trixel.catalog.state.queries.StateView;
import org.trixel.catalog.state.tables.BatchTable;
import org.trixel.catalog.state.tables.BulkIngestTable;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.state.tables.RefusalTable;
import org.trixel.catalog.state.tables.TimeIndex;
import org.trixel.catalog.state.tables.VersionGaps;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.v1.BatchRecord;
import org.trixel.catalog.v1.BulkIngestRecord;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.IngestRecord;
import org.trixel.catalog.v1.PageRecord;
import org.trixel.catalog.view.IngestState;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.IngestManifest;
import org.trixel.protocol.v1.Receipt;

/**
 * The catalog's side of bulk ingests, whose manifests are staged in pages and committed by reference. {@code PageCommands}
 * applies the writes, which behave as those of {@code Catalog} do. Reads may be behind the log. Thread-safe.
 */
public final class BulkIngestRegistry {
    /**
     * A staged page.
     *
     * @param serial that of its batches
     * @param manifest its batches have only their units
     * @param pagesOfPart 0 unless it is its part's last
     */
    public record Page(int number, long serial, IngestManifest manifest, String part, int pagesOfPart) {}

    private final KeyValueStore store;
    private final StateView view;
    private final CommandLog log;

    BulkIngestRegistry(KeyValueStore store, StateView view, CommandLog log) {
        this.store = store;
        this.view = view;
        this.log = log;
    }

    public boolean areSupported() {
        return Feature.BULK_INGESTS.isIn(view.format());
    }

    /** The ingests that have pages, be they open or ended. */
    public List<UUID> list() {
        List<UUID> ingests = new ArrayList<>();
        StoreKey all = CatalogTable.BULK_INGESTS.key;
        store.scan(
                all,
                all.end(),
                (key, _) -> ingests.add(UUID.fromString(key.toByteString()
                        .substring(all.length(), key.length() - 1)
                        .toStringUtf8())));
        return ingests;
    }

    public Optional<Page> page(UUID ingest, int number) {
        return store.get(BulkIngestTable.pagesOf(ingest).and(number), PageRecord.parser())
                .map(page ->
                        new Page(number, page.getSerial(), page.getManifest(), page.getPart(), page.getPagesOfPart()));
    }

    /** The pages that are neither installed nor discarded, in order. Each is read when its turn comes. */
    public Stream<Page> pages(UUID ingest) {
        int count = BulkIngestTable.of(store, ingest)
                .map(BulkIngestRecord::getPages)
                .orElse(0);
        return IntStream.range(0, count).boxed().flatMap(number -> page(ingest, number).stream());
    }

    /** Those of a page's batches that have not been removed. */
    public List<BatchRecord> batchesOf(Page page) {
        return IntStream.range(0, page.manifest().getBatchesCount())
                .boxed()
                .flatMap(number -> store.get(BatchTable.keyOf(page.serial(), number), BatchRecord.parser()).stream())
                .toList();
    }

    /** Whether a node has started, or the members have changed, since the ingest's first page was staged. */
    public boolean haveNodesChanged(UUID ingest) {
        return view.storedHead().getNodesChangedAt()
                > BulkIngestTable.of(store, ingest)
                        .map(BulkIngestRecord::getFirstSerial)
                        .orElse(0L);
    }

    /** Refuses as a commit does, but for conflicts. A repeat does nothing. */
    public void stage(UUID ingest, UUID part, IngestManifest page, int pagesOfPart, Duration timeout) {
        Command.StagePage.Builder stage = Command.StagePage.newBuilder()
                .setIngest(ingest.toString())
                .setPart(part.toString())
                .setPagesOfPart(pagesOfPart);
        new ManifestWriter(store, view)
                .write(
                        page,
                        sent -> log.write(
                                Command.newBuilder()
                                        .setStagePage(stage.setPage(sent))
                                        .build(),
                                timeout));
    }

    /**
     * Returns once the ingest has committed, with those pages or by an earlier call. After a refusal it is still open,
     * unless it was aborted.
     *
     * @param witnesses the nodes on whose copies it rests
     * @param timeout for each entry
     */
    public void commit(UUID ingest, BitSet pages, long seenVersion, List<Receipt> witnesses, Duration timeout) {
        Command.CommitPages.Builder commit = Command.CommitPages.newBuilder()
                .setIngest(ingest.toString())
                .setPages(ByteString.copyFrom(pages.toByteArray()))
                .setSeenVersion(seenVersion)
                .addAllWitnesses(witnesses);
        log.write(Command.newBuilder().setCommitPages(commit).build(), timeout);
        finishInstalling(ingest, timeout);
        if (!(LeaseCommands.stateOf(store, ingest) instanceof IngestState.Committed)) {
            throw RefusalTable.ofCommit(store, ingest)
                    .orElseGet(() -> new TrixelException(
                            ErrorCode.STALE_INGEST, "The ingest was aborted before it could commit. Ingest again."));
        }
    }

    /** Returns once the ingest is not being installed. */
    public void finishInstalling(UUID ingest, Duration timeout) {
        while (isInstalling(ingest)) {
            advance(ingest, timeout);
        }
    }

    public boolean isInstalling(UUID ingest) {
        return BulkIngestTable.isInstalling(view.head(), ingest);
    }

    /** Whether {@link #advance} has anything to do for an ingest. */
    public boolean canAdvance(UUID ingest) {
        return isInstalling(ingest)
                || (BulkIngestTable.of(store, ingest).isPresent()
                        && !(LeaseCommands.stateOf(store, ingest) instanceof IngestState.Open));
    }

    /** Does some of the installation that is under way, or else discards some pages of an ingest that has ended. */
    public void advance(UUID ingest, Duration timeout) {
        Command.AdvancePages.Builder advance = Command.AdvancePages.newBuilder().setIngest(ingest.toString());
        log.write(Command.newBuilder().setAdvancePages(advance).build(), timeout);
    }

    /** The serials of the batches that now have what a version added to a dataset: its own, and those compacted from them. */
    public Set<Long> serialsOf(DatasetId dataset, long version) {
        return view.compactionReadGuard().read(() -> searchSerials(dataset, version));
    }

    private Set<Long> searchSerials(DatasetId dataset, long version) {
        // The rows bear the version that was reserved, which a recovery may have passed over.
        LongPredicate isIt = added -> added <= version && VersionGaps.atOrAfter(view.head(), added) == version;
        Set<Long> serials = new TreeSet<>();
        TimeIndex.searchVersions(store, dataset, isIt, (serial, _) -> serials.add(serial));
        // A compacted batch is indexed by its oldest unit.
        NavigableSet<Long> older = new TreeSet<>();
        TimeIndex.searchVersions(store, dataset, added -> added < version, (serial, _) -> older.add(serial));
        for (long serial :
                older.headSet(view.storedHead().getLastCompaction(), true).descendingSet()) {
            Optional<BatchRecord> batch = store.get(BatchTable.keyOf(serial, 0), BatchRecord.parser());
            if (batch.filter(found -> wasMadeBefore(found, version)).isPresent()) {
                break;
            }
            if (batch.stream()
                    .flatMap(found -> found.getOriginsList().stream())
                    .anyMatch(origin -> isIt.test(origin.getVersion()))) {
                serials.add(serial);
            }
        }
        return serials;
    }

    private boolean wasMadeBefore(BatchRecord batch, long version) {
        if (batch.getOriginsCount() == 0) {
            return VersionGaps.atOrAfter(view.head(), batch.getVersion()) < version;
        }
        return store.get(
                        CatalogTable.INGEST_IDS.key.and(
                                ModelWire.decode(batch.getId()).ingest().toString()),
                        IngestRecord.parser())
                .filter(compaction -> compaction.getVersion() < version)
                .isPresent();
    }

    /** Empty unless the ingest has pages. */
    public Optional<DatasetId> datasetOf(UUID ingest) {
        return BulkIngestTable.of(store, ingest).map(bulk -> DatasetId.parse(bulk.getDataset()));
    }
}
