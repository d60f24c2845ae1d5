package org.trixel.piece;

import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.codec.Corruption;
import org.trixel.piece.codec.bitmap.CellMask;

/**
 * Says which cells a {@link GridPatch} has: the corner of its rectangle, and a bit mask for each of the
 * {@link GridPatch#ROWS} rows. It is stored in the piece's header.
 */
public final class GridShape implements PatchShape {
    private static final int MAX_RECTANGLES = 1 << 24;

    private final int firstRow;
    private final int firstColumn;
    private final long[] rowMasks;
    private final CellMask cells;
    private final PatchBox box;

    /** Takes ownership of the array of masks. */
    public GridShape(int firstRow, int firstColumn, long[] rowMasks) {
        this.firstRow = firstRow;
        this.firstColumn = firstColumn;
        this.cells = CellMask.of(rowMasks);
        this.rowMasks = cells.words();
        int rows = 0;
        long columns = 0;
        for (int row = 0; row < GridPatch.ROWS; row++) {
            rows |= rowMasks[row] == 0 ? 0 : 1 << row;
            columns |= rowMasks[row];
        }
        this.box = new PatchBox(
                firstRow + Integer.numberOfTrailingZeros(rows),
                firstRow + GridPatch.ROWS - 1 - Integer.numberOfLeadingZeros(rows),
                firstColumn + Long.numberOfTrailingZeros(columns),
                firstColumn + GridPatch.COLUMNS - 1 - Long.numberOfLeadingZeros(columns));
    }

    /** The rows and columns that have cells. */
    PatchBox box() {
        return box;
    }

    public int firstRow() {
        return firstRow;
    }

    public int firstColumn() {
        return firstColumn;
    }

    public long rowMask(int row) {
        return rowMasks[row];
    }

    @Override
    public int cellCount() {
        return cells.count();
    }

    @Override
    public CellMask cells() {
        return cells;
    }

    @Override
    public int leadingBlocks() {
        return 0;
    }

    public boolean isFull() {
        return cells.count() == Patch.MAX_CELLS;
    }

    /** Writes each cell's row-major index in an array of the given width, which starts at some row and column of the grid. */
    public void indexes(int topRow, int leftColumn, int width, int[] indexes) {
        int cell = 0;
        for (int row = 0; row < GridPatch.ROWS; row++) {
            int start = (firstRow + row - topRow) * width + firstColumn - leftColumn;
            for (long bits = rowMasks[row]; bits != 0; bits &= bits - 1) {
                indexes[cell++] = start + Long.numberOfTrailingZeros(bits);
            }
        }
    }

    /** Copies the values that lie at the {@link #indexes}, a run of cells at a time. */
    public void gather(float[] values, int topRow, int leftColumn, int width, float[] cells) {
        int cell = 0;
        for (int row = 0; row < GridPatch.ROWS; row++) {
            int start = (firstRow + row - topRow) * width + firstColumn - leftColumn;
            for (long bits = rowMasks[row]; bits != 0; ) {
                // The carry clears the lowest run, and sets the bit after it.
                long carried = bits + (bits & -bits);
                int from = Long.numberOfTrailingZeros(bits);
                int length = Long.numberOfTrailingZeros(carried) - from;
                System.arraycopy(values, start + from, cells, cell, length);
                cell += length;
                bits &= carried;
            }
        }
    }

    /** Rows are written only where they differ from the one before, as the columns at which runs begin and end. */
    void write(ByteWriter out) {
        out.writeVarint(firstRow / GridPatch.ROWS);
        out.writeVarint(firstColumn / GridPatch.COLUMNS);
        int changes = 0;
        for (int row = 0; row < GridPatch.ROWS; row++) {
            changes |= rowMasks[row] == (row == 0 ? 0 : rowMasks[row - 1]) ? 0 : 1 << row;
        }
        out.writeInt(changes);
        for (; changes != 0; changes &= changes - 1) {
            long mask = rowMasks[Integer.numberOfTrailingZeros(changes)];
            long edges = mask ^ mask << 1;
            out.writeVarint(Long.bitCount(edges));
            for (; edges != 0; edges &= edges - 1) {
                out.writeByte(Long.numberOfTrailingZeros(edges));
            }
        }
    }

    static GridShape read(ByteReader in) {
        int firstRow = in.readBetween(0, MAX_RECTANGLES) * GridPatch.ROWS;
        int firstColumn = in.readBetween(0, MAX_RECTANGLES) * GridPatch.COLUMNS;
        int changes = in.readInt();
        long[] rowMasks = new long[GridPatch.ROWS];
        long mask = 0;
        for (int row = 0; row < GridPatch.ROWS; row++) {
            if ((changes >>> row & 1) != 0) {
                mask = 0;
                for (int edges = in.readBetween(0, GridPatch.COLUMNS); edges > 0; edges--) {
                    mask ^= -1L << in.readByte();
                }
            }
            rowMasks[row] = mask;
        }
        GridShape shape = new GridShape(firstRow, firstColumn, rowMasks);
        Corruption.check(shape.cellCount() > 0, "a patch has no cell");
        return shape;
    }
}
