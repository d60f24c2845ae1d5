package org.trixel.job.group;

import java.util.IntSummaryStatistics;
import java.util.List;
import org.trixel.mesh.Box;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.federation.Member;
import org.trixel.model.result.ResultAxis;

/** Grouping by a {@code grid} with {@code regrid}. Rows and columns are regridded apart, so the weights are never stored. */
public final class RegriddedCells implements RowsAndColumns, Regridding {
    private final RectilinearGrid driver;
    private final GridCells target;
    private final LineShares rowShares;
    private final LineShares columnShares;

    RegriddedCells(RectilinearGrid driver, GridCells target, RegridMethod method) {
        this.driver = driver;
        this.target = target;
        rowShares = new LineShares(driver.rows(), target.rows(), row -> method.rowsOf(driver, target.row(row)));
        columnShares = new LineShares(
                driver.columns(), target.columns(), column -> method.columnsOf(driver, target.column(column)));
    }

    @Override
    public long firstGroupOf(int row, int column) {
        int targetRow = rowShares.firstTarget(row);
        int targetColumn = columnShares.firstTarget(column);
        return targetRow < 0 || targetColumn < 0 ? -1 : (long) targetRow * columns() + targetColumn;
    }

    @Override
    public void forEachGroupOf(int row, int column, long first, long end, Member member) {
        for (int down = rowShares.start(row); down < rowShares.start(row + 1); down++) {
            long rowStart = (long) rowShares.target(down) * columns();
            if (rowStart >= end || rowStart + columns() <= first) {
                continue;
            }
            for (int across = columnShares.start(column); across < columnShares.start(column + 1); across++) {
                long group = rowStart + columnShares.target(across);
                if (group >= first && group < end) {
                    member.belongsTo(group, rowShares.share(down) * columnShares.share(across));
                }
            }
        }
    }

    /** The rows of groups that a row of the driver shares in, ascending. */
    public int[] targetRowsOf(int row) {
        return rowShares.targetsOf(row);
    }

    /** Likewise. */
    public int[] targetColumnsOf(int column) {
        return columnShares.targetsOf(column);
    }

    public GridCells target() {
        return target;
    }

    @Override
    public List<String> coordinates() {
        return target.coordinates();
    }

    @Override
    public int rows() {
        return target.rows();
    }

    @Override
    public int columns() {
        return target.columns();
    }

    @Override
    public Box bound() {
        return bound(0, rows(), 0, columns());
    }

    @Override
    public Box bound(int firstRow, int endRow, int firstColumn, int endColumn) {
        return around(driver, rowShares.linesIn(firstRow, endRow), columnShares.linesIn(firstColumn, endColumn));
    }

    /** Holds the centres of a grid from the least to the greatest of some rows and columns. */
    static Box around(RectilinearGrid grid, IntSummaryStatistics rows, IntSummaryStatistics columns) {
        int west = grid.longitude(columns.getMin());
        return Box.eastwardFrom(
                Math.min(grid.latitude(rows.getMin()), Microdegrees.QUARTER_TURN - 1),
                Math.min(grid.latitude(rows.getMax()) + 1, Microdegrees.QUARTER_TURN),
                west,
                Microdegrees.eastward(west, grid.longitude(columns.getMax())) + 1L);
    }

    @Override
    public long bytesHeld() {
        return target.bytesHeld() + rowShares.bytesHeld() + columnShares.bytesHeld();
    }

    @Override
    public List<ResultAxis> axes() {
        return target.axes();
    }
}
