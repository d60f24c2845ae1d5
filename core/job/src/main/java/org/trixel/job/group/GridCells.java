package org.trixel.job.group;

import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.trixel.mesh.Box;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.result.ResultAxis;

/**
 * Grouping by a rectilinear {@code grid}: a group for each of its cells whose centre the job's region holds. A driving
 * cell belongs to the one whose extent holds it, and so may lie outside the region itself.
 */
public final class GridCells implements GroupLattice {
    /** With the grid's own arrays, since a job that makes a new grid is their only holder. */
    private static final long BYTES_PER_LINE = 32;

    private final RectilinearGrid grid;
    private final GridExtents extents;
    private final List<String> coordinates;
    private final int west;
    private final int firstRow;
    private final int rows;
    /** The picked columns run eastward from this one, and on from the grid's last to its first. */
    private final int firstColumn;

    private final int columns;

    /** @param coordinates those of {@code lat} and {@code lon} that the result has, since a stage may lack either */
    GridCells(RectilinearGrid grid, List<String> coordinates, Box region) {
        this.coordinates = coordinates;
        this.grid = grid;
        extents = GridExtents.of(grid);
        west = region.west();
        firstRow = count(grid.rows(), row -> grid.latitude(row) < region.south());
        rows = count(grid.rows(), row -> region.containsLatitude(grid.latitude(row)));
        columns = count(grid.columns(), column -> region.containsLongitude(grid.longitude(column)));
        firstColumn = IntStream.range(0, grid.columns())
                .reduce((best, column) -> fromWest(column) < fromWest(best) ? column : best)
                .orElseThrow();
    }

    private static int count(int lines, IntPredicate test) {
        return (int) IntStream.range(0, lines).filter(test).count();
    }

    private int fromWest(int gridColumn) {
        return Microdegrees.eastward(west, grid.longitude(gridColumn));
    }

    private int gridColumn(int column) {
        return (firstColumn + column) % grid.columns();
    }

    /** The column from which all follow each other without a gap, in the grid's own order if it has them all. */
    OptionalInt columnAfterGap() {
        if (columns == grid.columns()) {
            return OptionalInt.of((columns - firstColumn) % columns);
        }
        return extents.wraps() || firstColumn + columns <= grid.columns() ? OptionalInt.of(0) : OptionalInt.empty();
    }

    @Override
    public List<String> coordinates() {
        return coordinates;
    }

    /** How far each row, or else each column, reaches before and after its centre, in half microdegrees. */
    public IntStream reaches(boolean ofRows) {
        return IntStream.range(0, ofRows ? rows : columns)
                .mapToObj(ofRows ? this::row : this::column)
                .flatMapToInt(line -> {
                    int before = Math.floorMod(2L * line.centre() - line.lowerEdge(), 2 * Microdegrees.FULL_TURN);
                    return IntStream.of(before, line.upperEdge() - line.lowerEdge() - before);
                });
    }

    RegridMethod.Target row(int row) {
        int inGrid = firstRow + row;
        return new RegridMethod.Target(grid.latitude(inGrid), extents.southEdge(inGrid), extents.northEdge(inGrid));
    }

    RegridMethod.Target column(int column) {
        int inGrid = gridColumn(column);
        return new RegridMethod.Target(grid.longitude(inGrid), extents.westEdge(inGrid), extents.eastEdge(inGrid));
    }

    @Override
    public int rows() {
        return rows;
    }

    @Override
    public int columns() {
        return columns;
    }

    @Override
    public int rowOf(int latitude) {
        int row = extents.rowOf(latitude) - firstRow;
        return row >= 0 && row < rows ? row : -1;
    }

    @Override
    public int columnOf(int longitude) {
        int inGrid = extents.columnOf(longitude);
        int column = inGrid - firstColumn + (inGrid < firstColumn ? grid.columns() : 0);
        return inGrid >= 0 && column < columns ? column : -1;
    }

    @Override
    public Box bound(int fromRow, int endRow, int fromColumn, int endColumn) {
        int first = gridColumn(fromColumn);
        int last = gridColumn(endColumn - 1);
        Box southWest = extents.extent(firstRow + fromRow, first);
        Box northEast = extents.extent(firstRow + endRow - 1, last);
        long width = (long) Microdegrees.eastward(southWest.west(), grid.longitude(first))
                + Microdegrees.eastward(grid.longitude(first), grid.longitude(last))
                + Microdegrees.eastward(grid.longitude(last), northEast.east());
        return Box.eastwardFrom(southWest.south(), northEast.north(), southWest.west(), width);
    }

    @Override
    public long bytesHeld() {
        return BYTES_PER_LINE * (grid.rows() + grid.columns());
    }

    @Override
    public List<ResultAxis> axes() {
        double[] latitudes = new double[rows];
        double[] longitudes = new double[columns];
        Arrays.setAll(latitudes, row -> Microdegrees.toDegrees(grid.latitude(firstRow + row)));
        Arrays.setAll(longitudes, column -> Microdegrees.toDegrees(west + fromWest(gridColumn(column))));
        boolean needsBounds = grid.hasBounds() || extents.hasGapsBetweenRows() || extents.hasGapsBetweenColumns();
        return named(List.of(
                new ResultAxis.Latitude(
                        latitudes, 0, needsBounds ? reaches(/* ofRows= */ true).toArray() : new int[0]),
                new ResultAxis.Longitude(
                        longitudes,
                        0,
                        needsBounds ? reaches(/* ofRows= */ false).toArray() : new int[0])));
    }
}
