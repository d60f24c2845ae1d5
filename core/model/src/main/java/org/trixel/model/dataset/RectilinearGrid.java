package org.trixel.model.dataset;

import static org.trixel.mesh.Microdegrees.FULL_TURN;
import static org.trixel.mesh.Microdegrees.QUARTER_TURN;

import com.google.common.base.Suppliers;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.trixel.mesh.Microdegrees;

/**
 * A grid given by a latitude axis and a longitude axis, in microdegrees. The order is canonical, whatever the file's:
 * rows run northward, and columns eastward from the seam, which is the widest gap between them. Longitudes are wrapped
 * into [-180, 180) degrees, so they may fall once along a row. Immutable.
 */
public final class RectilinearGrid implements Geometry {
    private final int[] latitudes;
    private final int[] longitudes;
    private final Supplier<GridExtents> extents;

    /** The axes must already be in this class's order. */
    public RectilinearGrid(int[] latitudes, int[] longitudes) {
        this.latitudes = latitudes.clone();
        this.longitudes = longitudes.clone();
        extents = Suppliers.memoize(() -> GridExtents.around(this));
    }

    /**
     * A grid whose extents are given, as a stage's are. It may have a single row or column, and its seam is before its
     * first column. It is never stored.
     *
     * @param southEdges as {@link GridExtents#southEdge} gives them, and likewise the west edges
     */
    public RectilinearGrid(int[] latitudes, int[] longitudes, int[] southEdges, int[] westEdges) {
        this.latitudes = latitudes.clone();
        this.longitudes = longitudes.clone();
        extents = Suppliers.memoize(() -> new GridExtents(this, southEdges, westEdges));
    }

    public int rows() {
        return latitudes.length;
    }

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
