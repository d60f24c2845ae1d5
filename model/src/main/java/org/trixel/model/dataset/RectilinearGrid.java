package org.trixel.model.dataset;

import com.google.common.base.Suppliers;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * Latitudes by longitudes, in microdegrees, in one order whatever the file's: rows run northward, and columns
 * eastward from the seam. Longitudes are wrapped into [-180, 180) degrees, so they may fall once along a row.
 */
public final class RectilinearGrid implements Geometry {
    private final int[] latitudes;
    private final int[] longitudes;
    private final Supplier<GridExtents> extents = Suppliers.memoize(() -> new GridExtents(this));

    /** The axes must already be in this class's order. */
    public RectilinearGrid(int[] latitudes, int[] longitudes) {
        this.latitudes = latitudes.clone();
        this.longitudes = longitudes.clone();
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
