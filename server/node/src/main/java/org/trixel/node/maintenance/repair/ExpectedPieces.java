package org.trixel.node.maintenance.repair;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.view.CatalogView;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.TimeRange;
import org.trixel.node.data.HaloExchange;
import org.trixel.piece.cut.HaloSupplements;

/**
 * The desired state for repair: works out from the catalog and the tile map which pieces and halo supplements this node
 * should have. For each batch, those are the ones whose tiles the node holds, or will hold after a pending split or
 * move, and those of timeless tiles that every node keeps. They are computed on demand as streams, since there may be
 * many millions. Thread-safe.
 *
 * <p>Batches are walked in order of their <em>serial</em>, which is the index of the catalog's log entry that added it.
 */
final class ExpectedPieces {
    private static final int INGESTS_AT_ONCE = 256;

    private final Member self;
    private final Supplier<TileMap> maps;
    private final CatalogView catalog;
    private @Nullable OwnLeaves ownLeaves;

    ExpectedPieces(Member self, CatalogView catalog, Supplier<TileMap> maps) {
        this.self = self;
        this.maps = maps;
        this.catalog = catalog;
    }

    /** Replaced batches are included: older snapshots still read them. */
    void forEachBatchAfter(long serial, BiConsumer<DatasetId, StoredBatch> action) {
        forEachBatchBetween(serial + 1, Long.MAX_VALUE, action);
    }

    /** Both serials are included. */
    void forEachBatchBetween(long first, long last, BiConsumer<DatasetId, StoredBatch> action) {
        for (var page = catalog.ingestsAfter(first - 1, INGESTS_AT_ONCE);
                !page.isEmpty() && page.getFirst().serial() <= last;
                page = catalog.ingestsAfter(page.getLast().serial(), INGESTS_AT_ONCE)) {
            page.stream().filter(ingest -> ingest.serial() <= last).forEach(ingest -> forEachBatch(ingest, action));
        }
    }

    /**
     * Visits the batches of one dataset, replaced ones too. Batches that are added meanwhile come last, since a
     * compaction may have replaced some that were still to be visited.
     */
    void forEachBatchOf(DatasetId dataset, Consumer<StoredBatch> action) {
        long listedThrough = catalog.index();
        catalog.ingestsOf(dataset, listedThrough)
                .forEach(ingest -> forEachBatch(ingest, (_, batch) -> action.accept(batch)));
        forEachBatchAfter(listedThrough, (its, batch) -> {
            if (its.equals(dataset)) {
                action.accept(batch);
            }
        });
    }

    /** Visits the batches of one log entry that have not been removed since. */
    void forEachBatchAt(long serial, BiConsumer<DatasetId, StoredBatch> action) {
        catalog.ingestsAfter(serial - 1, 1).stream()
                .filter(ingest -> ingest.serial() == serial)
                .forEach(ingest -> forEachBatch(ingest, action));
    }

    private static void forEachBatch(CatalogView.Ingest ingest, BiConsumer<DatasetId, StoredBatch> action) {
        for (StoredBatch batch : ingest.batches()) {
            // A walk may never block, and so never learn that it was cancelled.
            TrixelException.throwIfInterrupted();
            action.accept(ingest.dataset(), batch);
        }
    }

    /**
     * Returns a batch's pieces, and its supplements for the dataset's current halo. There are none if the dataset was
     * dropped, and no job reads it any more.
     */
    Stream<ExpectedPiece> all(DatasetId id, StoredBatch batch) {
        return Stream.concat(pieces(id, batch), supplements(id, batch));
    }

    Stream<ExpectedPiece> pieces(DatasetId id, StoredBatch batch) {
        return catalog.datasetById(id).stream()
                .flatMap(dataset -> onThisNode(batch.footprint().stream(), dataset, batch, Halo.NONE));
    }

    Stream<ExpectedPiece> supplements(DatasetId id, StoredBatch batch) {
        return catalog.datasetById(id).stream().flatMap(dataset -> supplements(dataset, batch, dataset.halo()));
    }

    boolean hasSupplements(DatasetId dataset, StoredBatch batch) {
        return catalog.datasetById(dataset)
                .filter(its -> !batch.halo().covers(its.halo()))
                .isPresent();
    }

    /** A wider halo may reach tiles for which the batch had no piece at all. */
    Stream<ExpectedPiece> supplements(Dataset dataset, StoredBatch batch, Halo halo) {
        if (batch.halo().covers(halo)) {
            return Stream.empty();
        }
        List<Trixel> trixels = batch.footprint().stream()
                .map(Tile::trixel)
                .distinct()
                .flatMap(trixel -> HaloSupplements.neighbours(dataset, trixel, halo).stream())
                .distinct()
                .toList();
        Stream<Tile> reached = periodsReached(dataset, batch, halo)
                .flatMap(period -> trixels.stream().map(trixel -> new Tile(trixel, period)));
        return onThisNode(reached, dataset, batch, halo)
                .filter(expected -> HaloExchange.sources(
                                dataset,
                                batch,
                                expected.key().tile(),
                                halo,
                                maps.get().tilings().of(dataset))
                        .findAny()
                        .isPresent());
    }

    /**
     * Returns each period once, in order. There may be millions, so repeats are detected by the order rather than by a
     * set.
     */
    private Stream<TimeRange> periodsReached(Dataset dataset, StoredBatch batch, Halo halo) {
        Tiling tiling = maps.get().tilings().of(dataset);
        AtomicLong lastEnd = new AtomicLong(Long.MIN_VALUE);
        return batch.ownedTimes().stream()
                .sorted(Comparator.comparingLong(owned -> owned.times().start()))
                .flatMap(owned -> owned.periodsReached(halo, tiling).stream())
                .filter(period -> lastEnd.getAndAccumulate(period.end(), Math::max) < period.end());
    }

    private Stream<ExpectedPiece> onThisNode(
            Stream<Tile> baseTiles, Dataset dataset, StoredBatch batch, Halo supplement) {
        OwnLeaves own = ownLeaves(maps.get());
        return baseTiles
                .<OwnLeaves.Leaf>mapMulti(
                        (base, leaves) -> own.within(base, batch).forEach(leaves))
                .map(leaf -> new ExpectedPiece(
                        dataset,
                        batch,
                        new PieceKey(batch.id(), leaf.tile(), supplement),
                        leaf.slot(),
                        leaf.isPending()));
    }

    private synchronized OwnLeaves ownLeaves(TileMap map) {
        if (ownLeaves == null || !ownLeaves.isFor(map)) {
            ownLeaves = new OwnLeaves(self, map);
        }
        return ownLeaves;
    }
}
