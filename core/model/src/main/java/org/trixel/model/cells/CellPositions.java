package org.trixel.model.cells;

/**
 * The coordinates of a run of cells of a swath or a curvilinear grid, as parallel arrays. Positions are in
 * microdegrees, with longitudes wrapped into [-180, 180) degrees.
 *
 * @param latitudes {@link #DROPPED} for a cell that has no usable position or time
 * @param times each cell's time for a swath; empty for a grid
 */
public record CellPositions(int[] latitudes, int[] longitudes, long[] times) {
    public static final int DROPPED = Integer.MIN_VALUE;
}
