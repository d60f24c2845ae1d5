package org.trixel.storage.cut;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.trixel.mesh.Box;
import org.trixel.mesh.HtmLocator;
import org.trixel.mesh.Trixel;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.storage.piece.GridPatch;
import org.trixel.storage.piece.GridShape;

/**
 * Maps a rectilinear grid to trixels. A block of cells that only one trixel is near belongs to it whole; any other is
 * halved. So single cells are looked at only along the trixels' edges and in their halos.
 */
final class GridMap {
    /** Asking about a block costs as much as asking about a few cells. */
    private static final int SMALLEST_BLOCK_CELLS = 2;

    private final RectilinearGrid grid;
    private final GridExtents extents;
    private final HaloRule rule;
    private final int level;

    GridMap(RectilinearGrid grid, HaloRule rule, int level) {
        this.grid = grid;
        this.extents = GridExtents.of(grid);
        this.rule = rule;
        this.level = level;
    }

    /** In the order of their rows. */
    List<Selection> select(Band band) {
        int firstStrip = band.firstRow() / GridPatch.ROWS;
        int strips = Math.ceilDiv(band.endRow(), GridPatch.ROWS) - firstStrip;
        int perStrip = Math.ceilDiv(grid.columns(), GridPatch.COLUMNS);
        return Parallel.collect(
                strips * perStrip,
                (long) band.rowCount() * grid.columns(),
                index -> new Rectangle(
                                (firstStrip + index / perStrip) * GridPatch.ROWS, index % perStrip * GridPatch.COLUMNS)
                        .select(band));
    }

    /** The cells of one patch's rectangle, as they are handed out. */
    private final class Rectangle {
        private final int firstRow;
        private final int firstColumn;
        private final HtmLocator locator = new HtmLocator(level);
        private final Map<Trixel, long[]> inside = new TreeMap<>();
        private final Map<Trixel, long[]> halo = new TreeMap<>();

        Rectangle(int firstRow, int firstColumn) {
            this.firstRow = firstRow;
            this.firstColumn = firstColumn;
        }

        List<Selection> select(Band band) {
            int top = Math.max(firstRow, band.firstRow());
            int bottom = Math.min(firstRow + GridPatch.ROWS, band.endRow());
            int right = Math.min(firstColumn + GridPatch.COLUMNS, grid.columns());
            List<Trixel> near = rule.trixelsNear(extents.extent(top, bottom, firstColumn, right), level);
            assign(top, bottom, firstColumn, right, near);

            List<Selection> selections = new ArrayList<>();
            inside.forEach((trixel, masks) -> selections.add(selection(trixel, true, masks)));
            halo.forEach((trixel, masks) -> selections.add(selection(trixel, false, masks)));
            return selections;
        }

        private Selection selection(Trixel trixel, boolean isInside, long[] masks) {
            GridShape shape = new GridShape(firstRow, firstColumn, masks);
            return new Selection.OfGrid(trixel, isInside, shape, grid.columns());
        }

        private void assign(int top, int bottom, int left, int right, List<Trixel> near) {
            int height = bottom - top;
            int width = right - left;
            if (near.size() == 1) {
                mark(inside, near.getFirst(), top, bottom, left, right);
            } else if (height * width <= SMALLEST_BLOCK_CELLS) {
                for (int cell = 0; cell < height * width; cell++) {
                    assignCell(top + cell / width, left + cell % width, near);
                }
            } else if (height > width) {
                narrowAndAssign(top, top + height / 2, left, right, near);
                narrowAndAssign(top + height / 2, bottom, left, right, near);
            } else {
                narrowAndAssign(top, bottom, left, left + width / 2, near);
                narrowAndAssign(top, bottom, left + width / 2, right, near);
            }
        }

        private void narrowAndAssign(int top, int bottom, int left, int right, List<Trixel> candidates) {
            Box box = extents.extent(top, bottom, left, right);
            List<Trixel> near = new ArrayList<>(candidates.size());
            for (Trixel trixel : candidates) {
                if (rule.mayReach(trixel, box)) {
                    near.add(trixel);
                }
            }
            assign(top, bottom, left, right, near);
        }

        private void assignCell(int row, int column, List<Trixel> near) {
            Trixel owner = locator.trixelOf(grid.latitude(row), grid.longitude(column));
            mark(inside, owner, row, row + 1, column, column + 1);
            for (Trixel trixel : near) {
                if (!trixel.equals(owner) && rule.reaches(trixel, grid, row, column)) {
                    mark(halo, trixel, row, row + 1, column, column + 1);
                }
            }
        }

        private void mark(Map<Trixel, long[]> cells, Trixel trixel, int top, int bottom, int left, int right) {
            long[] masks = cells.computeIfAbsent(trixel, _ -> new long[GridPatch.ROWS]);
            long columns = -1L >>> -(right - left) << (left - firstColumn);
            for (int row = top; row < bottom; row++) {
                masks[row - firstRow] |= columns;
            }
        }
    }
}
