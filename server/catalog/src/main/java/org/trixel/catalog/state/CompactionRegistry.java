package org.trixel.catalog.state;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.trixel.catalog.state.queries.IngestPages;
import org.trixel.catalog.state.queries.LoadedBatch;
import org.trixel.catalog.state.queries.StateView;
import org.trixel.catalog.state.tables.BatchTable;
import org.trixel.catalog.state.tables.CompactionTable;
import org.trixel.catalog.state.tables.DeadSpaceIndex;
import org.trixel.catalog.state.tables.TagTable;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.v1.BatchRecord;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Head;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.Schema;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.UnitExtent;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.CompactionSettings;
import org.trixel.protocol.v1.CompactionSource;
import org.trixel.protocol.v1.CompactionState;
import org.trixel.protocol.v1.Receipt;

/**
 * The catalog's side of compaction, for the node's maintenance. It holds the settings, finds batches with much dead
 * space, and commits a compacted batch in place of its sources. {@code CompactionCommands} applies the writes, which
 * behave as those of {@code Catalog} do. Thread-safe.
 */
public final class CompactionRegistry {

    private static final CompactionSettings DEFAULTS = CompactionSettings.newBuilder()
            .setEnabled(true)
            .setQuietMillis(Duration.ofMinutes(10).toMillis())
            .setMany(64)
            .build();

    private final KeyValueStore store;
    private final StateView view;
    private final CommandLog log;
    private final TaggedBatchScan setAside;

    CompactionRegistry(KeyValueStore store, StateView view, CommandLog log, TaggedBatchScan setAside) {
        this.setAside = setAside;
        this.store = store;
        this.view = view;
        this.log = log;
    }

    /** The counters and the settings, with defaults for those that were never set. */
    public CompactionState state() {
        Head head = view.head();
        CompactionState stored = head.getCompaction();
        return stored.toBuilder()
                .setSettings(
                        DEFAULTS.toBuilder().mergeFrom(stored.getSettings()).setLogIndex(head.getIndex()))
                .build();
    }

    /** The serial of the latest compaction's batch, or 0. */
    public long lastSerial() {
        return view.storedHead().getLastCompaction();
    }

    /** Changes those settings that are given. */
    public void configure(CompactionSettings change, Duration timeout) {
        log.write(Command.newBuilder().setConfigureCompaction(change).build(), timeout);
    }

    /** Some of the batches of which a quarter or more is hidden from every version that is kept. */
    public List<StoredBatch> batchesWithDeadSpace(int limit) {
        long completeThrough = view.version();
        long mapIndex = view.tileMap().index();
        Set<DatasetId> current = view.datasets().stream().map(Dataset::id).collect(Collectors.toSet());
        List<StoredBatch> batches = new ArrayList<>();
        NavigableSet<Long> tagged = TagTable.keptVersions(store);
        Predicate<BatchRecord> gather = record -> {
            if (current.contains(DatasetId.parse(record.getDataset()))
                    && DeadSpaceIndex.isWorthRewriting(
                            record, unitsNeeded(record, view.horizon(), tagged).size())) {
                batches.add(new LoadedBatch(view, completeThrough, mapIndex, record));
            }
            return batches.size() < limit
                    && batches.stream().mapToLong(StoredBatch::heapBytes).sum() < IngestPages.MAX_PAGE_BYTES;
        };
        DeadSpaceIndex.visit(store, view.horizon(), gather);
        if (batches.isEmpty()) {
            setAside.visitNext(store, gather);
        }
        return batches;
    }

    /** The units of a batch that a kept version holds, ascending. Refuses with {@code STALE_INGEST} if the batch has gone. */
    public List<Integer> unitsNeeded(StoredBatch batch) {
        // Before the tags are read: one that is added later is not behind this horizon, or its version is tagged
        // already.
        long horizon = view.horizon();
        return store.get(BatchTable.keyOf(batch.serial(), batch.id().number()), BatchRecord.parser())
                .map(record -> unitsNeeded(record, horizon, TagTable.keptVersions(store)))
                .orElseThrow(() ->
                        new TrixelException(ErrorCode.STALE_INGEST, "The batch of entry %d has gone.", batch.serial()));
    }

    /** As {@link CompactionTable#sourcesOf}. */
    public List<CompactionSource> sourcesOf(StoredBatch batch) {
        return CompactionTable.sourcesOf(store, batch.serial());
    }

    /**
     * Says whether a batch's piece of a tile, halo included, may have a cell of a version that is kept. Any may, if this node
     * does not know the batch.
     */
    public Predicate<Tile> tilesNeeded(long serial, int number) {
        long horizon = view.horizon();
        BatchRecord batch = store.get(BatchTable.keyOf(serial, number), BatchRecord.parser())
                .orElse(null);
        if (batch == null) {
            return _ -> true;
        }
        NavigableSet<Long> tagged = TagTable.keptVersions(store);
        // The extent of a step may be that of all its batch.
        boolean areInstants = batch.getStepsCount() > 0
                && view.datasetById(DatasetId.parse(batch.getDataset()))
                        .filter(dataset -> dataset.schema().timing() == Schema.Timing.INSTANTS)
                        .isPresent();
        List<UnitExtent> needed = IntStream.range(0, batch.getUnitsCount())
                .filter(place -> TagTable.isNeeded(horizon, tagged, batch, place))
                .mapToObj(place -> areInstants
                        ? new UnitExtent(new TimeRange(batch.getSteps(place), batch.getSteps(place) + 1), List.of())
                        : BatchTable.extentOf(batch, place))
                .toList();
        Halo halo = ModelWire.decode(batch.getHalo());
        return tile -> {
            Tile base = view.tileMap().tilings().baseOf(tile);
            return needed.stream().anyMatch(extent -> extent.mayBeIn(base, halo));
        };
    }

    private static List<Integer> unitsNeeded(BatchRecord batch, long horizon, NavigableSet<Long> tagged) {
        return IntStream.range(0, batch.getUnitsCount())
                .filter(place -> TagTable.isNeeded(horizon, tagged, batch, place))
                .mapToObj(batch::getUnits)
                .toList();
    }

    /**
     * Puts batch 0 of an id in the place of its sources, and so releases their pieces. Refuses with
     * {@code STALE_INGEST} if the id was aborted, a source has gone, the halo was widened, or the receipts fall short
     * of the copy rule. A repeat does nothing.
     *
     * @param ingestHalo the dataset's when the sources were chosen. The rewrite of a single batch needs none: no halo
     *     supplement grows.
     */
    public void commit(
            UUID id,
            Optional<Halo> ingestHalo,
            List<CompactionSource> sources,
            List<Receipt> receipts,
            Duration timeout) {
        Command.Compact.Builder compact =
                Command.Compact.newBuilder().setId(id.toString()).addAllReceipts(receipts);
        ingestHalo.map(ModelWire::encode).ifPresent(compact::setIngestHalo);
        sources.forEach(source -> compact.addSources(source.toBuilder().clearFootprint()));
        log.write(Command.newBuilder().setCompact(compact).build(), timeout);
    }
}
