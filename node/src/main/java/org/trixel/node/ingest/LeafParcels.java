package org.trixel.node.ingest;

import com.google.protobuf.UnsafeByteOperations;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.trixel.catalog.placement.TileMap;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.tile.Tile;
import org.trixel.node.work.Cpu;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.Parcel;
import org.trixel.protocol.v1.ReplicateRequest;
import org.trixel.protocol.v1.TilePiece;
import org.trixel.storage.cut.Recut;
import org.trixel.storage.piece.Piece;
import org.trixel.storage.piece.PieceBytes;

/**
 * Clients cut by the fixed tiling, and need not know the tile map. This cuts the pieces of split tiles down to their
 * leaves, each of which gets one, be it empty.
 */
record LeafParcels(TileMap map, Cpu cpu, Supplier<Dataset> dataset) {
    /** Small tiles have much halo, so a parcel may grow severalfold. It then travels in parts. */
    private static final int LARGEST_PARCEL_BYTES = 24 << 20;

    void forEach(ReplicateRequest request, Consumer<Parcel> send) {
        Parcel.Builder parcel = request.getParcel().toBuilder().clearPieces();
        long bytes = 0;
        for (TilePiece whole : request.getParcel().getPiecesList()) {
            for (TilePiece piece : cut(whole, ModelWire.decode(request.getCut().getHalo()))) {
                bytes += piece.getPiece().size();
                if (bytes > LARGEST_PARCEL_BYTES && parcel.getPiecesCount() > 0) {
                    send.accept(parcel.build());
                    parcel.clearPieces();
                    bytes = piece.getPiece().size();
                }
                parcel.addPieces(piece);
            }
        }
        send.accept(parcel.build());
    }

    private List<TilePiece> cut(TilePiece whole, Halo halo) {
        Tile tile = ModelWire.decode(whole.getTile());
        if (!map.isSplit(tile)) {
            return List.of(whole);
        }
        Dataset of = dataset.get();
        List<Tile> leaves = map.leaves(tile);
        Piece source = Piece.open(PieceBytes.of(whole.getPiece().toByteArray()));
        Map<Tile, byte[]> pieces =
                cpu.compute(cpu.upkeep(), () -> Recut.toEach(leaves, source, of, halo, map.tiling()));
        return leaves.stream()
                .map(leaf -> TilePiece.newBuilder()
                        .setTile(ModelWire.encode(leaf))
                        .setPiece(UnsafeByteOperations.unsafeWrap(pieces.get(leaf)))
                        .build())
                .toList();
    }
}
