package org.trixel.catalog.state;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.state.commands.HintedCopyCommands;
import org.trixel.catalog.state.commands.LeaseCommands;
import org.trixel.catalog.state.tables.BatchTable;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.state.tables.CompactionTable;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.v1.BatchRecord;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.IngestRecord;
import org.trixel.catalog.v1.UnitRecord;
import org.trixel.catalog.view.IngestState;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.TileSetWire;
import org.trixel.protocol.v1.DescriptionProto;
import org.trixel.protocol.v1.IngestManifest;
import org.trixel.protocol.v1.Receipt;
import org.trixel.protocol.v1.TileSetProto;

/**
 * The catalog's record of which pieces a node must keep, with the writes that release them. It gives each ingest's
 * {@link IngestState}, renews the lease of an ingest that is still running, and aborts one that is not. It also lists
 * the hinted copies that a node keeps for other nodes, and records their handoff. A node removes a piece only on the
 * strength of this record.
 *
 * <p>Reads may be behind the log, which only keeps a piece longer, since a commit and an abort are final. Writes behave
 * as those of {@code Catalog} do. Thread-safe.
 */
public final class IngestRegistry {
    /** Hears of released batches, on a catalog thread that must not be held up. */
    public interface Listener {
        /** A batch of this ingest has been released. */
        void released(UUID ingest);

        /** The state has skipped entries, as after a copy from a peer, so any batch may have been released. */
        void stateReplaced();
    }

    /** The pieces of one batch that a handoff node, or a former holder, keeps until the holders have theirs. */
    public record HintedCopy(long serial, BatchId batch, List<Tile> tiles) {}

    private final KeyValueStore store;
    private final CommandLog log;
    private final Consumer<Listener> listeners;

    IngestRegistry(KeyValueStore store, CommandLog log, Consumer<Listener> listeners) {
        this.store = store;
        this.log = log;
        this.listeners = listeners;
    }

    public IngestState stateOf(UUID ingest) {
        return LeaseCommands.stateOf(store, ingest);
    }

    /** Empty unless this node knows that the attempt has committed. It knows once its own commit has returned. */
    public Optional<org.trixel.protocol.v1.Committed> outcomeOf(UUID ingest) {
        return store.get(CatalogTable.INGEST_IDS.key.and(ingest.toString()), IngestRecord.parser())
                .map(record -> org.trixel.protocol.v1.Committed.newBuilder()
                        .setVersion(record.getVersion())
                        .setReplaced(record.getReplaced())
                        .build());
    }

    /** For an ingest that this node knows to have committed. */
    public DatasetId datasetOf(UUID ingest) {
        return DatasetId.parse(store.get(CatalogTable.INGEST_IDS.key.and(ingest.toString()), IngestRecord.parser())
                .orElseThrow()
                .getDataset());
    }

    /** Whether this node knows that the id has committed, and not as an ingest into the dataset with that id. */
    public boolean isCommittedElsewhere(UUID ingest, DatasetId dataset) {
        return store.get(CatalogTable.INGEST_IDS.key.and(ingest.toString()), IngestRecord.parser())
                .filter(record -> !record.getDataset().equals(dataset.toString()))
                .isPresent();
    }

    /**
     * Gives the span of the newest granule of a name that this node knows, or nothing if it has no cell. The function
     * keeps the last few batches that it read, since a batch may have thousands of granules.
     */
    public Function<String, Optional<TimeRange>> timesOfGranules(DatasetId dataset) {
        return timesOfUnits().compose(CatalogTable.UNITS.key.and(dataset)::and);
    }

    /** Likewise, the span of the stamp and the bounds of a step that has bounds. */
    public Function<Long, Optional<TimeRange>> timesOfSteps(DatasetId dataset) {
        return timesOfUnits().compose(CatalogTable.UNITS.key.and(dataset)::and);
    }

    private Function<StoreKey, Optional<TimeRange>> timesOfUnits() {
        LoadingCache<List<Long>, Optional<BatchRecord>> batches = CacheBuilder.newBuilder()
                .maximumSize(16)
                .build(CacheLoader.from(key -> record(key.getFirst(), key.getLast())));
        return unit ->
                timesOf(unit, place -> batches.getUnchecked(List.of(place.getSerial(), (long) place.getBatch())));
    }

    /**
     * The key of the description of the stored unit that one of a manifest's would replace; 0 if there is no such unit, or
     * it has no description.
     */
    public long descriptionReplacedBy(DatasetId dataset, IngestManifest manifest, int unit) {
        StoreKey prefix = CatalogTable.UNITS.key.and(dataset);
        StoreKey key = manifest.getGranulesCount() > 0
                ? prefix.and(manifest.getGranules(unit))
                : prefix.and(manifest.getSteps(unit));
        return store.get(key, UnitRecord.parser())
                .map(UnitRecord::getDescription)
                .orElse(0L);
    }

    /** It says nothing if the dataset has been dropped since. */
    public DescriptionProto description(DatasetId dataset, long key) {
        return store.get(CatalogTable.DESCRIPTIONS.key.and(dataset).and(key), DescriptionProto.parser())
                .orElse(DescriptionProto.getDefaultInstance());
    }

    private Optional<TimeRange> timesOf(StoreKey key, Function<UnitRecord.Place, Optional<BatchRecord>> batches) {
        while (true) {
            Optional<UnitRecord> unit = store.get(key, UnitRecord.parser());
            Optional<TimeRange> times = unit.stream()
                    .flatMap(found -> found.getPlacesList().stream())
                    .flatMap(place -> batches.apply(place).map(batch -> timesOf(batch, place.getUnit())).stream())
                    .reduce(TimeRange::span);
            // A compaction may have moved it between those reads.
            if (unit.equals(store.get(key, UnitRecord.parser()))) {
                return times;
            }
        }
    }

    private static TimeRange timesOf(BatchRecord batch, int unit) {
        return ModelWire.decode(
                batch.getUnitExtentsCount() == 0
                        ? batch.getTimes()
                        : batch.getUnitExtents(Collections.binarySearch(batch.getUnitsList(), unit))
                                .getTimes());
    }

    public void listen(Listener listener) {
        listeners.accept(listener);
    }

    /** The id of the batch's dataset. Empty if the batch has been released, for good: nobody needs its pieces. */
    public Optional<DatasetId> datasetOf(IngestState.Committed ingest, int batch) {
        return record(ingest.serial(), batch).map(record -> DatasetId.parse(record.getDataset()));
    }

    /** As {@code StoredBatch.isPlaced}. */
    public boolean isPlaced(IngestState.Committed ingest, int batch) {
        return record(ingest.serial(), batch).filter(BatchRecord::getIsPlaced).isPresent();
    }

    /** The tiles of a committed batch of which a node keeps hinted copies. Timeless ones are left out unless it is placed. */
    public List<Tile> hintedTiles(Member node, IngestState.Committed ingest, int batch) {
        return store.get(HintedCopyCommands.keyOf(node.name(), ingest.serial(), batch), TileSetProto.parser())
                .map(TileSetWire::decode)
                .orElse(List.of());
    }

    /** A node's hinted copies, oldest first: from the start, or after one. Stops once they have enough tiles. */
    public List<HintedCopy> hintedCopiesOn(Member node, Optional<HintedCopy> after, int enoughTiles) {
        StoreKey all = CatalogTable.HINTED_COPIES.key.and(node.name());
        StoreKey from = after.map(last -> HintedCopyCommands.keyOf(
                        node.name(), last.serial(), last.batch().number() + 1))
                .orElse(all);
        List<HintedCopy> hintedCopies = new ArrayList<>();
        AtomicInteger tiles = new AtomicInteger();
        store.scan(from, all.end(), (key, value) -> {
            long serial = key.numberFromEnd(1);
            Optional<BatchRecord> batch = record(serial, key.numberFromEnd(0));
            if (batch.isEmpty()) {
                // It was removed, with its hinted copies, after this scan began.
                return true;
            }
            hintedCopies.add(new HintedCopy(
                    serial,
                    ModelWire.decode(batch.get().getId()),
                    TileSetWire.decode(KeyValueStore.parse(value, TileSetProto.parser()))));
            return tiles.addAndGet(hintedCopies.getLast().tiles().size()) < enoughTiles;
        });
        return hintedCopies;
    }

    /** Renews an ingest's lease. Refuses an ingest that was aborted ({@code STALE_INGEST}). */
    public void renew(UUID ingest, Duration timeout) {
        write(Command.newBuilder().setRenew(Command.RenewLease.newBuilder().setIngest(ingest.toString())), timeout);
    }

    /** Aborts an ingest, unless it has committed. */
    public void abort(UUID ingest, Duration timeout) {
        write(Command.newBuilder().setAbort(abortCommand(ingest)), timeout);
    }

    /** Aborts an ingest, unless it has committed, or its lease has been renewed since that state was read. */
    public void abortIfNotRenewed(UUID ingest, IngestState.Open seen, Duration timeout) {
        write(Command.newBuilder().setAbort(abortCommand(ingest).setLease(seen.lease())), timeout);
    }

    /** Ends a node's hinted copies of the tiles for which every holder has given a receipt, from its current disk. */
    public void handoff(Member node, TileMap map, Map<HintedCopy, List<Receipt>> receipts, Duration timeout) {
        Command.Handoff.Builder handoff =
                Command.Handoff.newBuilder().setNode(node.name()).setMapIndex(map.index());
        receipts.forEach((hintedCopy, its) -> handoff.addBatchesBuilder()
                .setSerial(hintedCopy.serial())
                .setNumber(hintedCopy.batch().number())
                .addAllReceipts(its));
        write(Command.newBuilder().setHandoff(handoff), timeout);
    }

    /** Empty if the batch has been removed. */
    public Optional<BatchRecord> batchOf(IngestState.Committed ingest, int number) {
        return store.get(BatchTable.keyOf(ingest.serial(), number), BatchRecord.parser());
    }

    /** As {@link CompactionTable#heirOf}. */
    public Optional<BatchRecord> heirOf(IngestState.Committed ingest, int number) {
        return CompactionTable.heirOf(store, ingest.serial(), number);
    }

    /** Lists a node's copies of some of a batch's tiles as hinted, ahead of their arrival. */
    public void standIn(Member node, long serial, int batch, TileSetProto tiles, Duration timeout) {
        Command.StandIn.Builder standIn = Command.StandIn.newBuilder()
                .setNode(node.name())
                .setSerial(serial)
                .setNumber(batch)
                .setTiles(tiles);
        write(Command.newBuilder().setStandIn(standIn), timeout);
    }

    private void write(Command.Builder command, Duration timeout) {
        log.write(command.build(), timeout);
    }

    private Optional<BatchRecord> record(long serial, long number) {
        return store.get(BatchTable.keyOf(serial, number), BatchRecord.parser());
    }

    private static Command.Abort.Builder abortCommand(UUID ingest) {
        return Command.Abort.newBuilder().setIngest(ingest.toString());
    }
}
