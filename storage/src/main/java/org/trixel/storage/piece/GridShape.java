package org.trixel.storage.piece;

import java.util.stream.LongStream;
import org.trixel.storage.codec.Bits;
import org.trixel.storage.codec.ByteReader;
import org.trixel.storage.codec.ByteWriter;
import org.trixel.storage.codec.Damage;

/** The cells of a {@link GridPatch}: a mask for each of the {@link GridPatch#ROWS} rows of its rectangle. */
public final class GridShape implements Shape {
    private static final long[] ALL =
            LongStream.generate(() -> -1).limit(GridPatch.ROWS).toArray();
    private static final int MAX_RECTANGLES = 1 << 24;

    private final int firstRow;
    private final int firstColumn;
    private final long[] rowMasks;
    private final int cellCount;

    /** Takes the masks over. */
    public GridShape(int firstRow, int firstColumn, long[] rowMasks) {
        int cells = 0;
        for (long mask : rowMasks) {
            cells += Long.bitCount(mask);
        }
        this.firstRow = firstRow;
        this.firstColumn = firstColumn;
        this.rowMasks = cells == Patch.MAX_CELLS ? ALL : rowMasks;
        this.cellCount = cells;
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
        return cellCount;
    }

    @Override
    public int leadingBlocks() {
        return 0;
    }

    public boolean isFull() {
        return cellCount == Patch.MAX_CELLS;
    }

    /** Writes each cell's row-major index in an array of the given width, whose row 0 is the grid's {@code topRow}. */
    public void indexes(int topRow, int width, int[] indexes) {
        int cell = 0;
        for (int row = 0; row < GridPatch.ROWS; row++) {
            int start = (firstRow + row - topRow) * width + firstColumn;
            if (rowMasks[row] == -1) {
                for (int column = 0; column < GridPatch.COLUMNS; column++) {
                    indexes[cell + column] = start + column;
                }
                cell += GridPatch.COLUMNS;
            } else {
                for (long bits = rowMasks[row]; bits != 0; bits &= bits - 1) {
                    indexes[cell++] = start + Long.numberOfTrailingZeros(bits);
                }
            }
        }
    }

    void copyRowsTo(long[] bitmap) {
        System.arraycopy(rowMasks, 0, bitmap, 0, GridPatch.ROWS);
    }

    /** Turns a bitmap with a bit for each cell into one with a word for each row. */
    void spread(long[] byCell, long[] byRow) {
        if (isFull()) {
            System.arraycopy(byCell, 0, byRow, 0, GridPatch.ROWS);
        } else {
            Bits.deposit(byCell, rowMasks, byRow);
        }
    }

    /** Undoes {@link #spread}. */
    long[] gather(long[] byRow) {
        long[] byCell = new long[GridPatch.ROWS + 1];
        for (int row = 0, cell = 0; row < GridPatch.ROWS; row++) {
            long bits = Long.compress(byRow[row], rowMasks[row]);
            byCell[cell >> 6] |= bits << cell;
            byCell[(cell >> 6) + 1] |= bits >>> 1 >>> ~cell;
            cell += Long.bitCount(rowMasks[row]);
        }
        return byCell;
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
        Damage.check(shape.cellCount > 0, "a patch has no cell");
        return shape;
    }
}
