package org.trixel.compute.cell;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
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
    }

    /** For each driving row, the partner's block in its first column of blocks, or {@link #OUTSIDE}. */
    private final int[] blockRows = new int[GridPatch.ROWS];

    private final int[] rowsInBlock = new int[GridPatch.ROWS];
    private final int[] columnsInBlock = new int[GridPatch.COLUMNS];
    private final List<Segment> segments = new ArrayList<>();

    public RowMap(Join join, int[] latitudes, int[] longitudes) {
        RectilinearGrid grid = PartnerGrid.gridOf(join);
        GridExtents extents = GridExtents.of(grid);
        for (int row = 0; row < GridPatch.ROWS; row++) {
            int partnerRow = extents.rowOf(latitudes[row]);
            blockRows[row] = partnerRow < 0 ? OUTSIDE : PartnerGrid.blockOf(grid, partnerRow, 0);
            rowsInBlock[row] = partnerRow % GridPatch.ROWS;
        }
        int[] blockColumns = new int[GridPatch.COLUMNS];
        for (int column = 0; column < GridPatch.COLUMNS; column++) {
            int partnerColumn = extents.columnOf(longitudes[column]);
            blockColumns[column] = partnerColumn < 0 ? OUTSIDE : PartnerGrid.blockOf(grid, 0, partnerColumn);
            columnsInBlock[column] = Math.max(0, partnerColumn) % GridPatch.COLUMNS;
        }
        for (int first = 0; first < GridPatch.COLUMNS; first += Long.bitCount(segments.getLast().columns)) {
            segments.add(segmentFrom(first, blockColumns));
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
        return (int) IntStream.range(0, GridPatch.ROWS)
                .filter(row -> row == 0 || blockRows[row] != blockRows[row - 1])
                .count();
    }

    public int blocksAcross() {
        return segments.size();
    }

    /** How many cells of a row bitmap lie outside the partner's grid. */
    public int countOutside(long[] cells) {
        int count = 0;
        for (Segment segment : segments) {
            for (int row = 0; row < GridPatch.ROWS; row++) {
                count += blockOf(row, segment, 0) == OUTSIDE ? Long.bitCount(cells[row] & segment.columns) : 0;
            }
        }
        return count;
    }

    private int blockOf(int row, Segment segment, int step) {
        boolean isOutside = blockRows[row] == OUTSIDE || segment.blockColumn == OUTSIDE || step == PartnerGrid.NO_STEP;
        return isOutside ? OUTSIDE : blockRows[row] + segment.blockColumn;
    }

    /** Clears the cells of a row bitmap whose partners, at one of the partner's steps, fail a test. */
    public void narrow(PartnerGrid partner, int step, LayerTest test, long[] cells) {
        long whenUnmatched = test.holdsForMissing() ? -1 : 0;
        for (Segment segment : segments) {
            int lastBlock = OUTSIDE;
            PartnerGrid.Tested tested = null;
            for (int row = 0; row < GridPatch.ROWS; row++) {
                long asked = cells[row] & segment.columns;
                if (asked == 0) {
                    continue;
                }
                int block = blockOf(row, segment, step);
                if (block != OUTSIDE && block != lastBlock) {
                    tested = partner.tested(block, step, test);
                    lastBlock = block;
                }
                long passed = block == OUTSIDE ? whenUnmatched : passed(partner, tested, segment, row, asked);
                cells[row] &= passed | ~asked;
            }
        }
    }

    private long passed(PartnerGrid partner, PartnerGrid.Tested tested, Segment segment, int row, long asked) {
        long absent = ~tested.present()[rowsInBlock[row]];
        if ((absent & segment.used) != 0 && (segment.expand(absent) & asked) != 0) {
            throw partner.haloIsIncomplete();
        }
        return segment.expand(tested.passed()[rowsInBlock[row]]);
    }

    /** Writes the partners' values for the cells of a row bitmap, in order and from index 0 on. */
    public void gather(PartnerGrid partner, int step, int layer, long[] cells, double[] values) {
        for (Segment segment : segments) {
            long before = Long.lowestOneBit(segment.columns) - 1;
            for (int row = 0, rowStart = 0; row < GridPatch.ROWS; rowStart += Long.bitCount(cells[row++])) {
                long asked = cells[row] & segment.columns;
                int at = rowStart + Long.bitCount(cells[row] & before);
                int block = blockOf(row, segment, step);
                if (block == OUTSIDE) {
                    Arrays.fill(values, at, at + Long.bitCount(asked), Double.NaN);
                } else if (asked != 0) {
                    double[] source = partner.values(block, step, layer);
                    for (int start = rowsInBlock[row] * GridPatch.COLUMNS; asked != 0; asked &= asked - 1) {
                        values[at++] =
                                partner.present(source[start + columnsInBlock[Long.numberOfTrailingZeros(asked)]]);
                    }
                }
            }
        }
    }
}
