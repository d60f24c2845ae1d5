package org.trixel.compute.cell;

import org.trixel.piece.GridPatch;

/** A copy of a row bitmap that gives any cell's rank in a few instructions. Immutable. */
public final class RankIndex {
    static final RankIndex EMPTY = new RankIndex(new long[GridPatch.ROWS]);

    private final long[] bitmap;
    private final char[] firstRanks = new char[GridPatch.ROWS];
    private final int rows;

    public RankIndex(long[] cells) {
        bitmap = cells.clone();
        int found = 0;
        for (int row = 0, rank = 0; row < GridPatch.ROWS; row++) {
            int count = Long.bitCount(cells[row]);
            firstRanks[row] = (char) rank;
            found = found >>> 1 | -count & Integer.MIN_VALUE;
            rank += count;
        }
        rows = found;
    }

    /** The caller must not change it. */
    public long[] bitmap() {
        return bitmap;
    }

    /** A bit for each row that has cells. */
    public int rows() {
        return rows;
    }

    public int rankOf(int row, int column) {
        return firstRanks[row] + Long.bitCount(bitmap[row] & (1L << column) - 1);
    }
}
