package org.trixel.node.ingest;

import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.trixel.catalog.placement.TileMap;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.Tile;
import org.trixel.node.scheduler.memory.PieceTaskRunner;
import org.trixel.piece.Piece;
import org.trixel.piece.cut.HaloCost;
import org.trixel.piece.cut.PieceSplitter;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.Parcel;
import org.trixel.protocol.v1.ReplicateRequest;
import org.trixel.protocol.v1.TilePiece;

/**
 * Adapts an ingest's parcel to the tile map, before {@link ParcelReplicator} sends it. Ingests cut their cells by base
 * tiles, and need not know the map. If a base tile has been split, this class cuts its piece into one for each leaf,
 * even an empty one; other pieces pass through.
 *
 * <p>Small tiles have much halo, so a parcel may grow manyfold. It is then cut and sent a part at a time. An instance
 * serves one request, on one thread.
 */
final class LeafParcels {
    /** A part ends with the cut that takes it past this. */
    private static final int FULL_PARCEL_BYTES = 16 << 20;

    /** A smaller piece may grow as if it had this size, since every leaf costs a header. */
    private static final long MIN_COUNTED_BYTES = 1 << 20;

    /**
     * Where the next cut begins.
     *
     * @param maxLeaves how many to try at once: work on those that turn out not to fit is wasted
     * @param leafBytes what the piece's earlier leaves came to
     */
    private record Position(int piece, int leaf, int maxLeaves, long leafBytes) {
        static Position startOf(int piece) {
            return new Position(piece, 0, Integer.MAX_VALUE, 0);
        }
    }

    private record Part(List<TilePiece> pieces, Position next) {
        long bytes() {
            return pieces.stream().mapToLong(piece -> piece.getPiece().size()).sum();
        }
    }

    private final TileMap map;
    private final PieceTaskRunner work;
    private final Parcel parcel;
    private final Halo halo;
    private final boolean isPlaced;
    private Position position = Position.startOf(0);

    LeafParcels(TileMap map, PieceTaskRunner work, ReplicateRequest request, boolean isPlaced) {
        this.isPlaced = isPlaced;
        this.map = map;
        this.work = work;
        this.parcel = request.getParcel();
        this.halo = ModelWire.decode(request.getCut().getHalo());
    }

    void forEach(Supplier<Dataset> dataset, Consumer<Parcel> send) {
        boolean needsCuts =
                parcel.getPiecesList().stream().anyMatch(piece -> needsCut(ModelWire.decode(piece.getTile())));
        if (!needsCuts && parcel.getSerializedSize() <= FULL_PARCEL_BYTES) {
            send.accept(parcel);
            return;
        }
        Dataset of = dataset.get();
        while (position.piece() < parcel.getPiecesCount()) {
            work.run(() -> nextPart(of), part -> {
                send.accept(parcel.toBuilder()
                        .clearPieces()
                        .addAllPieces(part.pieces())
                        .build());
                position = part.next();
            });
        }
    }

    /** A piece that goes to every node stays whole. The holders of its leaves cut theirs from it, as a repair. */
    private boolean needsCut(Tile tile) {
        return map.isSplit(tile) && (isPlaced || !tile.isTimeless());
    }

    private Part nextPart(Dataset dataset) {
        List<TilePiece> pieces = new ArrayList<>();
        Position next = position;
        long bytes = 0;
        while (next.piece() < parcel.getPiecesCount() && bytes < FULL_PARCEL_BYTES) {
            Part cut = cut(next, dataset);
            pieces.addAll(cut.pieces());
            bytes += cut.bytes();
            next = cut.next();
        }
        return new Part(pieces, next);
    }

    private Part cut(Position from, Dataset dataset) {
        TilePiece whole = parcel.getPieces(from.piece());
        Tile tile = ModelWire.decode(whole.getTile());
        Position nextPiece = Position.startOf(from.piece() + 1);
        if (!needsCut(tile)) {
            return new Part(List.of(whole), nextPiece);
        }
        List<Tile> leaves = map.leaves(tile);
        List<Tile> targets =
                leaves.stream().skip(from.leaf()).limit(from.maxLeaves()).toList();
        Piece source = Piece.open(new ReceivedBytes(whole.getPiece()));
        List<TilePiece> pieces = new ArrayList<>();
        PieceSplitter.toFirstThatFit(
                        targets, source, dataset, halo, map.tilings().of(dataset))
                .forEach((leaf, piece) -> pieces.add(TilePiece.newBuilder()
                        .setTile(ModelWire.encode(leaf))
                        .setPiece(UnsafeByteOperations.unsafeWrap(piece))
                        .build()));
        Part last = new Part(pieces, nextPiece);
        long leafBytes = from.leafBytes() + last.bytes();
        if (leafBytes > HaloCost.MAX_COPIES * Math.max(whole.getPiece().size(), MIN_COUNTED_BYTES)) {
            throw tooManyCopies(tile, leaves.size(), dataset);
        }
        int done = from.leaf() + pieces.size();
        return done == leaves.size()
                ? last
                : new Part(pieces, new Position(from.piece(), done, 2 * pieces.size(), leafBytes));
    }

    /** A split is refused for this too, but the dataset or its halo may have come later. */
    private TrixelException tooManyCopies(Tile tile, int leaves, Dataset dataset) {
        return new TrixelException(
                ErrorCode.LIMIT_EXCEEDED,
                "%s is split into %d tiles, in which a halo of %s would store the cells of '%s' over %d times. Nothing"
                        + " was ingested. Use a dataset with a narrower halo, and give the jobs that reach further"
                        + " 'halo: exchange'.",
                tile,
                leaves,
                halo,
                dataset.name(),
                HaloCost.MAX_COPIES);
    }
}
