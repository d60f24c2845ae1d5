package org.trixel.job.group;

import java.util.List;
import org.trixel.mesh.Box;

/**
 * Groups in space that form rows and columns: a position's row depends on its latitude alone, and its column on its
 * longitude. Rows run northward and columns eastward, and a group's number is {@code row * columns() + column}.
 */
public sealed interface GroupLattice extends SpaceGroups permits SpaceGroups.Degrees, GridCells, MergedLattice {
    int rows();

    int columns();

    /** -1 if no driving cell at this latitude is the job's. */
    int rowOf(int latitude);

    /** Likewise. */
    int columnOf(int longitude);

    /** Holds the driving cells of a rectangle of groups, ends excluded, and perhaps others. */
    Box bound(int firstRow, int endRow, int firstColumn, int endColumn);

    /** -1 if no driving cell here is the job's. */
    default long groupOf(int latitude, int longitude) {
        int row = rowOf(latitude);
        int column = columnOf(longitude);
        return row < 0 || column < 0 ? -1 : (long) row * columns() + column;
    }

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
}
