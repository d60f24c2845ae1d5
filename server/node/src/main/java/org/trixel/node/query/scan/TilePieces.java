package org.trixel.node.query.scan;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.mesh.Box;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.TileSize;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;
import org.trixel.node.data.LocalPieces;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.piece.Patch;
import org.trixel.piece.Piece;
import org.trixel.piece.ReadPlan;
import org.trixel.piece.cut.PieceSplitter;

/**
 * Opens the pieces that the scan of one tile reads, here or at other nodes of the site, and gives their patches as the job's
 * snapshot shows them. It remembers what it has opened, so that a corrupt piece can be found. Not thread-safe.
 */
final class TilePieces {
    /** A patch, its entry in the header, and its share of the steps. */
    private static final int BYTES_PER_PATCH = 520;

    /** @param pieces those whose loss would change the answer */
    record Wanted(Predicate<IngestUnit> units, Box places, BiPredicate<StoredBatch, Tile> pieces) {}

    private final JobPlan plan;
    private final TileSize size;
    private final LocalPieces pieces;
    private final Optional<SiteReads> site;
    private final ReadPlan reads;
    private final Set<PieceKey> opened = new HashSet<>();
    private final MemoryAccount account = MemoryAccount.current();

    TilePieces(JobPlan plan, TileSize size, LocalPieces pieces, Optional<SiteReads> site, ReadPlan reads) {
        this.plan = plan;
        this.size = size;
        this.pieces = pieces;
        this.site = site;
        this.reads = reads;
    }

    /** Whether the piece is to be read from another node. */
    boolean isElsewhere(StoredBatch batch, Tile home) {
        return mayRead(batch, home) && !pieces.has(new PieceKey(batch.id(), home));
    }

    Stream<Patch> stored(Dataset dataset, StoredBatch batch, Tile home, Wanted wanted) {
        return stored(
                dataset,
                batch,
                home,
                mayRead(batch, home) ? site.orElseThrow().map().around(home) : home,
                wanted);
    }

    /** What a tile's piece would have, from that of a stored tile around it. */
    Stream<Patch> stored(Dataset dataset, StoredBatch batch, Tile part, Tile home, Wanted wanted) {
        if (!batch.has(home)) {
            return Stream.empty();
        }
        try {
            return visible(pieceOf(dataset, batch, part, home, wanted), dataset, batch, wanted).stream();
        } catch (TrixelException e) {
            boolean isLost = e.code() == ErrorCode.DATA_UNAVAILABLE || e.code() == ErrorCode.CORRUPT_DATA;
            if (isLost && !wanted.pieces().test(batch, home)) {
                return Stream.empty();
            }
            throw e;
        }
    }

    private Piece pieceOf(Dataset dataset, StoredBatch batch, Tile part, Tile home, Wanted wanted) {
        Piece piece = mayRead(batch, home)
                ? openAtSite(dataset, batch, home, wanted)
                : open(new PieceKey(batch.id(), home), dataset, wanted);
        return part.equals(home)
                ? PieceSplitter.lazily(
                        home, piece, dataset, batch.halo(), plan.tilings().of(dataset))
                : PieceSplitter.lazilyTo(
                        part, piece, dataset, batch.halo(), plan.tilings().of(dataset));
    }

    /** Whether this node need not have the piece itself. */
    private boolean mayRead(StoredBatch batch, Tile home) {
        return site.isPresent()
                && (home.isTimeless()
                        ? batch.isPlaced()
                        : site.get().readsTimed() || plan.tilings().sizeOf(home) != size);
    }

    Piece openAtSite(Dataset dataset, StoredBatch batch, Tile source, Wanted wanted) {
        PieceKey key = new PieceKey(batch.id(), source);
        return pieces.has(key)
                ? open(key, dataset, wanted)
                : Piece.openWithin(site.orElseThrow().open(batch, source), dataset, wanted.places())
                        .readBy(reads);
    }

    Piece open(PieceKey key, Dataset dataset, Wanted wanted) {
        opened.add(key);
        return pieces.openCached(key, bytes -> Piece.openWithin(bytes, dataset, wanted.places()))
                .readBy(reads);
    }

    /**
     * A tile of a fine grid has millions of patches. So one header is in hand at a time, and only those in reach are
     * kept.
     */
    List<Patch> visible(Piece piece, Dataset dataset, StoredBatch batch, Wanted wanted) {
        YieldPoint.offer();
        long headerBytes = piece.bytesHeld();
        // Its patches, until those out of reach are dropped, take up to half as much as the header.
        account.raiseTo(MemoryUse.HEADER, 3 * headerBytes / 2);
        List<Patch> all = piece.patches(dataset, unit -> batch.isVisible(unit, plan.snapshot()), wanted.units());
        List<Patch> kept = wanted.places().equals(Box.WORLD)
                ? all
                : all.stream()
                        .filter(patch -> patch.extent().overlaps(wanted.places()))
                        .toList();
        account.add(MemoryUse.PATCHES, kept.size() * Math.max(BYTES_PER_PATCH, headerBytes / Math.max(1, all.size())));
        return kept;
    }

    /** Takes a failure of work that read this tile, and throws it again unless a piece is missing or corrupt. */
    void leaveToOthers(TrixelException e) {
        if (e.code() != ErrorCode.CANCELLED) {
            opened.forEach(pieces::forget);
        }
        if (e.code() == ErrorCode.CORRUPT_DATA) {
            // Finds the corrupt piece, so that it is copied again.
            opened.forEach(pieces::verify);
            site.ifPresent(SiteReads::doubtAll);
        } else if (e.code() != ErrorCode.DATA_UNAVAILABLE) {
            throw e;
        }
    }
}
