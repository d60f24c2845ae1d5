package org.trixel.compute.stage;

import java.util.stream.IntStream;
import org.trixel.job.group.StageGrid;
import org.trixel.mesh.Box;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.piece.GridPatch;

/** One of the rectangles of {@link GridPatch#ROWS} by {@link GridPatch#COLUMNS} into which a stage's grid is cut. */
public record Block(int firstRow, int firstColumn, int rows, int columns) {
    /** Blocks are numbered in row-major order. Those at the grid's ends may be smaller. */
    public static Block of(Geometry.Grid grid, int number) {
        int firstRow = number / perRow(grid) * GridPatch.ROWS;
        int firstColumn = number % perRow(grid) * GridPatch.COLUMNS;
        return new Block(
                firstRow,
                firstColumn,
                Math.min(GridPatch.ROWS, grid.rows() - firstRow),
                Math.min(GridPatch.COLUMNS, grid.columns() - firstColumn));
    }

    /** The numbers of the blocks that have any of a range of rows. */
    public static IntStream inRows(Geometry.Grid grid, int firstRow, int endRow) {
        return IntStream.range(
                firstRow / GridPatch.ROWS * perRow(grid), Math.ceilDiv(endRow, GridPatch.ROWS) * perRow(grid));
    }

    /** Likewise for those whose cells' extents meet a box. */
    public static IntStream meeting(RectilinearGrid grid, Box box) {
        return IntStream.iterate(0, row -> row < grid.rows(), row -> row + GridPatch.ROWS)
                .filter(row -> GridExtents.of(grid)
                        .extent(row, Math.min(row + GridPatch.ROWS, grid.rows()), 0, grid.columns())
                        .overlaps(box))
                .flatMap(row -> inRows(grid, row, row + 1))
                .filter(number -> of(grid, number).extentIn(grid).overlaps(box));
    }

    private static int perRow(Geometry.Grid grid) {
        return Math.ceilDiv(grid.columns(), GridPatch.COLUMNS);
    }

    Box extentIn(RectilinearGrid grid) {
        return GridExtents.of(grid).extent(firstRow, firstRow + rows, firstColumn, firstColumn + columns);
    }

    public int cellCount() {
        return rows * columns;
    }

    /** The group of each of its cells, row by row. */
    public long[] groupsIn(StageGrid grid) {
        long[] groups = new long[cellCount()];
        for (int row = 0; row < rows; row++) {
            for (int column = 0; column < columns; column++) {
                groups[row * columns + column] = grid.groupAt(firstRow + row, firstColumn + column);
            }
        }
        return groups;
    }
}
