package org.trixel.node.maintenance.gc;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.BatchId;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.node.data.LocalPieces;
import org.trixel.node.data.PieceRemovalGuard;
import org.trixel.node.scheduler.CpuScheduler;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.TileSetWire;
import org.trixel.protocol.v1.GiveReceiptsReply;
import org.trixel.protocol.v1.GiveReceiptsRequest;
import org.trixel.protocol.v1.Receipt;

/**
 * Serves {@code GiveReceipts}: issues receipts for pieces that this node already has, optionally after verifying their
 * checksums. {@link HintedHandoff} asks a tile's holders for them before it gives up a hinted copy, and
 * {@code IngestCommitter} asks a node that has restarted during an ingest.
 *
 * @param disk gives the id of this node's disk, as {@link Catalog#disk}
 */
public record ReceiptService(
        Member self,
        Supplier<String> disk,
        CatalogView catalog,
        LocalPieces pieces,
        PieceRemovalGuard removals,
        CpuScheduler cpu) {
    public GiveReceiptsReply giveReceipts(GiveReceiptsRequest request) {
        if (removals.settledMap().index() < request.getMapIndex()) {
            throw new TrixelException(ErrorCode.STALE_MAP, "Node %s does not know that tile map yet.", self);
        }
        // The disk is named before any piece is checked: if its id changes meanwhile, the catalog ignores the receipts.
        Receipt blank = catalog.blankReceipt(self, disk.get()).build();
        Predicate<PieceKey> isHere = request.getVerify()
                ? key ->
                        cpu.compute(cpu.maintenance(), () -> pieces.verify(key)).isPresent()
                : pieces::has;
        GiveReceiptsReply.Builder reply = GiveReceiptsReply.newBuilder();
        for (GiveReceiptsRequest.Batch batch : request.getBatchesList()) {
            BatchId id = ModelWire.decode(batch.getId());
            List<Tile> tiles = TileSetWire.decode(batch.getTiles()).stream()
                    .filter(tile -> isHere.test(new PieceKey(id, tile)))
                    .toList();
            reply.addReceipts(blank.toBuilder().setTiles(TileSetWire.encode(tiles)));
        }
        return reply.build();
    }
}
