package org.trixel.job.group;

import java.util.List;
import org.trixel.mesh.Box;
import org.trixel.model.result.ResultAxis;

/**
 * Groups in space that form a map. Its rows run northward and its columns eastward, and a group's number is
 * {@code row * columns() + column}.
 */
public sealed interface RowsAndColumns extends SpaceGroups permits GroupLattice, RegriddedCells {
    int rows();

    int columns();

    /** Holds the driving cells of a rectangle of groups, ends excluded, and perhaps others. */
    Box bound(int firstRow, int endRow, int firstColumn, int endColumn);

    @Override
    default long end() {
        return (long) rows() * columns();
    }

    @Override
    default long axisValues() {
        return (long) rows() + columns();
    }

    @Override
    default List<String> coordinates() {
        return List.of("lat", "lon");
    }

    /** Those of some axes of latitude and longitude that are among its {@link #coordinates}. */
    default List<ResultAxis> named(List<ResultAxis> axes) {
        return axes.stream()
                .filter(axis -> coordinates().contains(axis instanceof ResultAxis.Latitude ? "lat" : "lon"))
                .toList();
    }
}
