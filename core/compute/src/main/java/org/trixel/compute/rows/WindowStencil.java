package org.trixel.compute.rows;

import static org.trixel.compute.rows.loops.WordLoops.STRIPS;
import static org.trixel.piece.GridPatch.COLUMNS;
import static org.trixel.piece.rows.Sheet.LANES;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.cell.PatchFootprint;
import org.trixel.compute.rows.loops.Fold;
import org.trixel.compute.rows.loops.StencilLoops;
import org.trixel.job.join.Match;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.RectilinearGrid;

/** The same box of rows and columns round every cell. It is swept down the columns, and then along the row. */
final class WindowStencil implements Stencil {
    private final long[] cells;
    private final int firstRow;
    private final int gridRows;
    private final int rows;
    private final CanvasColumns columns;

    /** The canvas's column at which the box of the patch's first column starts. */
    private final int start;

    private final int[] across;
    private final int[] down;
    private final double[] counts = new double[COLUMNS];

    /** Null if it would be too large, or meet itself round the globe. */
    static @Nullable WindowStencil of(RectilinearGrid grid, Match.Window window, PatchFootprint cells) {
        int rows = Math.min(window.rows(), grid.rows());
        int columns = Math.min(window.columns(), grid.columns());
        boolean wraps = GridExtents.of(grid).wraps();
        return (2L * rows + 1) * (COLUMNS + 2L * columns) > Canvas.MAX_CELLS || (wraps && 2 * columns >= grid.columns())
                ? null
                : new WindowStencil(grid, rows, columns, cells, wraps);
    }

    private WindowStencil(RectilinearGrid grid, int rows, int reach, PatchFootprint footprint, boolean wraps) {
        this.rows = rows;
        cells = footprint.rows();
        firstRow = footprint.firstRow();
        gridRows = grid.rows();
        long any = Arrays.stream(cells).reduce(0, (some, others) -> some | others);
        int from = Long.numberOfTrailingZeros(any) & -LANES;
        int to = COLUMNS - (Long.numberOfLeadingZeros(any) & -LANES);
        columns = CanvasColumns.between(
                grid, footprint.firstColumn() + from - reach, footprint.firstColumn() + to + reach, wraps);
        start = footprint.firstColumn() - reach - columns.origin();
        across = IntStream.rangeClosed(0, 2 * reach).toArray();
        down = new int[2 * rows + 1];
    }

    @Override
    public CanvasColumns columns() {
        return columns;
    }

    @Override
    public int depth() {
        return down.length;
    }

    @Override
    public int maxTerms() {
        return down.length * across.length;
    }

    @Override
    public boolean needsPrefixes() {
        return false;
    }

    @Override
    public int[] partnerRows(int row) {
        int[] numbers = new int[end(row) - first(row)];
        for (int i = 0; i < numbers.length; i++) {
            numbers[i] = first(row) + i;
        }
        return numbers;
    }

    private int first(int row) {
        return Math.max(0, firstRow + row - rows);
    }

    private int end(int row) {
        return Math.min(gridRows, firstRow + row + rows + 1);
    }

    @Override
    public int firstStrip(int strip) {
        return (start + strip * LANES) / LANES;
    }

    @Override
    public int endStrip(int strip) {
        return (start + (strip + 1) * LANES + across.length - 2) / LANES + 1;
    }

    @Override
    public double[] counts(int row) {
        double count = (end(row) - first(row)) * across.length;
        if (counts[0] != count) {
            Arrays.fill(counts, count);
        }
        return counts;
    }

    @Override
    public long unmatched(int row) {
        return 0;
    }

    @Override
    public boolean isCovered(Canvas canvas, int row) {
        for (long left = cells[row]; left != 0; left &= left + Long.lowestOneBit(left)) {
            int x = Long.numberOfTrailingZeros(left);
            int end = start + x + Long.numberOfTrailingZeros(~(left >>> x)) + across.length - 1;
            for (int other = first(row); other < end(row); other++) {
                if (!Canvas.covers(canvas.row(other), start + x, end)) {
                    return false;
                }
            }
        }
        return true;
    }

    @Override
    public void sweep(
            Fold fold, Canvas canvas, double[] plane, int row, int[] levels, double[] scratch, double[] out, int to) {
        StencilLoops loops = StencilLoops.best();
        int height = end(row) - first(row);
        for (int i = 0; i < height; i++) {
            down[i] = canvas.row(first(row) + i).start;
        }
        for (int other = 0; other < columns.strips(); other++) {
            int wanted = 0;
            for (int strip = 0; strip < STRIPS; strip++) {
                wanted |= other >= firstStrip(strip) && other < endStrip(strip) ? levels[strip] : 0;
            }
            if (wanted != 0) {
                loops.fold(
                        fold,
                        plane,
                        other * LANES,
                        canvas.stride,
                        down,
                        height,
                        wanted,
                        scratch,
                        other * LANES,
                        canvas.stride);
            }
        }
        for (int strip = 0, x = 0; strip < STRIPS; strip++, x += LANES) {
            if (levels[strip] != 0) {
                loops.fold(
                        fold,
                        scratch,
                        start + x,
                        canvas.stride,
                        across,
                        across.length,
                        levels[strip],
                        out,
                        to + x,
                        STRIDE);
            }
        }
    }

    @Override
    public void forEachPartner(int row, int x, PartnerAction action) {
        for (int other = first(row); other < end(row); other++) {
            for (int offset : across) {
                action.accept(other, start + x + offset);
            }
        }
    }
}
