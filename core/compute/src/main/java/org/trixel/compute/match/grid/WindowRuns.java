package org.trixel.compute.match.grid;

import java.util.stream.IntStream;
import org.trixel.compute.match.search.IndexSorting;
import org.trixel.compute.match.search.PartnerRuns;
import org.trixel.compute.match.search.QueryPoints;
import org.trixel.job.join.Match;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.piece.GridPatch;

/**
 * The {@code window} match: lists the partners of driving cells in one patch of a rectilinear grid, as
 * {@link PartnerRuns}. Each row of a window is one run of the patch's cells, or two where it wraps round the globe.
 */
final class WindowRuns {
    private final int gridColumns;
    private final boolean wraps;
    private final long rowsAway;
    private final long columnsAway;
    private final int[] rows;
    private final int[] columns;

    WindowRuns(RectilinearGrid grid, Match.Window window, QueryPoints queryPoints) {
        GridExtents extents = GridExtents.of(grid);
        gridColumns = grid.columns();
        wraps = extents.wraps();
        rowsAway = window.rows();
        columnsAway = window.columns();
        rows = IntStream.range(0, queryPoints.count())
                .map(queryPoints::latitude)
                .map(extents::rowOf)
                .toArray();
        columns = IntStream.range(0, queryPoints.count())
                .map(queryPoints::longitude)
                .map(extents::columnOf)
                .toArray();
    }

    PartnerRuns runsIn(PositionStack stack) {
        GridPatch patch = (GridPatch) stack.patch();
        int[] rowStarts = new int[GridPatch.ROWS];
        for (int row = 1; row < GridPatch.ROWS; row++) {
            rowStarts[row] = rowStarts[row - 1] + Long.bitCount(patch.rowMask(row - 1));
        }
        PartnerRuns runs = new PartnerRuns(IndexSorting.identity(patch.cellCount()));
        for (int query = 0; query < rows.length; query++) {
            long wanted = columnsAround(columns[query] - patch.firstColumn());
            int centre = rows[query] - patch.firstRow();
            int end = Math.clamp(centre + rowsAway + 1, 0, GridPatch.ROWS);
            for (int row = Math.clamp(centre - rowsAway, 0, GridPatch.ROWS); row < end && wanted != 0; row++) {
                addRow(query, patch.rowMask(row), wanted, rowStarts[row], runs);
            }
        }
        return runs;
    }

    /** As bits of a patch's row, so that a window wider than the globe still has each column once. */
    private long columnsAround(int centre) {
        return wraps
                ? bitsAround(centre - gridColumns) | bitsAround(centre) | bitsAround(centre + gridColumns)
                : bitsAround(centre);
    }

    private long bitsAround(int centre) {
        return bitsBelow(centre + columnsAway + 1) & ~bitsBelow(centre - columnsAway);
    }

    private static void addRow(int query, long present, long wanted, int rowStart, PartnerRuns runs) {
        long rest = wanted;
        while (rest != 0) {
            int from = Long.numberOfTrailingZeros(rest);
            int to = from + Long.numberOfTrailingZeros(~(rest >>> from));
            runs.add(
                    query,
                    rowStart + Long.bitCount(present & bitsBelow(from)),
                    rowStart + Long.bitCount(present & bitsBelow(to)));
            rest &= ~bitsBelow(to);
        }
    }

    private static long bitsBelow(long bit) {
        return bit <= 0 ? 0 : bit >= Long.SIZE ? -1 : (1L << bit) - 1;
    }
}
