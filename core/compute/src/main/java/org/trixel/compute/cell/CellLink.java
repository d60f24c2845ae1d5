package org.trixel.compute.cell;

import org.trixel.piece.GridPatch;

/**
 * One rectangle of a {@link RowMap}: the driving cells, in one {@link ColumnSegment} and a range of rows, whose
 * partners all lie in one block of the partner's grid, or all outside that grid.
 *
 * @param isStretch whether the partner is no finer than the driver here, so that {@link VectorLinkLoops} can serve
 */
record CellLink(ColumnSegment segment, PartnerRows rows, int block, int firstRow, int endRow, boolean isStretch) {

    static CellLink of(ColumnSegment segment, PartnerRows rows, int block, int firstRow, int endRow) {
        boolean isStretch = segment.moves() != null;
        for (int row = firstRow + 1; row < endRow; row++) {
            isStretch &= (rows.inBlock(row) - rows.inBlock(row - 1) & ~1) == 0;
        }
        return new CellLink(segment, rows, block, firstRow, endRow, isStretch);
    }

    boolean isOutside() {
        return block == RowMap.OUTSIDE;
    }

    /** A bit for each of its rows. */
    int rowBits() {
        return -1 >>> firstRow - endRow << firstRow;
    }

    boolean hasAny(long[] cells) {
        for (int row = firstRow; row < endRow; row++) {
            if ((cells[row] & segment.columns()) != 0) {
                return true;
            }
        }
        return false;
    }

    int count(long[] cells) {
        int count = 0;
        for (int row = firstRow; row < endRow; row++) {
            count += Long.bitCount(cells[row] & segment.columns());
        }
        return count;
    }

    /** The row bitmap, in the block, of the partners of those of some cells that are this link's. */
    long[] partnersOf(long[] cells) {
        long[] partners = new long[GridPatch.ROWS];
        for (int row = firstRow; row < endRow; row++) {
            partners[rows.inBlock(row)] |= segment.contract(cells[row]);
        }
        return partners;
    }
}
