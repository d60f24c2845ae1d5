package org.trixel.compute.rows;

import static org.trixel.piece.rows.Sheet.LANES;

import java.util.ArrayList;
import java.util.List;
import org.trixel.model.dataset.RectilinearGrid;

/**
 * Which of a partner's columns a {@link Canvas} holds, and where.
 *
 * @param origin if the columns run on without a gap: the first, which may be negative or past the last
 * @param width a multiple of a strip's
 */
record CanvasColumns(List<Piece> pieces, int origin, int width) {
    /** Up to 16 columns from the start of one of the partner's strips, or columns beyond its grid if that is negative. */
    record Piece(int column, int count, int offset) {}

    /** At least the columns from one up to another. Those beyond the grid's edge count on round it, or else are missing. */
    static CanvasColumns between(RectilinearGrid grid, int from, int to, boolean wraps) {
        int origin = from - ((wraps ? Math.floorMod(from, grid.columns()) : from) & LANES - 1);
        List<Piece> pieces = new ArrayList<>();
        int next = origin;
        while (next < to) {
            int column = wraps ? Math.floorMod(next, grid.columns()) : next;
            boolean isInside = column >= 0 && column < grid.columns();
            int count = isInside ? Math.min(LANES, grid.columns() - column) : LANES;
            pieces.add(new Piece(isInside ? column : -1, count, next - origin));
            next += count;
        }
        return new CanvasColumns(pieces, origin, next - origin + LANES - 1 & -LANES);
    }

    /** Only the strips that have some columns. Writes the place of each column, or keeps it negative. */
    static CanvasColumns around(RectilinearGrid grid, int[] columns, int[] places) {
        List<Piece> pieces = new ArrayList<>();
        for (int x = 0; x < columns.length; x++) {
            int first = columns[x] & -LANES;
            if (first >= 0 && (pieces.isEmpty() || pieces.getLast().column != first)) {
                pieces.add(new Piece(first, Math.min(LANES, grid.columns() - first), pieces.size() * LANES));
            }
            places[x] = first < 0 ? -1 : pieces.getLast().offset + columns[x] - first;
        }
        return new CanvasColumns(pieces, 0, Math.max(1, pieces.size()) * LANES);
    }

    int strips() {
        return width / LANES;
    }
}
