package org.trixel.compute.cell;

import org.trixel.piece.GridPatch;

/**
 * One rectangle of a {@link RowMap}: the driving cells, in one {@link ColumnSegment} and a range of rows, whose
 * partners all lie in one block of the partner's grid, or all outside that grid.
 */
record CellLink(ColumnSegment segment, PartnerRows rows, int block, int firstRow, int endRow) {
    /** Where a partner's step, or {@link PartnerGrid#NO_STEP}, starts among a block's row bitmaps. */
    static int startOf(int step) {
        return (step + 1) * GridPatch.ROWS;
    }

    boolean isOutside() {
        return block == RowMap.OUTSIDE;
    }

    /**
     * Sets each of its cells that is asked about, if its partner's bit is set, at each of a range of steps.
     *
     * @param partners row bitmaps of its block
     * @param steps the partner's, for each driving step
     * @param bitmaps a row bitmap of the driver for each step, one after the other
     */
    void carry(long[] partners, int[] steps, int from, int to, long[] asked, long[] bitmaps) {
        for (int row = firstRow; row < endRow; ) {
            int source = rows.inBlock(row);
            // Up to three rows that share a partner's row are set together. Repeating one does no harm.
            int second = row + 1 < endRow && rows.inBlock(row + 1) == source ? row + 1 : row;
            int third = second + 1 < endRow && rows.inBlock(second + 1) == source ? second + 1 : second;
            long inFirst = asked[row];
            long inSecond = asked[second];
            long inThird = asked[third];
            for (int step = from; step < to; step++) {
                long bits = segment.expand(partners[startOf(steps[step]) + source]);
                bitmaps[step * GridPatch.ROWS + row] |= bits & inFirst;
                bitmaps[step * GridPatch.ROWS + second] |= bits & inSecond;
                bitmaps[step * GridPatch.ROWS + third] |= bits & inThird;
            }
            row = third + 1;
        }
    }

    /** A bit for each row of the block that holds the partners of those of a range of rows that are this link's. */
    int partnerRows(int from, int to) {
        int found = 0;
        for (int row = Math.max(from, firstRow); row < Math.min(to, endRow); row++) {
            found |= 1 << rows.inBlock(row);
        }
        return found;
    }

    /** Whether each cell's partner has the same place in the block as the cell has in its rectangle. */
    boolean keepsPlaces() {
        boolean keeps = !isOutside() && segment.used() == segment.columns();
        for (int row = firstRow; keeps && row < endRow; row++) {
            keeps = rows.inBlock(row) == row;
        }
        return keeps;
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
