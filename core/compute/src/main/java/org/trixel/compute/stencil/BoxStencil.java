package org.trixel.compute.stencil;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.trixel.compute.cell.PatchFootprint;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.job.join.Match;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.piece.GridPatch;

/**
 * The {@link Stencil} of a {@code window} or an {@code offset}: the same box of rows and columns beside every cell. Its canvas is a
 * rectangle, which may reach past the grid's edges, and it is swept down the columns and then along the rows.
 */
public final class BoxStencil implements Stencil {
    private static final int MAX_RIM_DEPTH = 4;

    private final int height;
    private final int width;
    private final CanvasLayout layout;
    private final List<CanvasLayout.Source> sources;
    /** Worked out when they are first asked for. */
    private double[] counts = {};

    private final long[] unmatched = new long[GridPatch.ROWS];
    private final int rows;
    private final int rowsUnmatched;
    /** The box, from the cell's own row and column. */
    private final Span down;

    private final Span across;
    /** The rows and the columns of the canvas that lie in the grid. */
    private final Span rowsInGrid;

    private final Span columnsInGrid;

    private record Span(int from, int to) {
        Span within(Span other) {
            int first = Math.clamp(from, other.from, other.to);
            return new Span(first, Math.clamp(to, first, other.to));
        }

        int length() {
            return to - from;
        }
    }

    /** Empty if it would be too large, or meet itself round the globe. */
    public static Optional<Stencil> of(RectilinearGrid grid, Match.Window window, PatchFootprint cells) {
        int rows = Math.min(window.rows(), grid.rows());
        int columns = Math.min(window.columns(), grid.columns());
        long size = (GridPatch.ROWS + 2L * rows) * (GridPatch.COLUMNS + 2L * columns);
        return size > CanvasLayout.MAX_SIZE || (GridExtents.of(grid).wraps() && 2 * columns >= grid.columns())
                ? Optional.empty()
                : Optional.of(new BoxStencil(grid, cells, new Span(-rows, rows + 1), new Span(-columns, columns + 1)));
    }

    public static Stencil of(RectilinearGrid grid, Match.Offset offset, PatchFootprint cells) {
        int north = Math.clamp(offset.rows(), -grid.rows(), grid.rows());
        int east = GridExtents.of(grid).wraps()
                ? offset.columns() % grid.columns()
                : Math.clamp(offset.columns(), -grid.columns(), grid.columns());
        return new BoxStencil(grid, cells, new Span(north, north + 1), new Span(east, east + 1));
    }

    private BoxStencil(RectilinearGrid grid, PatchFootprint cells, Span down, Span across) {
        height = down.length();
        width = across.length();
        rows = RowBitmaps.rowsWithCells(cells.rows());
        int firstRow = cells.firstRow() + down.from;
        int firstColumn = cells.firstColumn() + across.from;
        Span allRows = new Span(0, GridPatch.ROWS + height - 1);
        Span allColumns = new Span(0, GridPatch.COLUMNS + width + Byte.SIZE - 2 & -Byte.SIZE);
        layout = new CanvasLayout(firstRow, allRows.to, firstColumn, allColumns.to);
        rowsInGrid = new Span(-firstRow, grid.rows() - firstRow).within(allRows);
        columnsInGrid = GridExtents.of(grid).wraps()
                ? allColumns
                : new Span(-firstColumn, grid.columns() - firstColumn).within(allColumns);
        sources = layout.sourcesOf(partnersOf(cells.rows()), grid);
        findUnmatched(cells.rows());
        rowsUnmatched = RowBitmaps.rowsWithCells(unmatched);
        this.down = down;
        this.across = across;
    }

    int height() {
        return height;
    }

    int width() {
        return width;
    }

    /** Those of a patch's cells that may be partners of cells outside it. None, if they would be most of it. */
    long[] rimOf(long[] cells) {
        long[] rim = new long[GridPatch.ROWS];
        boolean isThin = Ints.max(-down.from, down.to - 1, -across.from, across.to - 1) <= MAX_RIM_DEPTH;
        for (int row = 0; isThin && row < GridPatch.ROWS; row++) {
            long inside = -1;
            for (int driving = row + 1 - down.to; driving <= row - down.from; driving++) {
                inside &= driving >= 0 && driving < GridPatch.ROWS ? cells[driving] : 0;
            }
            for (int east = across.from; east < across.to; east++) {
                rim[row] |= cells[row] & ~(east < 0 ? inside >>> -east : inside << east);
            }
        }
        return rim;
    }

    /** The driving rows that may have partners in some rows of the canvas, or have a cell without any partner. */
    int rowsReaching(long marked) {
        int reaching = rowsUnmatched;
        for (int row = 0; row < height; row++) {
            reaching |= (int) (marked >>> row);
        }
        return reaching & rows;
    }

    /** Gives the indexes of the canvas that lie past the grid's edges. */
    void forEachOutsideGrid(PlacedValues.StretchConsumer action) {
        boolean isInGrid = rowsInGrid.length() == layout.rows() && columnsInGrid.length() == layout.widest();
        for (int row = 0; !isInGrid && row < layout.rows(); row++) {
            Span kept = row >= rowsInGrid.from && row < rowsInGrid.to ? columnsInGrid : new Span(0, 0);
            action.accept(layout.start(row), layout.start(row) + kept.from);
            action.accept(layout.start(row) + kept.to, layout.start(row + 1));
        }
    }

    private BitSet partnersOf(long[] cells) {
        BitSet partners = new BitSet(layout.size());
        for (int row = rowsInGrid.from; row < rowsInGrid.to; row++) {
            long columns = 0;
            for (int driving = Math.max(0, row + 1 - height); driving <= Math.min(row, GridPatch.ROWS - 1); driving++) {
                columns |= cells[driving];
            }
            for (; columns != 0; columns &= columns + Long.lowestOneBit(columns)) {
                int first = Long.numberOfTrailingZeros(columns);
                int last = first + Long.numberOfTrailingZeros(~(columns >>> first)) - 1;
                Span run = new Span(first, last + width).within(columnsInGrid);
                partners.set(layout.start(row) + run.from, layout.start(row) + run.to);
            }
        }
        return partners;
    }

    private void findUnmatched(long[] cells) {
        long matched = 0;
        for (int column = 0; column < GridPatch.COLUMNS; column++) {
            matched |= columnsOfBox(column) > 0 ? 1L << column : 0;
        }
        for (int row = 0; row < GridPatch.ROWS; row++) {
            unmatched[row] = rowsOfBox(row) == 0 ? cells[row] : cells[row] & ~matched;
        }
    }

    private int rowsOfBox(int row) {
        return new Span(row, row + height).within(rowsInGrid).length();
    }

    private int columnsOfBox(int column) {
        return new Span(column, column + width).within(columnsInGrid).length();
    }

    @Override
    public CanvasLayout layout() {
        return layout;
    }

    @Override
    public List<CanvasLayout.Source> sources() {
        return sources;
    }

    @Override
    public double[] counts() {
        if (counts.length == 0) {
            counts = new double[GridPatch.MAX_CELLS];
            double[] widths = IntStream.range(0, GridPatch.COLUMNS)
                    .mapToDouble(this::columnsOfBox)
                    .toArray();
            for (int row = 0; row < GridPatch.ROWS; row++) {
                for (int column = 0, tall = rowsOfBox(row); column < GridPatch.COLUMNS; column++) {
                    counts[row * GridPatch.COLUMNS + column] = tall * widths[column];
                }
            }
        }
        return counts;
    }

    @Override
    public long[] unmatched() {
        return unmatched;
    }

    @Override
    public int rows() {
        return rows;
    }

    @Override
    public int maxTerms() {
        return height * width;
    }

    @Override
    public int rowsReaching(boolean[] marked) {
        int reaching = 0;
        for (int row = layout.rows() - 1, left = 0; row >= 0; row--) {
            left = marked[row] ? height : left - 1;
            reaching = reaching << 1 | -left >>> 31;
        }
        return reaching & rows;
    }

    @Override
    public void sum(double[] terms, boolean[] marked, int rows, double[] scratch, double[] out) {
        StencilLoops loops = StencilLoops.best();
        loops.slideSum(terms, down(), rows, scratch);
        loops.slideSum(scratch, across(), rows, out);
    }

    @Override
    public void greatest(double[] terms, int rows, double[] scratch, double[] out) {
        forEachOutsideGrid((from, to) -> Arrays.fill(terms, from, to, Double.NEGATIVE_INFINITY));
        StencilLoops loops = StencilLoops.best();
        loops.slideGreatest(terms, down(), rows, scratch);
        loops.slideGreatest(scratch, across(), rows, out);
    }

    private StencilLoops.Slide down() {
        int pitch = layout.start(1) - layout.start(0);
        return new StencilLoops.Slide(layout.start(0), pitch, height, pitch, layout.widest());
    }

    private StencilLoops.Slide across() {
        return new StencilLoops.Slide(0, layout.widest(), width, 1, GridPatch.COLUMNS);
    }

    @Override
    public void copy(double[] terms, int rows, double[] out) {
        for (; rows != 0; rows &= rows - 1) {
            int row = Integer.numberOfTrailingZeros(rows);
            System.arraycopy(terms, layout.start(row), out, row * GridPatch.COLUMNS, GridPatch.COLUMNS);
        }
    }

    @Override
    public void forEachRun(int row, RunConsumer action) {
        for (int other = row; other < row + height; other++) {
            for (int column = 0, from = layout.start(other); column < GridPatch.COLUMNS; column++, from++) {
                action.accept(row * GridPatch.COLUMNS + column, from, from + width);
            }
        }
    }

    @Override
    public long bytesHeld() {
        return layout.bytesHeld()
                + (long) CanvasLayout.Source.BYTES * sources.size()
                + (long) Double.BYTES * GridPatch.MAX_CELLS;
    }
}
