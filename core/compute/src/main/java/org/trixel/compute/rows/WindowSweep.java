package org.trixel.compute.rows;

import static org.trixel.compute.rows.loops.WordLoops.STRIPS;
import static org.trixel.piece.GridPatch.COLUMNS;
import static org.trixel.piece.GridPatch.ROWS;
import static org.trixel.piece.rows.Sheet.LANES;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.cell.PatchFootprint;
import org.trixel.compute.rows.loops.Fold;
import org.trixel.compute.rows.loops.LimbLoops;
import org.trixel.compute.rows.loops.SweepLoops;
import org.trixel.job.join.Match;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.RectilinearGrid;

/** The same box of rows and columns round every cell. It is swept down the columns, and then along the row. */
final class WindowSweep implements Sweep {
    private final long[] cells;
    private final int firstRow;
    private final int gridRows;
    private final int rows;
    private final RingColumns columns;

    /** The ring's column at which the box of the patch's first column starts. */
    private final int start;

    private final int[] across;
    private final int[] down;
    private int[] numbers = {};
    private final double[] counts = new double[COLUMNS];

    /** Null if it would be too large, or meet itself round the globe. */
    static @Nullable WindowSweep of(RectilinearGrid grid, Match.Window window, PatchFootprint cells) {
        int rows = Math.min(window.rows(), grid.rows());
        int columns = Math.min(window.columns(), grid.columns());
        boolean wraps = GridExtents.of(grid).wraps();
        return (2L * rows + 1) * (COLUMNS + 2L * columns) > RowRing.MAX_CELLS
                        || (wraps && 2 * columns >= grid.columns())
                ? null
                : new WindowSweep(grid, rows, columns, cells, wraps);
    }

    private WindowSweep(RectilinearGrid grid, int rows, int reach, PatchFootprint footprint, boolean wraps) {
        this.rows = rows;
        cells = footprint.rows();
        firstRow = footprint.firstRow();
        gridRows = grid.rows();
        long any = Arrays.stream(cells).reduce(0, (some, others) -> some | others);
        int from = Long.numberOfTrailingZeros(any) & -LANES;
        int to = COLUMNS - (Long.numberOfLeadingZeros(any) & -LANES);
        columns = RingColumns.between(
                grid, footprint.firstColumn() + from - reach, footprint.firstColumn() + to + reach, wraps);
        start = footprint.firstColumn() - reach - columns.origin();
        across = IntStream.rangeClosed(0, 2 * reach).toArray();
        down = new int[2 * rows + 1];
    }

    @Override
    public RingColumns columns() {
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
    public int firstPartnerRow() {
        return first(0);
    }

    @Override
    public int endPartnerRow() {
        return end(ROWS - 1);
    }

    @Override
    public int[] partnerRows(int row) {
        numbers = numbers.length == end(row) - first(row) ? numbers : new int[end(row) - first(row)];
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
    public boolean isCovered(RowRing ring, int row) {
        for (long left = cells[row]; left != 0; left &= left + Long.lowestOneBit(left)) {
            int x = Long.numberOfTrailingZeros(left);
            int end = start + x + Long.numberOfTrailingZeros(~(left >>> x)) + across.length - 1;
            for (int other = first(row); other < end(row); other++) {
                if (!RowRing.covers(ring.row(other), start + x, end)) {
                    return false;
                }
            }
        }
        return true;
    }

    @Override
    public void sum(RowRing ring, int[] plane, int row, int[] levels, int[] scratch, int[] out) {
        LimbLoops loops = LimbLoops.best();
        int height = findRows(ring, row);
        for (int other = 0, x = 0; other < ring.strips; other++, x += LANES) {
            loops.add(plane, x, ring.stride, down, height, levelsOf(other, levels), scratch, x, ring.stride);
        }
        for (int strip = 0, x = 0; strip < STRIPS; strip++, x += LANES) {
            loops.add(scratch, start + x, ring.stride, across, across.length, levels[strip], out, x, LimbLoops.STRIDE);
        }
    }

    @Override
    public void fold(Fold fold, RowRing ring, int row, int[] levels, double[] scratch, double[] out) {
        SweepLoops loops = SweepLoops.best();
        int height = findRows(ring, row);
        for (int other = 0, x = 0; other < ring.strips; other++, x += LANES) {
            loops.fold(
                    fold, ring.values, x, ring.stride, down, height, levelsOf(other, levels), scratch, x, ring.stride);
        }
        for (int strip = 0, x = 0; strip < STRIPS; strip++, x += LANES) {
            loops.fold(
                    fold,
                    scratch,
                    start + x,
                    ring.stride,
                    across,
                    across.length,
                    levels[strip],
                    out,
                    x,
                    LimbLoops.STRIDE);
        }
    }

    /** Returns how many there are. */
    private int findRows(RowRing ring, int row) {
        for (int other = first(row); other < end(row); other++) {
            down[other - first(row)] = ring.row(other).start;
        }
        return end(row) - first(row);
    }

    /** Those of one of the ring's strips that the driving strips want. */
    private int levelsOf(int other, int[] levels) {
        int wanted = 0;
        for (int strip = 0; strip < STRIPS; strip++) {
            wanted |= other >= firstStrip(strip) && other < endStrip(strip) ? levels[strip] : 0;
        }
        return wanted;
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
