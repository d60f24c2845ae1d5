package org.trixel.piece.cut;

import static com.google.common.base.Preconditions.checkArgument;

import org.trixel.model.cells.CellSource;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Patch;
import org.trixel.piece.codec.BlockStyle;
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
record CutBudget(long batchBytes, int layers, int copies, CutterLimits cutterLimits, BlockStyle style) {
    /** So that any patch fits in a piece with room to spare. */
    static final int MAX_PATCH_BYTES = Batch.MAX_PIECE_BYTES / 2;

    /** So that a patch has room for one row. */
    static final int MAX_LAYERS = MAX_PATCH_BYTES
            / (int) (GridPatch.COLUMNS * FrameEncoder.MAX_BYTES_PER_CELL
                    + FrameEncoder.MAX_OVERHEAD_BYTES
                    + ChecksummedBlock.TRAILER_BYTES);

    /** About what the JVM spends on an array and a reference to it. */
    static final int ARRAY_OVERHEAD_BYTES = 24;

    /** A whole step of a global 0.1-degree grid, since files are often compressed a step at a time. */
    private static final int MAX_GRID_BAND_CELLS = 8 << 20;

    private static final int MAX_POINT_BAND_CELLS = 2 << 20;

    /** Positions and times as read, and the indexes that sort them. */
    static final int BYTES_PER_POINT = 32;

    CutBudget {
        checkArgument(batchBytes > 0, "A budget must be positive");
        if (layers > MAX_LAYERS) {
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

    /** Only a {@link StreamedSource} is read in windows narrower than its rows. */
    BandSize bandSizeOf(CellSource source) {
        boolean isRectilinear = source.schema().geometry() instanceof RectilinearGrid;
        int columns = Math.max(1, source.columns());
        int cells = isRectilinear
                ? cellsWithin(MAX_GRID_BAND_CELLS, 0)
                : cellsWithin(MAX_POINT_BAND_CELLS, BYTES_PER_POINT);
        int rows = isRectilinear ? alignedRows(cells / columns) : Math.max(1, cells / columns);
        if (!(source instanceof StreamedSource)) {
            cutterLimits.checkFits(columns, (long) Float.BYTES * layers, !isRectilinear);
            return new BandSize(rows, columns);
        }
        if (!isRectilinear) {
            return new BandSize(rows, Math.min(columns, cells));
        }
        int patchRows = Math.min(source.rows(), alignedRows(Math.min(GridPatch.ROWS, cells / GridPatch.COLUMNS)));
        if (rows < patchRows
                && cutterLimits.scratch().maxFileBytes() >= (double) patchRows * columns * layers * Double.BYTES) {
            rows = patchRows;
        }
        int width = cells / rows;
        return new BandSize(
                rows, width >= columns ? columns : Math.max(1, width / GridPatch.COLUMNS) * GridPatch.COLUMNS);
    }

    static TrixelException cellsTooLarge() {
        return new TrixelException(
                ErrorCode.LIMIT_EXCEEDED,
                "A few cells, with their levels and halo, take more memory than a node gives an ingest. Nothing was"
                        + " ingested. Use a dataset with fewer --variables or a narrower halo, or ask the operator to"
                        + " give the nodes a larger heap.");
    }

    /** A multiple of a patch's rows, or else a power of two, so that no band splits a patch needlessly. */
    private int alignedRows(int maxRows) {
        int rows = Math.max(
                1, patchCells() < Patch.MAX_CELLS ? Math.min(maxRows, patchCells() / GridPatch.COLUMNS) : maxRows);
        return rows < GridPatch.ROWS ? Integer.highestOneBit(rows) : rows - rows % GridPatch.ROWS;
    }

    /** The batch's budget goes by float32, which is usual. The {@link CutterLimits} must hold for float64 too. */
    private int cellsWithin(int maxCells, int positionBytes) {
        long usualCells = batchBytes / Math.max(1, (long) Float.BYTES * layers + positionBytes) / copies;
        long limitedCells = cutterLimits.bandBytes() / Math.max(1, (long) Double.BYTES * layers + positionBytes);
        // Half leaves room for ordinary halos, so that few bands need to be cut twice.
        return Math.clamp(Math.min(usualCells, limitedCells / 2), 1, maxCells);
    }

    private static int patchCells(int layers) {
        int frameBytes = MAX_PATCH_BYTES / Math.max(1, layers)
                - FrameEncoder.MAX_OVERHEAD_BYTES
                - ChecksummedBlock.TRAILER_BYTES;
        return (int) Math.min(Patch.MAX_CELLS, frameBytes / FrameEncoder.MAX_BYTES_PER_CELL);
    }
}
