package org.trixel.compute.stencil;

import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.trixel.compute.cell.PartnerGrid;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.piece.GridPatch;

/**
 * Says where each partner of a driving rectangle lies in a {@link Canvas}. Each of the partner's rows has one stretch, from its
 * first partner to its last, with a spare element after it. So a circle that takes in a pole costs only the rows that go right round.
 */
final class CanvasLayout {
    /** Before the first row and after the last, so that a whole row of a rectangle may be read around any partner. */
    static final int MARGIN = GridPatch.COLUMNS;

    /**
     * The partners in one block of the grid.
     *
     * @param cells their row bitmap
     * @param rowStarts for each row of the block, the index that its column 0 has, or would have
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
    record Source(int block, long[] cells, int[] rowStarts) {}

    private final int firstRow;
    private final int[] firstColumns;
    private final int[] endColumns;
    private final int[] starts;
    private long size = MARGIN;
    private int widest;

    CanvasLayout(List<StencilLine> lines) {
        firstRow = lines.stream().mapToInt(StencilLine::partnerRow).min().orElse(0);
        int rows = lines.stream().mapToInt(StencilLine::partnerRow).max().orElse(-1) + 1 - firstRow;
        firstColumns = new int[rows];
        endColumns = new int[rows];
        starts = new int[rows + 1];
        Arrays.fill(firstColumns, Integer.MAX_VALUE);
        Arrays.fill(endColumns, Integer.MIN_VALUE);
        lines.forEach(this::include);
        for (int row = 0; row < rows; row++) {
            int width = firstColumns[row] < endColumns[row] ? endColumns[row] - firstColumns[row] : 0;
            starts[row] = (int) size;
            size += width + 1;
            widest = Math.max(widest, width);
        }
        starts[rows] = (int) size;
        size += MARGIN;
    }

    private void include(StencilLine line) {
        int first = firstColumns[line.partnerRow() - firstRow];
        int end = endColumns[line.partnerRow() - firstRow];
        for (int column = 0; column < GridPatch.COLUMNS; column++) {
            if (line.length(column) > 0) {
                first = Math.min(first, line.from()[column]);
                end = Math.max(end, line.to()[column]);
            }
        }
        firstColumns[line.partnerRow() - firstRow] = first;
        endColumns[line.partnerRow() - firstRow] = end;
    }

    /** The other methods may be used only if this fits an int. */
    long size() {
        return size;
    }

    int widest() {
        return widest;
    }

    /** Where each row's stretch starts, and where the last ends. */
    int[] starts() {
        return starts;
    }

    int indexOf(int row, int column) {
        return starts[row - firstRow] - firstColumns[row - firstRow] + column;
    }

    /** The same line, with indexes in place of columns. */
    StencilLine indexed(StencilLine line) {
        StencilLine indexed = new StencilLine(line.row(), line.partnerRow());
        int shift = indexOf(line.partnerRow(), 0);
        for (int column = 0; column < GridPatch.COLUMNS; column++) {
            if (line.length(column) > 0) {
                indexed.set(column, line.from()[column] + shift, line.to()[column] + shift);
            }
        }
        return indexed;
    }

    /** The cells of some {@link #indexed} lines, and no others, since a tile's halo need have no others. */
    List<Source> sourcesOf(List<StencilLine> lines, RectilinearGrid grid) {
        BitSet needed = new BitSet((int) size);
        lines.forEach(line -> mark(line, needed));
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
            Source source = sources.computeIfAbsent(
                    (long) turn << Integer.SIZE | PartnerGrid.blockOf(grid, row, column),
                    key -> new Source(key.intValue(), new long[GridPatch.ROWS], new int[GridPatch.ROWS]));
            source.cells[row % GridPatch.ROWS] |= -1L >>> -length << inBlock;
            source.rowStarts[row % GridPatch.ROWS] = index - inBlock;
            index += length;
        }
        return List.copyOf(sources.values());
    }

    /** Neighbours' runs mostly overlap, and are joined first. */
    private static void mark(StencilLine line, BitSet needed) {
        int from = 0;
        int to = 0;
        for (int column = 0; column < GridPatch.COLUMNS; column++) {
            if (line.from()[column] < from || line.from()[column] > to) {
                needed.set(from, to);
                from = line.from()[column];
                to = from;
            }
            to = Math.max(to, line.to()[column]);
        }
        needed.set(from, to);
    }
}
