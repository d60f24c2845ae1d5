package org.trixel.model.dataset;

import static org.trixel.mesh.Microdegrees.FULL_TURN;
import static org.trixel.mesh.Microdegrees.HALF_TURN;
import static org.trixel.mesh.Microdegrees.QUARTER_TURN;

import java.util.Optional;
import java.util.stream.IntStream;
import org.trixel.mesh.Box;
import org.trixel.mesh.Distance;
import org.trixel.mesh.Microdegrees;

/**
 * The area that each cell of a rectilinear grid covers, its <i>extent</i>. The {@code cell} match uses it to find the
 * row and column that hold a position, and halos use it to know how far a cell reaches. Immutable.
 *
 * <p>Extents end midway between centres and half a step beyond the outer ones; south and west edges are included. An
 * outer edge less than half its step from a pole reaches and includes the pole. If the seam (the widest gap between
 * columns) is at most 1.5 times the larger end step, the grid closes round the globe, midway across it.
 *
 * <p>But an axis that has {@link AxisBounds} takes its extents from those, and a gap between them belongs to no cell.
 */
public final class GridExtents {
    private final int[] latitudes;

    /** Rising from the first column's, and so past 180 degrees if need be. */
    private final int[] longitudes;

    private final AxisEdges rowEdges;
    private final AxisEdges columnEdges;
    private final int westEdge;
    private final IntervalLookup rowIntervals;
    private final IntervalLookup columnIntervals;
    private final boolean wraps;
    private final long maxRadiusMillimetres;

    GridExtents(RectilinearGrid grid, AxisEdges rows, AxisEdges columns) {
        latitudes = latitudesOf(grid);
        longitudes = risingLongitudesOf(grid);
        int[] northEdges = rows.ends().clone();
        if (northEdges[latitudes.length - 1] == HALF_TURN) {
            // A northern edge is excluded, but the pole is not.
            northEdges[latitudes.length - 1]++;
        }
        rowEdges = new AxisEdges(rows.starts(), northEdges);
        columnEdges = columns;
        westEdge = columns.start(0);
        wraps = columns.end(longitudes.length - 1) - westEdge == 2 * FULL_TURN;
        rowIntervals = new IntervalLookup(rowEdges);
        columnIntervals = new IntervalLookup(columnEdges);
        maxRadiusMillimetres = findMaxRadius();
    }

    /** The extents that follow from a grid's bounds, or else from its centres. */
    static GridExtents around(RectilinearGrid grid) {
        return new GridExtents(grid, rowsAround(grid, grid.rowBounds()), columnsBy(grid, grid.columnBounds()));
    }

    private static AxisEdges rowsAround(RectilinearGrid grid, AxisBounds bounds) {
        int[] latitudes = latitudesOf(grid);
        int[] rowEdges = edges(latitudes);
        if (rowEdges[0] + HALF_TURN < firstStep(latitudes)) {
            rowEdges[0] = -HALF_TURN;
        }
        if (HALF_TURN - rowEdges[latitudes.length] < lastStep(latitudes)) {
            rowEdges[latitudes.length] = HALF_TURN;
        }
        return bounds.ofRows(latitudes, AxisEdges.touching(rowEdges));
    }

    /** As {@link #rowsBy}, for its columns. */
    public static AxisEdges columnsBy(RectilinearGrid grid, AxisBounds bounds) {
        int[] longitudes = risingLongitudesOf(grid);
        int[] columnEdges = edges(longitudes);
        int seam = longitudes[0] + FULL_TURN - longitudes[longitudes.length - 1];
        if (2L * seam <= 3L * Math.max(firstStep(longitudes), lastStep(longitudes))) {
            columnEdges[0] = 2 * longitudes[0] - seam;
            columnEdges[longitudes.length] = columnEdges[0] + 2 * FULL_TURN;
        }
        return bounds.ofColumns(longitudes, AxisEdges.touching(columnEdges));
    }

    /** The edges that bounds give the rows of a grid of at least 2 x 2, cut at the poles. */
    public static AxisEdges rowsBy(RectilinearGrid grid, AxisBounds bounds) {
        return rowsAround(grid, bounds).within(HALF_TURN);
    }

    private static int[] latitudesOf(RectilinearGrid grid) {
        return IntStream.range(0, grid.rows()).map(grid::latitude).toArray();
    }

    private static int[] risingLongitudesOf(RectilinearGrid grid) {
        int first = grid.longitude(0);
        return IntStream.range(0, grid.columns())
                .map(column -> first + Microdegrees.eastward(first, grid.longitude(column)))
                .toArray();
    }

    /** Computed once for each grid object. */
    public static GridExtents of(RectilinearGrid grid) {
        return grid.extents();
    }

    /** The row whose extent holds a latitude, or -1. */
    public int rowOf(int latitude) {
        return rowIntervals.holding(2 * latitude);
    }

    /** The column whose extent holds a longitude, or -1. */
    public int columnOf(int longitude) {
        return columnIntervals.holding(westEdge + Math.floorMod(2 * longitude - westEdge, 2 * FULL_TURN));
    }

    /** As {@link #rowOf} for each. */
    public int[] rowsOf(int[] latitudes) {
        int[] rows = new int[latitudes.length];
        for (int i = 0; i < rows.length; i++) {
            rows[i] = 2 * latitudes[i];
        }
        rowIntervals.replace(rows);
        return rows;
    }

    /** As {@link #columnOf} for each. They must be wrapped into [-180, 180) degrees. */
    public int[] columnsOf(int[] longitudes) {
        int edge = westEdge;
        int wrappedEdge = Math.floorMod(edge + FULL_TURN, 2 * FULL_TURN) - FULL_TURN;
        int[] columns = new int[longitudes.length];
        for (int i = 0; i < columns.length; i++) {
            int east = 2 * longitudes[i] - wrappedEdge;
            columns[i] = edge + east + (east >> 31 & 2 * FULL_TURN);
        }
        columnIntervals.replace(columns);
        return columns;
    }

    /** Numbers the rows from a box's south to its north, both included; empty unless they are evenly spaced. */
    public Optional<EvenIntervals> rowsUnder(Box box) {
        return rowIntervals.evenIntervalsOver(2 * box.south(), 2 * box.north());
    }

    /** Likewise for the columns. The box must not cross the antimeridian. */
    public Optional<EvenIntervals> columnsUnder(Box box) {
        int west = westEdge + Math.floorMod(2 * box.west() - westEdge, 2 * FULL_TURN);
        return columnIntervals
                .evenIntervalsOver(west, west + 2 * (box.width() - 1))
                .map(evenIntervals -> new EvenIntervals(
                        evenIntervals.origin() - west / 2 + box.west(), evenIntervals.size(), evenIntervals.first()));
    }

    /** In half microdegrees, and cut at the poles. */
    public int southEdge(int row) {
        return Math.clamp(rowEdges.start(row), -HALF_TURN, HALF_TURN);
    }

    public int northEdge(int row) {
        return Math.clamp(rowEdges.end(row), -HALF_TURN, HALF_TURN);
    }

    /** In half microdegrees, rising from the first column's. */
    public int westEdge(int column) {
        return columnEdges.start(column);
    }

    public int eastEdge(int column) {
        return columnEdges.end(column);
    }

    /** Cut at the poles. */
    public AxisEdges rows() {
        return rowEdges.within(HALF_TURN);
    }

    /** The caller must not change them. */
    public AxisEdges columns() {
        return columnEdges;
    }

    /** Whether the two differ by no more than a file's bounds may be rounded. */
    public boolean isAbout(GridExtents other) {
        return rows().isAbout(other.rows()) && columnEdges.isAbout(other.columnEdges);
    }

    public boolean hasGapsBetweenRows() {
        return rowIntervals.hasGaps();
    }

    /** The seam of a grid that does not close is not counted. */
    public boolean hasGapsBetweenColumns() {
        return columnIntervals.hasGaps();
    }

    /** Whether the grid closes round the globe, so that its first column is east of its last. */
    public boolean wraps() {
        return wraps;
    }

    /** Rounded outward to whole microdegrees. */
    public Box extent(int row, int column) {
        return extent(row, row + 1, column, column + 1);
    }

    /** Of a rectangle of cells, ends excluded; rounded outward to whole microdegrees. */
    public Box extent(int firstRow, int endRow, int firstColumn, int endColumn) {
        int west = Math.floorDiv(columnEdges.start(firstColumn), 2);
        return Box.eastwardFrom(
                Math.floorDiv(rowEdges.start(firstRow), 2),
                Math.min(Math.ceilDiv(rowEdges.end(endRow - 1), 2), QUARTER_TURN),
                west,
                Math.ceilDiv(columnEdges.end(endColumn - 1), 2) - west);
    }

    /** No point of a cell's extent is farther than this from its centre. */
    public long maxRadiusMillimetres() {
        return maxRadiusMillimetres;
    }

    /** The distance to the farthest partner of any cell, under a {@code window} of so many rows and columns. */
    public long windowReachMillimetres(int rows, int columns) {
        return new GridReach(latitudes, longitudes, wraps).ofWindow(rows, columns);
    }

    /** The distance to the farthest partner of any cell under an {@code offset}, or 0 if no cell has one. */
    public long offsetReachMillimetres(int rows, int columns) {
        return new GridReach(latitudes, longitudes, wraps).ofOffset(rows, columns);
    }

    private long findMaxRadius() {
        int halfWidth = 0;
        for (int column = 0; column < longitudes.length; column++) {
            int centre = 2 * longitudes[column];
            int wider = Math.max(centre - columnEdges.start(column), columnEdges.end(column) - centre);
            halfWidth = Math.max(halfWidth, Math.ceilDiv(wider, 2));
        }
        if (halfWidth > QUARTER_TURN) {
            // Only in so wide a cell need the farthest point not be a corner.
            return Distance.MAX_MILLIMETRES;
        }
        long largest = 0;
        for (int row = 0; row < latitudes.length; row++) {
            Box extent = extent(row, 0);
            largest = Math.max(largest, Distance.millimetres(latitudes[row], 0, extent.south(), halfWidth));
            largest = Math.max(largest, Distance.millimetres(latitudes[row], 0, extent.north(), halfWidth));
        }
        return largest + 1;
    }

    private static int[] edges(int[] centres) {
        int count = centres.length;
        int[] edges = new int[count + 1];
        edges[0] = 2 * centres[0] - firstStep(centres);
        for (int index = 1; index < count; index++) {
            edges[index] = centres[index - 1] + centres[index];
        }
        edges[count] = 2 * centres[count - 1] + lastStep(centres);
        return edges;
    }

    private static int firstStep(int[] centres) {
        return centres[1] - centres[0];
    }

    private static int lastStep(int[] centres) {
        return centres[centres.length - 1] - centres[centres.length - 2];
    }
}
