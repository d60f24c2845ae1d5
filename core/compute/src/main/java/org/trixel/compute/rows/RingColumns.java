package org.trixel.compute.rows;

import static org.trixel.piece.rows.Sheet.LANES;

import java.util.ArrayList;
import java.util.List;
import org.trixel.model.dataset.RectilinearGrid;

/**
 * Which of a partner's columns a {@link RowRing} holds, and where.
 *
 * @param pieces in the order of the ring's strips, of which each has at least one
 * @param origin if the columns run on without a gap: the first, which may be negative or past the last
 */
record RingColumns(List<Piece> pieces, int origin) {
    /**
     * The share that one of the partner's strips has in one of the ring's.
     *
     * @param column the first of the partner's strip, or negative for columns beyond its grid
     * @param lanes a bit for each of the ring strip's columns that it fills
     * @param shift how much farther along they are in the partner's strip
     */
    record Piece(int strip, int column, int lanes, int shift) {}

    /** At least the columns from one up to another. Those beyond the grid's edge count on round it, or else are missing. */
    static RingColumns between(RectilinearGrid grid, int from, int to, boolean wraps) {
        int origin = from & -LANES;
        List<Piece> pieces = new ArrayList<>();
        for (int next = origin, count; next < to; next += count) {
            int column = wraps ? Math.floorMod(next, grid.columns()) : next;
            int lane = next & LANES - 1;
            boolean isInside = column >= 0 && column < grid.columns();
            count = isInside ? Math.min(LANES - Math.max(lane, column % LANES), grid.columns() - column) : LANES - lane;
            pieces.add(new Piece(
                    (next - origin) / LANES,
                    isInside ? column & -LANES : -1,
                    (1 << count) - 1 << lane,
                    (column & LANES - 1) - lane));
        }
        return new RingColumns(pieces, origin);
    }

    /** Only the strips that have some columns. Writes the place of each column, or keeps it negative. */
    static RingColumns around(RectilinearGrid grid, int[] columns, int[] places) {
        List<Piece> pieces = new ArrayList<>();
        for (int x = 0; x < columns.length; x++) {
            int first = columns[x] & -LANES;
            if (first >= 0 && (pieces.isEmpty() || pieces.getLast().column != first)) {
                pieces.add(new Piece(pieces.size(), first, (1 << Math.min(LANES, grid.columns() - first)) - 1, 0));
            }
            places[x] = first < 0 ? -1 : pieces.getLast().strip * LANES + columns[x] - first;
        }
        return pieces.isEmpty() ? between(grid, 0, 1, true) : new RingColumns(pieces, 0);
    }

    int strips() {
        return pieces.getLast().strip + 1;
    }
}
