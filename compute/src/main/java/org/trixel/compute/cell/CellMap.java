package org.trixel.compute.cell;

import org.trixel.job.join.Join;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.storage.piece.Patch;

/** For each cell of a driving patch, the partner cell whose extent holds its centre. The same at every step. */
final class CellMap {
    private static final int OUTSIDE = -1;

    private final int[] blocks;
    private final int[] offsets;

    private CellMap(int cells) {
        blocks = new int[cells];
        offsets = new int[cells];
    }

    static CellMap of(Join join, Patch driver) {
        RectilinearGrid grid = PartnerGrid.gridOf(join);
        GridExtents extents = GridExtents.of(grid);
        CellMap map = new CellMap(driver.cellCount());
        for (int cell = 0; cell < driver.cellCount(); cell++) {
            map.set(cell, grid, extents.rowOf(driver.latitude(cell)), extents.columnOf(driver.longitude(cell)));
        }
        return map;
    }

    private void set(int cell, RectilinearGrid grid, int row, int column) {
        blocks[cell] = row < 0 || column < 0 ? OUTSIDE : PartnerGrid.blockOf(grid, row, column);
        offsets[cell] = PartnerGrid.offsetOf(row, column);
    }

    boolean isMatched(int cell, int step) {
        return step != PartnerGrid.NO_STEP && blocks[cell] != OUTSIDE;
    }

    /** NaN if the cell has no partner. */
    double value(PartnerGrid partner, int layer, int step, int cell) {
        return isMatched(cell, step)
                ? partner.present(partner.values(blocks[cell], step, layer)[offsets[cell]])
                : Double.NaN;
    }
}
