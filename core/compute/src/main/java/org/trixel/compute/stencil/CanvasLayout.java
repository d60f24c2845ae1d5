package org.trixel.compute.stencil;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.trixel.compute.cell.PartnerGrid;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.piece.GridPatch;

/**
 * Says where each partner of a driving rectangle lies in a {@link Canvas}. Each of the partner's rows has one stretch, from its
 * first partner to its last, with a spare element after it. So a circle that takes in a pole costs only the rows that go right round.
 */
public final class CanvasLayout {
    /** Enough for a partner that is ten times finer each way. */
    static final int MAX_SIZE = 1 << 18;

    /** After the last row, so that a whole vector may be read or written from any element on. */
    private static final int MARGIN = Byte.SIZE;

    /**
     * The partners in one block of the grid.
     *
     * @param firstRow the row of the canvas that the block's row 0 is, or would be
     * @param cells their row bitmap
     * @param rowStarts for each row of the block, the index that its column 0 has, or would have
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
    public record Source(int block, int firstRow, long[] cells, int[] rowStarts) {
        static final int BYTES = 450;
    }

    private final int firstRow;
    private final int[] firstColumns;
    private final int[] starts;
    private final int widest;

    /** Empty if it would be too large. */
    static Optional<CanvasLayout> around(List<StencilLine> lines) {
        int firstRow = lines.stream().mapToInt(StencilLine::partnerRow).min().orElse(0);
        int rows = lines.stream().mapToInt(StencilLine::partnerRow).max().orElse(-1) + 1 - firstRow;
        int[] firsts = filled(rows, Integer.MAX_VALUE);
        int[] ends = filled(rows, Integer.MIN_VALUE);
        for (StencilLine line : lines) {
            int first = firsts[line.partnerRow() - firstRow];
            int end = ends[line.partnerRow() - firstRow];
            for (int column = 0; column < GridPatch.COLUMNS; column++) {
                first = Math.min(first, line.from()[column]);
                end = Math.max(end, line.to()[column]);
            }
            firsts[line.partnerRow() - firstRow] = first;
            ends[line.partnerRow() - firstRow] = end;
        }
        int[] widths = new int[rows];
        Arrays.setAll(widths, row -> firsts[row] < ends[row] ? ends[row] - firsts[row] : 0);
        return Arrays.stream(widths).asLongStream().sum() + rows <= MAX_SIZE
                ? Optional.of(new CanvasLayout(firstRow, firsts, widths))
                : Optional.empty();
    }

    /** A rectangle. */
    CanvasLayout(int firstRow, int rows, int firstColumn, int columns) {
        this(firstRow, filled(rows, firstColumn), filled(rows, columns));
    }

    private CanvasLayout(int firstRow, int[] firstColumns, int[] widths) {
        this.firstRow = firstRow;
        this.firstColumns = firstColumns;
        starts = new int[widths.length + 1];
        for (int row = 0; row < widths.length; row++) {
            starts[row + 1] = starts[row] + widths[row] + 1;
        }
        widest = widths.length == 0 ? 0 : Ints.max(widths);
    }

    private static int[] filled(int length, int value) {
        int[] array = new int[length];
        Arrays.fill(array, value);
        return array;
    }

    int size() {
        return starts[rows()] + MARGIN;
    }

    /** The partner's row that is the canvas's row 0. */
    int firstRow() {
        return firstRow;
    }

    int rows() {
        return firstColumns.length;
    }

    int widest() {
        return widest;
    }

    /** Where a row of the canvas starts, or the last one ends. */
    int start(int row) {
        return starts[row];
    }

    /** For a row and a column of the partner's grid. */
    int indexOf(int row, int column) {
        return starts[row - firstRow] - firstColumns[row - firstRow] + column;
    }

    long bytesHeld() {
        return 2L * Integer.BYTES * starts.length;
    }

    /** @param needed the indexes of the partners, and of no other cells, since a tile's halo need have no others */
    List<Source> sourcesOf(BitSet needed, RectilinearGrid grid) {
        // A block comes twice if the canvas goes more than once round the globe.
        Map<Long, Source> sources = new LinkedHashMap<>();
        for (int index = needed.nextSetBit(0), row = firstRow; index >= 0; index = needed.nextSetBit(index)) {
            while (index >= starts[row + 1 - firstRow]) {
                row++;
            }
            int turn = Math.floorDiv(index - indexOf(row, 0), grid.columns());
            int column = Math.floorMod(index - indexOf(row, 0), grid.columns());
            int inBlock = column % GridPatch.COLUMNS;
            int length = Math.min(
                    needed.nextClearBit(index) - index, Math.min(GridPatch.COLUMNS - inBlock, grid.columns() - column));
            int firstOfBlock = row - row % GridPatch.ROWS - firstRow;
            Source source = sources.computeIfAbsent(
                    (long) turn << Integer.SIZE | PartnerGrid.blockOf(grid, row, column),
                    key -> new Source(key.intValue(), firstOfBlock, new long[GridPatch.ROWS], new int[GridPatch.ROWS]));
            source.cells[row % GridPatch.ROWS] |= -1L >>> -length << inBlock;
            source.rowStarts[row % GridPatch.ROWS] = index - inBlock;
            index += length;
        }
        return List.copyOf(sources.values());
    }
}
