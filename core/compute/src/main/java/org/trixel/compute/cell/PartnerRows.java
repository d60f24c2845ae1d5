package org.trixel.compute.cell;

import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.piece.GridPatch;

/**
 * The row half of a {@link RowMap}: for each of the 32 rows of a driving rectangle, the partner's row that holds it.
 *
 * @param firstBlocks the first block in that row of blocks, or {@link RowMap#OUTSIDE}
 * @param inBlock the row there, as a long so that it can index a vector of words
 * @param leaders the first of the neighbouring driving rows that lie in the same row of the partner
 */
public record PartnerRows(int[] firstBlocks, long[] inBlock, int[] leaders) {

    /** For the rows that hold some latitudes; or, under an {@code offset}, those that are so far from them. */
    public static PartnerRows of(Join join, int[] latitudes) {
        RectilinearGrid grid = PartnerGrid.gridOf(join);
        int[] rows = GridExtents.of(grid).rowsOf(latitudes);
        if (join.match() instanceof Match.Offset offset) {
            for (int row = 0; row < rows.length; row++) {
                long shifted = (long) rows[row] + offset.rows();
                rows[row] = shifted >= 0 && shifted < grid.rows() ? (int) shifted : RowMap.OUTSIDE;
            }
        }
        return of(grid, rows);
    }

    /** @param partnerRows negative for a row without partners */
    public static PartnerRows of(RectilinearGrid grid, int[] partnerRows) {
        PartnerRows rows = new PartnerRows(new int[GridPatch.ROWS], new long[GridPatch.ROWS], new int[GridPatch.ROWS]);
        for (int row = 0; row < GridPatch.ROWS; row++) {
            int partnerRow = partnerRows[row];
            rows.firstBlocks[row] = partnerRow < 0 ? RowMap.OUTSIDE : PartnerGrid.blockOf(grid, partnerRow, 0);
            rows.inBlock[row] = Math.max(0, partnerRow) % GridPatch.ROWS;
            boolean follows = row > 0
                    && rows.firstBlocks[row] == rows.firstBlocks[row - 1]
                    && rows.inBlock[row] == rows.inBlock[row - 1];
            rows.leaders[row] = follows ? rows.leaders[row - 1] : row;
        }
        return rows;
    }

    int inBlock(int row) {
        return (int) inBlock[row];
    }

    /** How many rows of blocks they meet. */
    int blockCount() {
        int count = 1;
        for (int row = 1; row < GridPatch.ROWS; row++) {
            count += firstBlocks[row] == firstBlocks[row - 1] ? 0 : 1;
        }
        return count;
    }
}
