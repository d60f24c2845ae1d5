package org.trixel.node.maintenance.compaction;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.node.data.LocalPieces;
import org.trixel.node.scheduler.memory.PieceTaskRunner;
import org.trixel.piece.PieceBytes;
import org.trixel.piece.PieceCompactor;
import org.trixel.piece.codec.BlockStyle;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.TileSetWire;
import org.trixel.protocol.v1.BuildCompactedRequest;
import org.trixel.protocol.v1.CompactionSource;
import org.trixel.protocol.v1.Receipt;
import org.trixel.protocol.v1.TileSetProto;

/**
 * A holder's part in a compaction, which serves {@code BuildCompacted}: builds this node's pieces of the compacted
 * batch from its own pieces of the source batches, syncs them, and returns a receipt to the {@link CompactionAttempt}.
 * Every holder does the same work for itself, so no cell crosses the network.
 */
public record CompactedPieceBuilder(Member self, Catalog catalog, LocalPieces pieces, PieceTaskRunner work) {
    private static final int BYTES_PER_SYNC = 4 << 20;

    /**
     * A source batch.
     *
     * @param kept the indices of its units that are kept, ascending
     * @param first the index, in the compacted batch, of the first of those
     */
    @SuppressWarnings("ArrayRecordComponent") // Private, and never compared or hashed.
    private record Source(
            BatchId id, TileSetProto footprint, int[] kept, int first, Supplier<Predicate<Tile>> tilesNeeded) {
        int newIndex(int unit) {
            int place = Arrays.binarySearch(kept, unit);
            return place < 0 ? PieceCompactor.LEFT_OUT : first + place;
        }
    }

    /**
     * Builds the requested tiles' pieces. The receipt leaves out the tiles for which a source's piece is absent or
     * corrupt, and still needed. Fails if a result is too large.
     */
    public Receipt build(BuildCompactedRequest request) {
        if (!catalog.isReady()) {
            throw new TrixelException(ErrorCode.CATALOG_UNAVAILABLE, "Node %s is still catching up.", self);
        }
        // The disk is named before any piece is stored: if its id changes meanwhile, the catalog ignores the receipt.
        Receipt.Builder receipt = catalog.view().blankReceipt(self, catalog.disk());
        List<Tile> built = buildAll(
                ModelWire.decode(request.getCompacted()),
                sourcesOf(request.getSourcesList()),
                TileSetWire.decode(request.getTiles()),
                /* isCommitted= */ false);
        return receipt.setTiles(TileSetWire.encode(built)).build();
    }

    /** For pieces that repair cannot copy. It builds those of a compacted batch whose sources are still here. */
    public void buildAgain(StoredBatch batch, List<Tile> tiles) {
        List<Source> sources = sourcesOf(catalog.compactions().sourcesOf(batch));
        if (!sources.isEmpty()) {
            var _ = buildAll(batch.id(), sources, tiles, /* isCommitted= */ true);
        }
    }

    private List<Tile> buildAll(BatchId compacted, List<Source> sources, List<Tile> tiles, boolean isCommitted) {
        List<Tile> built = new ArrayList<>();
        Map<PieceKey, byte[]> unsynced = new LinkedHashMap<>();
        AtomicLong bytes = new AtomicLong();
        for (Tile tile : tiles) {
            work.run(
                    () -> compact(sources, tile, isCommitted),
                    made -> made.ifPresent(piece -> {
                        built.add(tile);
                        unsynced.put(new PieceKey(compacted, tile), piece);
                        if (bytes.addAndGet(piece.length) >= BYTES_PER_SYNC) {
                            pieces.put(unsynced);
                            unsynced.clear();
                            bytes.set(0);
                        }
                    }));
        }
        pieces.put(unsynced);
        return built;
    }

    /** @param isCommitted whether the batch exists, so that a backup may need units of it that no version needs now */
    private Optional<byte[]> compact(List<Source> sources, Tile tile, boolean isCommitted) {
        Tile base = catalog.view().tileMap().tilings().baseOf(tile);
        PieceCompactor compactor = new PieceCompactor();
        for (Source source : sources) {
            if (TileSetWire.contains(source.footprint(), base)) {
                Optional<byte[]> piece = pieces.readCharged(new PieceKey(source.id(), tile));
                if (piece.isPresent()) {
                    compactor.add(PieceBytes.of(piece.get()), source::newIndex);
                } else if (isCommitted || source.tilesNeeded().get().test(tile)) {
                    return Optional.empty();
                }
            }
        }
        BlockStyle style = BlockStyle.of(catalog.view().format());
        return Optional.of(compactor.toBytes(style));
    }

    private List<Source> sourcesOf(List<CompactionSource> named) {
        List<Source> sources = new ArrayList<>();
        int first = 0;
        for (CompactionSource source : named) {
            sources.add(new Source(
                    ModelWire.decode(source.getId()),
                    source.getFootprint(),
                    Ints.toArray(source.getUnitsList()),
                    first,
                    Suppliers.memoize(() -> catalog.compactions()
                            .tilesNeeded(source.getSerial(), source.getId().getNumber()))));
            first += source.getUnitsCount();
        }
        return sources;
    }
}
