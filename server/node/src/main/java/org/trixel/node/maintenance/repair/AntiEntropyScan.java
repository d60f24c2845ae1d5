package org.trixel.node.maintenance.repair;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.trixel.catalog.placement.MapDifference;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.view.CatalogView;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.dataset.Halo;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.node.data.PieceRemovalGuard;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;

/**
 * The anti-entropy scan: finds the pieces that this node should have and does not, by walking the catalog's batches and
 * passing each to a review against the disk ({@link MissingPieces}). {@link RepairService} runs it at start-up, after
 * each change to the catalog, and after the loss of a piece.
 *
 * <p>It is incremental, and usually visits only the batches committed since the last scan, and those in newly split
 * tiles. It starts from the beginning after a lost piece, a changed halo or a moved slot. One thread runs it; any
 * thread may request or await a scan.
 */
final class AntiEntropyScan {
    private static final Duration POLL = Duration.ofMillis(20);

    /**
     * The state that a scan assumed: the catalog's version and log index, the count of lost pieces, and each dataset's
     * halo. If the losses or halos change, the next scan starts from the beginning.
     */
    record Basis(long version, long index, long losses, Map<DatasetId, Halo> halos) {
        private boolean extendsTo(Basis later) {
            return losses == later.losses
                    && Maps.difference(halos, later.halos).entriesDiffering().isEmpty();
        }
    }

    private final Member self;
    private final CatalogView catalog;
    private final ExpectedPieces expectedPieces;
    private final PieceRemovalGuard removals;
    private final BiConsumer<DatasetId, StoredBatch> review;
    private final Semaphore due = new Semaphore(1);
    private final AtomicLong losses = new AtomicLong();

    /** How the tile map has changed since the last scan that finished. */
    private final List<MapDifference> differences = new ArrayList<>();

    private TileMap map;
    private volatile long scannedMapIndex = -1;
    private volatile Basis scanned = new Basis(0, 0, 0, Map.of());

    AntiEntropyScan(
            Member self,
            CatalogView catalog,
            ExpectedPieces expectedPieces,
            PieceRemovalGuard removals,
            BiConsumer<DatasetId, StoredBatch> review) {
        this.self = self;
        this.catalog = catalog;
        this.expectedPieces = expectedPieces;
        this.removals = removals;
        this.review = review;
        map = removals.mapForAntiEntropyScan();
    }

    Semaphore due() {
        return due;
    }

    void request() {
        due.release();
    }

    void noteLoss() {
        losses.incrementAndGet();
        request();
    }

    /**
     * Waits for a finished scan that has come far enough, and that no later loss, halo or tile map has made stale.
     * Returns false on a timeout.
     */
    boolean await(Predicate<Basis> isEnough, Duration timeout) {
        IdleTimeout idleTimeout = new IdleTimeout(timeout);
        while (scannedMapIndex != catalog.tileMap().index() || !isEnough.test(scanned) || !scanned.extendsTo(basis())) {
            if (idleTimeout.isOver()) {
                return false;
            }
            request();
            InterruptibleWaits.sleep(POLL);
        }
        return true;
    }

    void run() {
        // In this order, so that the map is no older than the index.
        Basis basis = basis();
        TileMap before = map;
        map = removals.mapForAntiEntropyScan();
        MapDifference difference = map.differenceFor(self, before);
        if (!difference.isEmpty()) {
            differences.add(difference);
        }
        long done = scanned.extendsTo(basis) ? scanned.index() : 0;
        // A move may concern any batch.
        long from = differences.stream().anyMatch(MapDifference::hasMoves) ? 0 : done;
        if (from > 0) {
            reviewSplitTiles(from);
        }
        expectedPieces.forEachBatchAfter(from, review);
        differences.clear();
        scanned = basis;
        scannedMapIndex = map.index();
    }

    /** A batch that is compacted away meanwhile may be missed, but the one that replaces it has a later serial. */
    private void reviewSplitTiles(long throughSerial) {
        List<Tile> split = differences.stream()
                .flatMap(difference -> difference.splitTiles().stream())
                .toList();
        catalog.ingestsAround(split)
                .filter(ingest -> ingest.serial() <= throughSerial)
                .forEach(ingest -> Streams.stream(ingest.batches())
                        // A batch's halo supplements may lie outside its footprint.
                        .filter(batch -> expectedPieces.hasSupplements(ingest.dataset(), batch)
                                || split.stream().anyMatch(batch::has))
                        .forEach(batch -> review.accept(ingest.dataset(), batch)));
    }

    private Basis basis() {
        return new Basis(
                catalog.version(),
                catalog.index(),
                losses.get(),
                catalog.datasets().stream().collect(Collectors.toMap(Dataset::id, Dataset::halo)));
    }
}
