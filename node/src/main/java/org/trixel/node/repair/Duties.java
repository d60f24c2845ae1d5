package org.trixel.node.repair;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.trixel.catalog.CatalogView;
import org.trixel.catalog.StoredBatch;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.TimeRange;
import org.trixel.node.data.RimExchange;
import org.trixel.storage.cut.Rims;

/** What a node should have on its disk, according to the catalog. */
final class Duties {
    private static final int INGESTS_AT_ONCE = 256;

    /** A piece or a rim. */
    record Duty(Dataset dataset, StoredBatch batch, PieceKey key) {
        boolean isRim() {
            return !key.rim().equals(Halo.NONE);
        }
    }

    private final Member self;
    private final Tiling tiling;
    private final CatalogView catalog;

    Duties(Member self, Tiling tiling, CatalogView catalog) {
        this.self = self;
        this.tiling = tiling;
        this.catalog = catalog;
    }

    /** Replaced batches are included: older snapshots still read them. */
    void forEachBatchAfter(long serial, BiConsumer<String, StoredBatch> action) {
        for (var page = catalog.ingestsAfter(serial, INGESTS_AT_ONCE);
                !page.isEmpty();
                page = catalog.ingestsAfter(page.getLast().serial(), INGESTS_AT_ONCE)) {
            page.forEach(ingest -> forEachBatch(ingest, action));
        }
    }

    /** Those that have not been removed since. */
    void forEachBatchAt(long serial, BiConsumer<String, StoredBatch> action) {
        catalog.ingestsAfter(serial - 1, 1).stream()
                .filter(ingest -> ingest.serial() == serial)
                .forEach(ingest -> forEachBatch(ingest, action));
    }

    private static void forEachBatch(CatalogView.Ingest ingest, BiConsumer<String, StoredBatch> action) {
        ingest.batches().forEach(batch -> action.accept(ingest.dataset(), batch));
    }

    /** By the dataset's halo as it is now. None if it was dropped, and no job reads it any more. */
    Stream<Duty> all(String id, StoredBatch batch) {
        return catalog.datasetById(id).stream()
                .flatMap(dataset -> Stream.concat(pieces(dataset, batch), rims(dataset, batch, dataset.halo())));
    }

    private Stream<Duty> pieces(Dataset dataset, StoredBatch batch) {
        return batch.footprint().stream()
                .filter(this::isMine)
                .map(tile -> new Duty(dataset, batch, new PieceKey(batch.id(), tile)));
    }

    /** A wider halo may reach tiles for which the batch had no piece at all. */
    Stream<Duty> rims(Dataset dataset, StoredBatch batch, Halo halo) {
        if (batch.halo().covers(halo)) {
            return Stream.empty();
        }
        List<TimeRange> periods = batch.ownedTimes().stream()
                .flatMap(owned -> owned.periodsReached(halo, tiling).stream())
                .distinct()
                .toList();
        return batch.footprint().stream()
                .map(Tile::trixel)
                .distinct()
                .flatMap(trixel -> Rims.neighbours(dataset, trixel, halo).stream())
                .distinct()
                .flatMap(trixel -> periods.stream().map(period -> new Tile(trixel, period)))
                .filter(tile -> isMine(tile)
                        && RimExchange.sources(dataset, batch, tile, halo, tiling)
                                .findAny()
                                .isPresent())
                .map(tile -> new Duty(dataset, batch, new PieceKey(batch.id(), tile, halo)));
    }

    int slotOf(Tile tile) {
        return catalog.tileMap().slotOf(tile);
    }

    private boolean isMine(Tile tile) {
        return tile.isTimeless() || catalog.tileMap().holders(tile).contains(self);
    }
}
