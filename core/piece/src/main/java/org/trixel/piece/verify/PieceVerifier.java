package org.trixel.piece.verify;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.Layer;
import org.trixel.piece.Patch;
import org.trixel.piece.Piece;
import org.trixel.piece.PieceBytes;
import org.trixel.piece.codec.BlockBuffer;
import org.trixel.piece.codec.Corruption;
import org.trixel.piece.cut.Batch;
import org.trixel.piece.cut.CellOwners;
import org.trixel.piece.cut.PieceCutter;
import org.trixel.piece.cut.PlannedPiece;

/**
 * Validates newly cut pieces against their dataset and their tiles. The coordinator runs it before any holder stores
 * them, since checksums do not show that a piece is what scans assume.
 *
 * <p>It accepts all that the {@link PieceCutter} makes. It sees one piece at a time, so it cannot know whether a halo
 * is complete, or agrees with the cells that other tiles own. An instance serves one batch, on one thread. It offers a
 * {@link YieldPoint} about every millisecond.
 */
public final class PieceVerifier {
    static final String REMEDY =
            "Nothing was ingested. This is a fault of the node that cut the cells: tell the operator.";

    /** The most heap that one verifier takes: for a full header, a batch's units, and a window of a file's indexes. */
    static final long MAX_HEAP_BYTES = 64 << 20;

    /** For the largest blocks, as they are stored and decompressed. */
    private static final long BUFFERS_HEAP_BYTES = 6 << 20;

    /** {@link PointPlaceCheck}'s window as it grows to its full size, which two cells far apart are enough for. */
    private static final long WINDOW_HEAP_BYTES = 12 << 20;

    /** For a header's patches, and the units and tiles that are kept of it. */
    private static final int HEAP_BYTES_PER_HEADER_BYTE = 128;

    /** What opening a frame costs, however short it is. */
    private static final int FRAME_COST_BYTES = 64;

    private final Dataset dataset;
    private final int layers;
    private final CellOwners owners;
    private final TimeCheck times;
    private final WorkMeter work = new WorkMeter();
    private final BatchContents contents = new BatchContents();
    private final BlockBuffer block = new BlockBuffer();

    /**
     * @param halo the one that the pieces are said to be cut with
     * @param owners for the tiling's level
     */
    public PieceVerifier(Dataset dataset, Halo halo, Tiling tiling, CellOwners owners) {
        this.dataset = dataset;
        this.layers = dataset.schema().layerCount();
        this.owners = owners;
        this.times = new TimeCheck(dataset.schema(), halo, tiling, contents);
    }

    /** The most heap that it takes to encode a piece and verify it. */
    public static long maxHeapBytes(Dataset dataset, PlannedPiece piece) {
        long window = dataset.schema().geometry() instanceof RectilinearGrid ? 0 : WINDOW_HEAP_BYTES;
        long toVerify = BUFFERS_HEAP_BYTES + window + (long) HEAP_BYTES_PER_HEADER_BYTE * piece.maxHeaderBytes();
        return piece.maxBytes() + Math.max(piece.maxBytes(), Math.min(MAX_HEAP_BYTES, toVerify));
    }

    /** Verifies each piece, and that together they hold what the batch will tell the catalog. */
    public void verify(Batch batch) {
        batch.pieces().forEach((tile, piece) -> verify(tile, PieceBytes.of(piece)));
        checkHasSeenAllOf(batch);
    }

    /** Verifies that the pieces so far hold what the batch will tell the catalog. */
    public void checkHasSeenAllOf(Batch batch) {
        contents.checkIsAllOf(batch);
    }

    /** Throws {@link ErrorCode#INTERNAL}, after which the verifier is of no more use. */
    public void verify(Tile tile, PieceBytes bytes) {
        contents.addTile(tile);
        contents.addBytes(bytes.length(), bytes.length());
        try {
            times.checkTile(tile);
            Corruption.check(bytes.length() < Batch.MAX_PIECE_BYTES, "it is longer than a piece may be");
            verify(tile, Piece.open(bytes, Batch.MAX_HEADER_BYTES).patches(dataset, _ -> true));
        } catch (TrixelException e) {
            if (e.code() != ErrorCode.CORRUPT_DATA) {
                throw e;
            }
            throw new TrixelException(
                    ErrorCode.INTERNAL,
                    "Dataset '%s' cannot take the piece for %s. %s %s",
                    dataset.name(),
                    tile,
                    String.valueOf(e.getMessage()),
                    REMEDY);
        }
    }

    /** Sums up all the pieces that were verified. */
    public BatchContents contents() {
        return contents;
    }

    private void verify(Tile tile, List<Patch> patches) {
        Corruption.check(!patches.isEmpty(), "it has no cell");
        PlaceCheck places = dataset.schema().geometry() instanceof RectilinearGrid grid
                ? new GridPlaceCheck(owners.of(grid, tile.trixel()))
                : new PointPlaceCheck(dataset.schema().geometry(), tile, work);
        Map<Integer, List<Patch>> patchesByUnit = new HashMap<>();
        for (Patch patch : patches) {
            boolean meetsPeriod = times.check(tile, patch);
            places.check(patch, meetsPeriod);
            verifyLayers(patch);
            for (int step = 0; step < patch.stepCount(); step++) {
                patchesByUnit
                        .computeIfAbsent(patch.unitIndex(step), _ -> new ArrayList<>())
                        .add(patch);
            }
        }
        // Successive steps mostly have the very same patches.
        new LinkedHashSet<>(patchesByUnit.values()).forEach(places::checkDisjoint);
    }

    private void verifyLayers(Patch patch) {
        for (int index = 0; index < layers; index++) {
            Layer layer = patch.layer(index, block);
            long bytes = 0;
            for (int step = 0; step < patch.stepCount(); step++) {
                bytes += layer.verify(step) + FRAME_COST_BYTES;
            }
            work.spend(bytes);
        }
    }
}
