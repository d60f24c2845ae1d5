package org.trixel.compute.cell;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.eval.LayerTest;
import org.trixel.job.join.Join;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.storage.piece.GridPatch;

/**
 * The {@code cell} match from a rectangle of one grid to another grid, a row at a time. Rows map to rows and columns to
 * columns, so a row bitmap of the partner becomes one of the driver in three instructions for each {@link Segment}.
 */
public final class RowMap {
    private static final int OUTSIDE = -1;
    private static final double[] UNMATCHED =
            DoubleStream.generate(() -> Double.NaN).limit(GridPatch.MAX_CELLS).toArray();

    /**
     * Neighbouring driving columns whose partner columns rise within one block, or are all outside the partner's grid.
     *
     * @param columns the driving columns
     * @param blockColumn the partner's block in its first row of blocks, or {@link #OUTSIDE}
     * @param used the partner columns that any of them maps to
     * @param starts for each of those, the first driving column that maps to it
     * @param ends and the one after the last
     */
    private record Segment(long columns, int blockColumn, long used, long starts, long ends) {

        /** Subtracting the start of a run from its end sets all of its bits. An end at 64 is lost, to the same effect. */
        long expand(long partnerRow) {
            long packed = Long.compress(partnerRow, used);
            return Long.expand(packed, ends) - Long.expand(packed, starts);
        }

        /** The partner columns of some driving ones. Adding ones to a run carries any of its bits into its last. */
        long contract(long drivingRow) {
            long lasts = ends >>> 1 | Long.highestOneBit(columns);
            long rest = columns & ~lasts;
            return Long.expand(Long.compress((drivingRow & rest) + rest | drivingRow, lasts), used);
        }
    }

    /** The driving cells of a segment, in some rows, that all look into one block or are all outside the grid. */
    private static final class Link {
        final Segment segment;
        final int block;
        int firstRow;
        int endRow;
        /** The block's cells that were last found to hold the partners of all these. */
        long @Nullable [] enough;
        /** And those that were last found not to. */
        long @Nullable [] tooFew;

        Link(Segment segment, int block, int firstRow) {
            this.segment = segment;
            this.block = block;
            this.firstRow = firstRow;
        }
    }

    private final long[] driving;
    private final int[] rowsInBlock = new int[GridPatch.ROWS];
    private final int[] columnsInBlock = new int[GridPatch.COLUMNS];
    private final Link[] links;
    private final int blocksDown;
    private final int blocksAcross;

    /** @param driving the row bitmap of all the cells that it will be asked about */
    public RowMap(Join join, int[] latitudes, int[] longitudes, long[] driving) {
        this.driving = driving;
        RectilinearGrid grid = PartnerGrid.gridOf(join);
        GridExtents extents = GridExtents.of(grid);
        int[] blockRows = new int[GridPatch.ROWS];
        int changes = 0;
        for (int row = 0; row < GridPatch.ROWS; row++) {
            int partnerRow = extents.rowOf(latitudes[row]);
            blockRows[row] = partnerRow < 0 ? OUTSIDE : PartnerGrid.blockOf(grid, partnerRow, 0);
            rowsInBlock[row] = Math.max(0, partnerRow) % GridPatch.ROWS;
            changes += row == 0 || blockRows[row] != blockRows[row - 1] ? 1 : 0;
        }
        int[] blockColumns = new int[GridPatch.COLUMNS];
        for (int column = 0; column < GridPatch.COLUMNS; column++) {
            int partnerColumn = extents.columnOf(longitudes[column]);
            blockColumns[column] = partnerColumn < 0 ? OUTSIDE : PartnerGrid.blockOf(grid, 0, partnerColumn);
            columnsInBlock[column] = Math.max(0, partnerColumn) % GridPatch.COLUMNS;
        }
        List<Link> found = new ArrayList<>();
        int segments = 0;
        for (int first = 0; first < GridPatch.COLUMNS; segments++) {
            Segment segment = segmentFrom(first, blockColumns);
            link(segment, blockRows, found);
            first += Long.bitCount(segment.columns);
        }
        links = found.toArray(new Link[0]);
        blocksDown = changes;
        blocksAcross = segments;
    }

    private void link(Segment segment, int[] blockRows, List<Link> found) {
        Link link = null;
        for (int row = 0; row < GridPatch.ROWS; row++) {
            boolean isOutside = blockRows[row] == OUTSIDE || segment.blockColumn == OUTSIDE;
            int block = isOutside ? OUTSIDE : blockRows[row] + segment.blockColumn;
            if ((driving[row] & segment.columns) != 0) {
                if (link == null || link.block != block) {
                    link = new Link(segment, block, row);
                    found.add(link);
                }
                link.endRow = row + 1;
            }
        }
    }

    private Segment segmentFrom(int first, int[] blockColumns) {
        long columns = 0;
        long used = 0;
        long starts = 0;
        int column = first;
        do {
            columns |= 1L << column;
            starts |= (used >>> columnsInBlock[column] & 1) == 0 ? 1L << column : 0;
            used |= 1L << columnsInBlock[column];
            column++;
        } while (column < GridPatch.COLUMNS
                && blockColumns[column] == blockColumns[first]
                && columnsInBlock[column] >= columnsInBlock[column - 1]);
        long afterLast = columns + Long.lowestOneBit(columns);
        return new Segment(columns, blockColumns[first], used, starts, starts & starts - 1 | afterLast);
    }

    /** How many rows of the partner's blocks the rectangle meets. */
    public int blocksDown() {
        return blocksDown;
    }

    public int blocksAcross() {
        return blocksAcross;
    }

    /** How many cells of a row bitmap lie outside the partner's grid. */
    public int countOutside(long[] cells) {
        int count = 0;
        for (Link link : links) {
            for (int row = link.firstRow; link.block == OUTSIDE && row < link.endRow; row++) {
                count += Long.bitCount(cells[row] & link.segment.columns);
            }
        }
        return count;
    }

    /** Clears the cells of a row bitmap whose partners, at one of the partner's steps, fail a test. */
    public void narrow(PartnerGrid partner, int step, LayerTest test, long[] cells) {
        for (Link link : links) {
            if (link.block == OUTSIDE || step == PartnerGrid.NO_STEP) {
                for (int row = link.firstRow; !test.holdsForMissing() && row < link.endRow; row++) {
                    cells[row] &= ~link.segment.columns;
                }
            } else if (hasAny(link, cells)) {
                PartnerGrid.Tested tested = partner.tested(link.block, step, test);
                while (!isCovered(link, tested.present())) {
                    partner.testMore(tested, test);
                }
                narrow(link, tested.passed(), cells);
            }
        }
    }

    private void narrow(Link link, long[] passed, long[] cells) {
        Segment segment = link.segment;
        for (int row = link.firstRow, end = link.endRow; row < end; row++) {
            cells[row] &= segment.expand(passed[rowsInBlock[row]]) | ~segment.columns;
        }
    }

    private static boolean hasAny(Link link, long[] cells) {
        for (int row = link.firstRow; row < link.endRow; row++) {
            if ((cells[row] & link.segment.columns) != 0) {
                return true;
            }
        }
        return false;
    }

    private boolean isCovered(Link link, long[] present) {
        if (present == link.enough || present == link.tooFew) {
            return present == link.enough;
        }
        for (int row = link.firstRow; row < link.endRow; row++) {
            if ((link.segment.expand(~present[rowsInBlock[row]]) & driving[row]) != 0) {
                link.tooFew = present;
                return false;
            }
        }
        link.enough = present;
        return true;
    }

    /** Writes the partners' values for the cells of a row bitmap, in order and from index {@code at} on. */
    public void gather(PartnerGrid partner, int step, int layer, long[] cells, double[] values, int at) {
        for (Link link : links) {
            if (hasAny(link, cells)) {
                boolean isMatched = link.block != OUTSIDE && step != PartnerGrid.NO_STEP;
                double[] block = isMatched ? partner.pick(link.block, step, layer, partnersOf(link, cells)) : UNMATCHED;
                gather(link, block, cells, values, at);
            }
        }
    }

    private long[] partnersOf(Link link, long[] cells) {
        long[] partners = new long[GridPatch.ROWS];
        for (int row = link.firstRow; row < link.endRow; row++) {
            partners[rowsInBlock[row]] |= link.segment.contract(cells[row]);
        }
        return partners;
    }

    private void gather(Link link, double[] block, long[] cells, double[] values, int rowStart) {
        long columns = link.segment.columns;
        long before = Long.lowestOneBit(columns) - 1;
        for (int row = 0; row < link.firstRow; row++) {
            rowStart += Long.bitCount(cells[row]);
        }
        int[] columnOf = columnsInBlock;
        for (int row = link.firstRow; row < link.endRow; rowStart += Long.bitCount(cells[row++])) {
            int at = rowStart + Long.bitCount(cells[row] & before);
            int start = rowsInBlock[row] * GridPatch.COLUMNS;
            for (long asked = cells[row] & columns; asked != 0; asked &= asked - 1) {
                values[at++] = block[start + columnOf[Long.numberOfTrailingZeros(asked)]];
            }
        }
    }
}
