package org.trixel.piece.cut;

import static com.google.common.base.Preconditions.checkArgument;

import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Patch;
import org.trixel.piece.codec.ChecksummedBlock;
import org.trixel.piece.codec.value.FrameEncoder;

/**
 * Derives the sizes with which a {@link PieceCutter} works from its memory budget: the rows of a band, the cells of a
 * patch, and the encoded bytes that may wait for more steps.
 *
 * @param batchBytes about the most heap that a batch may hold
 * @param layers the number of values in a cell
 * @param copies how many times a cell is encoded, halo copies included, rounded down
 */
record CutBudget(long batchBytes, int layers, int copies, CutterLimits cutterLimits) {
    /** So that any patch fits in a piece with room to spare. */
    static final int MAX_PATCH_BYTES = Batch.MAX_PIECE_BYTES / 2;

    /** About what the JVM spends on an array and a reference to it. */
    static final int ARRAY_OVERHEAD_BYTES = 24;

    /** A whole step of a global 0.1-degree grid, since files are often compressed a step at a time. */
    private static final int MAX_GRID_BAND_CELLS = 8 << 20;

    private static final int MAX_POINT_BAND_CELLS = 2 << 20;

    /** Positions and times as read, and the indexes that sort them. */
    static final int BYTES_PER_POINT = 32;

    CutBudget {
        checkArgument(batchBytes > 0, "A budget must be positive");
        if (patchCells(layers) < GridPatch.COLUMNS) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "A cell of this dataset has %d values, which is too many. Create it with fewer --variables.",
                    layers);
        }
    }

    int patchCells() {
        return patchCells(layers);
    }

    /** The most heap for what waits in the {@link StagingArea}. */
    long stageBytes() {
        return batchBytes - batchBytes / 8;
    }

    /** The part of that which holds frames, when there is scratch space for the rest. */
    long spoolHeapBytes() {
        return batchBytes / 4;
    }

    /** Only a piece of a single {@link PatchGroup} may reach this. */
    long pieceBytes() {
        return Math.min(Batch.MAX_PIECE_BYTES, batchBytes);
    }

    /** A multiple of a patch's rows, or else a power of two, so that no band splits a patch needlessly. */
    int gridBandRows(int columns) {
        int rows = rowsWithin(MAX_GRID_BAND_CELLS, 0, columns);
        if (patchCells() < Patch.MAX_CELLS) {
            rows = Math.min(rows, patchCells() / GridPatch.COLUMNS);
        }
        return rows < GridPatch.ROWS ? Integer.highestOneBit(rows) : rows - rows % GridPatch.ROWS;
    }

    int pointBandRows(int columns) {
        return rowsWithin(MAX_POINT_BAND_CELLS, BYTES_PER_POINT, columns);
    }

    static TrixelException rowTooLarge() {
        return new TrixelException(
                ErrorCode.LIMIT_EXCEEDED,
                "One row of cells, with its levels and halo, takes more memory than a node gives an ingest. Nothing was"
                        + " ingested. Use a dataset with fewer --variables or a narrower halo, or ask the operator to"
                        + " give the nodes a larger heap.");
    }

    /**
     * The batch's budget goes by float32, which is usual. The {@link CutterLimits} must hold for float64 too, but
     * only its source knows whether a single row of those comes.
     */
    private int rowsWithin(int maxCells, int positionBytes, int columns) {
        long usualCells = batchBytes / Math.max(1, (long) Float.BYTES * layers + positionBytes) / copies;
        long limitedCells = cutterLimits.bandBytes() / Math.max(1, (long) Double.BYTES * layers + positionBytes);
        cutterLimits.checkFits(columns, (long) Float.BYTES * layers, positionBytes > 0);
        // Half leaves room for ordinary halos, so that few bands need to be cut twice.
        long cells = Math.min(maxCells, Math.min(usualCells, limitedCells / 2));
        return (int) Math.max(1, cells / Math.max(1, columns));
    }

    private static int patchCells(int layers) {
        int frameBytes = MAX_PATCH_BYTES / Math.max(1, layers)
                - FrameEncoder.MAX_OVERHEAD_BYTES
                - ChecksummedBlock.TRAILER_BYTES;
        return (int) Math.min(Patch.MAX_CELLS, frameBytes / FrameEncoder.MAX_BYTES_PER_CELL);
    }
}
