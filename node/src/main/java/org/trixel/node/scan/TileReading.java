package org.trixel.node.scan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.trixel.catalog.StoredBatch;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
import org.trixel.node.data.LocalPieces;
import org.trixel.node.data.RimExchange;
import org.trixel.node.plan.Plan;
import org.trixel.storage.piece.Patch;
import org.trixel.storage.piece.Piece;
import org.trixel.storage.piece.PieceBytes;

/**
 * Assembles what a job may read of one tile. The catalog says which pieces the tile has at the job's snapshot, and if
 * one is not here this fails with {@link ErrorCode#DATA_UNAVAILABLE}. That is a node's proof that its answer is whole.
 */
final class TileReading {
    private final Plan plan;
    private final Tile tile;
    private final LocalPieces pieces;
    private final Map<PieceKey, Piece> opened = new HashMap<>();

    /** Fetches the cells that other tiles own within a halo of a target: see {@link RimExchange#gather}. */
    interface RimSource {
        Map<BatchId, List<byte[]>> gather(Dataset dataset, List<StoredBatch> batches, Tile target, Halo halo);
    }

    TileReading(Plan plan, Tile tile, LocalPieces pieces) {
        this.plan = plan;
        this.tile = tile;
        this.pieces = pieces;
    }

    /** The patches that the tile owns, of the batches that have cells at these times. */
    List<Patch> owned(Dataset dataset, TimeRange times) {
        return plan.batches(dataset, times.intersection(tile.period())).stream()
                .flatMap(batch -> stored(dataset, batch, tile))
                .filter(Patch::isOwned)
                .toList();
    }

    /**
     * A dataset's patches within reach of the tile's cells at these times.
     *
     * @param dataset with its halos as they are now, which name the rims that may be stored
     */
    List<Patch> within(Dataset dataset, TimeRange times, Halo reach, RimSource rims) {
        Tile home = dataset.schema().isTimeless() ? Tile.timeless(tile.trixel()) : tile;
        TimeRange reached = dataset.schema().isTimeless()
                ? TimeRange.ALWAYS
                : times.intersection(tile.period()).widenedBy(reach.millis());
        List<Patch> patches = new ArrayList<>();
        List<StoredBatch> withoutRim = new ArrayList<>();
        for (StoredBatch batch : plan.batches(dataset, reached)) {
            if (batch.halo().covers(reach)) {
                stored(dataset, batch, home).forEach(patches::add);
                continue;
            }
            // A rim holds the narrower halo's cells too, and no partner may be seen twice.
            stored(dataset, batch, home).filter(Patch::isOwned).forEach(patches::add);
            storedRim(dataset, batch, home, reach)
                    .ifPresentOrElse(
                            key -> patches.addAll(visible(open(key), dataset, batch)), () -> withoutRim.add(batch));
        }
        Map<BatchId, List<byte[]>> fetched =
                withoutRim.isEmpty() ? Map.of() : rims.gather(dataset, withoutRim, home, reach);
        for (StoredBatch batch : withoutRim) {
            fetched.getOrDefault(batch.id(), List.of())
                    .forEach(rim -> patches.addAll(visible(Piece.open(PieceBytes.of(rim)), dataset, batch)));
        }
        return patches;
    }

    /** Runs work that reads this tile. Empty if a piece is missing or damaged, which leaves the tile to another node. */
    <T> Optional<T> attempt(Supplier<T> work) {
        try {
            return Optional.of(work.get());
        } catch (TrixelException e) {
            if (e.code() == ErrorCode.CORRUPT_DATA) {
                // Finds the damaged piece, so that it is copied again.
                opened.keySet().forEach(pieces::readIntact);
            } else if (e.code() != ErrorCode.DATA_UNAVAILABLE) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private Optional<PieceKey> storedRim(Dataset dataset, StoredBatch batch, Tile home, Halo reach) {
        return Stream.of(dataset.halo(), dataset.ingestHalo())
                .filter(halo -> halo.covers(reach))
                .map(halo -> new PieceKey(batch.id(), home, halo))
                .filter(pieces::has)
                .findFirst();
    }

    private Stream<Patch> stored(Dataset dataset, StoredBatch batch, Tile home) {
        return batch.has(home)
                ? visible(open(new PieceKey(batch.id(), home)), dataset, batch).stream()
                : Stream.empty();
    }

    private List<Patch> visible(Piece piece, Dataset dataset, StoredBatch batch) {
        return piece.patches(dataset, unit -> batch.isVisible(unit, plan.snapshot()));
    }

    private Piece open(PieceKey key) {
        return opened.computeIfAbsent(key, pieces::open);
    }
}
