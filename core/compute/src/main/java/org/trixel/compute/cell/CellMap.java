package org.trixel.compute.cell;

import org.trixel.compute.scan.CellCentres;
import org.trixel.job.expression.CellCoordinate;
import org.trixel.job.join.Join;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Patch;

/**
 * The {@code cell} match as a lookup table: for each cell of a driving patch, the block and offset of the partner cell
 * whose extent holds its centre. {@link CellMatcher} builds one for each patch, and it serves every step.
 * {@link RowMap} is the faster form for a rectilinear driver.
 */
final class CellMap {
    private static final int OUTSIDE = -1;
    private static final int ROW_BITS = Integer.numberOfTrailingZeros(GridPatch.ROWS);
    private static final int COLUMN_BITS = Integer.numberOfTrailingZeros(GridPatch.COLUMNS);

    private final RectilinearGrid grid;
    private final int blocksPerRow;
    private final int[] blocks;
    private final int[] offsets;

    CellMap(Join join, Patch driver) {
        grid = PartnerGrid.gridOf(join);
        GridExtents extents = GridExtents.of(grid);
        CellCentres centres = CellCentres.of(driver);
        blocksPerRow = PartnerGrid.blockOf(grid, GridPatch.ROWS, 0);
        int[] rows = extents.rowsOf(centres.latitudes());
        int[] columns = extents.columnsOf(centres.longitudes());
        // In place, and with shifts and no branch, so that it becomes vector code.
        for (int cell = 0; cell < rows.length; cell++) {
            int row = rows[cell];
            int column = columns[cell];
            rows[cell] = ((row >> ROW_BITS) * blocksPerRow + (column >> COLUMN_BITS)) | (row | column) >> 31;
            columns[cell] = (row & GridPatch.ROWS - 1) << COLUMN_BITS | column & GridPatch.COLUMNS - 1;
        }
        blocks = rows;
        offsets = columns;
    }

    /** How many of a range of the cells have no partner at a step. */
    int unmatched(int step, int[] cells, int from, int to) {
        if (step == PartnerGrid.NO_STEP) {
            return to - from;
        }
        int unmatched = 0;
        for (int i = from; i < to; i++) {
            unmatched += blocks[cells[i]] >>> 31;
        }
        return unmatched;
    }

    private double coordinateOf(int cell, CellCoordinate coordinate, long time) {
        int row = blocks[cell] / blocksPerRow * GridPatch.ROWS + offsets[cell] / GridPatch.COLUMNS;
        int column = blocks[cell] % blocksPerRow * GridPatch.COLUMNS + offsets[cell] % GridPatch.COLUMNS;
        return coordinate.of(grid.latitude(row), grid.longitude(column), time);
    }

    /** Writes the partner's value for each of a range of the cells, or NaN, at the same place. */
    void gather(PartnerGrid partner, int layer, int step, int[] cells, int from, int to, double[] values) {
        for (int i = from; i < to; ) {
            int block = blocks[cells[i]];
            if (step == PartnerGrid.NO_STEP || block == OUTSIDE) {
                values[i++] = Double.NaN;
                continue;
            }
            if (CellCoordinate.isLayer(layer)) {
                values[i] = coordinateOf(cells[i], CellCoordinate.ofLayer(layer), partner.timeOf(step));
                i++;
                continue;
            }
            double[] source = partner.values(block, step, layer);
            for (; i < to && blocks[cells[i]] == block; i++) {
                values[i] = partner.present(source[offsets[cells[i]]]);
            }
        }
    }
}
