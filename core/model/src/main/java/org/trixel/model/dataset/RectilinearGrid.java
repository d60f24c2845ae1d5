package org.trixel.model.dataset;

import static com.google.common.base.Preconditions.checkArgument;
import static org.trixel.mesh.Microdegrees.FULL_TURN;
import static org.trixel.mesh.Microdegrees.QUARTER_TURN;

import com.google.common.base.Suppliers;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.trixel.mesh.Microdegrees;

/**
 * A grid given by a latitude axis and a longitude axis, in microdegrees. The order is canonical, whatever the file's:
 * rows run northward, and columns eastward from the seam, which is the widest gap between them. Longitudes are wrapped
 * into [-180, 180) degrees, so they may fall once along a row. Grids with the same centres are equal, whatever their
 * extents. Immutable.
 */
public final class RectilinearGrid implements Geometry.Grid {
    public static final List<String> AXES = List.of("lat", "lon");

    private final int[] latitudes;
    private final int[] longitudes;
    private final Supplier<GridExtents> extents;
    private final boolean hasGivenExtents;
    private final List<String> axes;
    private final AxisBounds rowBounds;
    private final AxisBounds columnBounds;

    /** The axes must already be in this class's order. */
    public RectilinearGrid(int[] latitudes, int[] longitudes) {
        this(latitudes, longitudes, AxisBounds.NONE, AxisBounds.NONE);
    }

    /** With the bounds that a file gives, in the same order. */
    public RectilinearGrid(int[] latitudes, int[] longitudes, AxisBounds rowBounds, AxisBounds columnBounds) {
        this.latitudes = latitudes.clone();
        this.longitudes = longitudes.clone();
        this.rowBounds = rowBounds;
        this.columnBounds = columnBounds;
        extents = Suppliers.memoize(() -> GridExtents.around(this));
        hasGivenExtents = false;
        axes = AXES;
        checkArgument(
                (!rowBounds.isGiven() || rowBounds.offsets().length == 2 * rows())
                        && (!columnBounds.isGiven() || columnBounds.offsets().length == 2 * columns()),
                "An axis needs two bounds for each centre");
    }

    /**
     * A grid whose extents are given, as a stage's or a saved result's are. It may have a single row or column, and its seam is before its
     * first column.
     */
    public RectilinearGrid(
            int[] latitudes, int[] longitudes, AxisEdges rowEdges, AxisEdges columnEdges, List<String> axes) {
        this.latitudes = latitudes.clone();
        this.longitudes = longitudes.clone();
        rowBounds = AxisBounds.NONE;
        columnBounds = AxisBounds.NONE;
        extents = Suppliers.memoize(() -> new GridExtents(this, rowEdges, columnEdges));
        hasGivenExtents = true;
        this.axes = AXES.stream().filter(axes::contains).toList();
        checkArgument(
                rowEdges.count() == rows() && columnEdges.count() == columns(),
                "An axis needs one edge more than it has centres");
    }

    public RectilinearGrid with(AxisBounds ofRows, AxisBounds ofColumns) {
        return new RectilinearGrid(latitudes, longitudes, ofRows, ofColumns);
    }

    public boolean hasBounds() {
        return rowBounds.isGiven() || columnBounds.isGiven();
    }

    public AxisBounds rowBounds() {
        return rowBounds;
    }

    public AxisBounds columnBounds() {
        return columnBounds;
    }

    /** As a dataset keeps it: without the bounds of an axis whose centres give the same extents. */
    public RectilinearGrid withoutUsualBounds() {
        if (!hasBounds()) {
            return this;
        }
        return with(hasUsualRows() ? AxisBounds.NONE : rowBounds, hasUsualColumns() ? AxisBounds.NONE : columnBounds);
    }

    /** Whether its rows have the extents that their centres alone would give. */
    public boolean hasUsualRows() {
        return rows() > 1 && extents().rows().isAbout(GridExtents.rowsBy(this, AxisBounds.NONE));
    }

    public boolean hasUsualColumns() {
        return columns() > 1 && extents().columns().isAbout(GridExtents.columnsBy(this, AxisBounds.NONE));
    }

    /** Whether a file's grid with the same centres has bounds that give other extents than this one has. */
    public boolean isContradictedBy(RectilinearGrid found) {
        return (found.rowBounds.isGiven()
                        && !GridExtents.rowsBy(this, found.rowBounds)
                                .isAbout(extents().rows()))
                || (found.columnBounds.isGiven()
                        && !GridExtents.columnsBy(this, found.columnBounds)
                                .isAbout(extents().columns()));
    }

    /** Those of {@link #AXES} that a result on this grid has. A zonal mean lacks one. */
    public List<String> axes() {
        return axes;
    }

    public boolean hasGivenExtents() {
        return hasGivenExtents;
    }

    /** Whether it has cells, and its extents rise, span at most the globe, and each hold their centre. */
    public boolean extentsHoldCentres() {
        if (!(axes.contains("lat") ? rows() > 0 : rows() == 1)
                || !(axes.contains("lon") ? columns() > 0 : columns() == 1)) {
            return false;
        }
        GridExtents own = extents();
        return (long) own.eastEdge(columns() - 1) - own.westEdge(0) <= 2L * FULL_TURN
                && IntStream.range(1, rows()).allMatch(row -> own.northEdge(row - 1) <= own.southEdge(row))
                && IntStream.range(1, columns()).allMatch(column -> own.eastEdge(column - 1) <= own.westEdge(column))
                && IntStream.range(0, rows()).allMatch(row -> own.rowOf(latitudes[row]) == row)
                && IntStream.range(0, columns()).allMatch(column -> own.columnOf(longitudes[column]) == column);
    }

    @Override
    public int rows() {
        return latitudes.length;
    }

    @Override
    public int columns() {
        return longitudes.length;
    }

    public int latitude(int row) {
        return latitudes[row];
    }

    public int longitude(int column) {
        return longitudes[column];
    }

    /** Whether the axes are what {@link GridAxes#order} makes of any: in range, distinct, and in this class's order. */
    public boolean isInOrder() {
        if (rows() < 2
                || columns() < 2
                || latitudes[0] < -QUARTER_TURN
                || latitudes[rows() - 1] > QUARTER_TURN
                || IntStream.range(1, rows()).anyMatch(row -> latitudes[row - 1] >= latitudes[row])
                || Arrays.stream(longitudes).anyMatch(longitude -> longitude != Microdegrees.wrap(longitude))) {
            return false;
        }
        int seam = Microdegrees.eastward(longitudes[columns() - 1], longitudes[0]);
        long around = seam;
        for (int column = 1; column < columns(); column++) {
            int gap = Microdegrees.eastward(longitudes[column - 1], longitudes[column]);
            if (gap == 0 || gap > seam || (gap == seam && longitudes[column] < longitudes[0])) {
                return false;
            }
            around += gap;
        }
        return around == FULL_TURN;
    }

    GridExtents extents() {
        return extents.get();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof RectilinearGrid grid
                && Arrays.equals(latitudes, grid.latitudes)
                && Arrays.equals(longitudes, grid.longitudes);
    }

    @Override
    public int hashCode() {
        return 31 * Arrays.hashCode(latitudes) + Arrays.hashCode(longitudes);
    }
}
