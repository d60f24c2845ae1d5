package org.trixel.job.group;

/**
 * A map in which each driving cell lies in one group, whose row depends on its latitude alone, and whose column on its
 * longitude.
 */
public sealed interface GroupLattice extends RowsAndColumns permits SpaceGroups.Degrees, GridCells, MergedLattice {
    /** -1 if no driving cell at this latitude is the job's. */
    int rowOf(int latitude);

    /** Likewise. */
    int columnOf(int longitude);

    /** -1 if no driving cell here is the job's. */
    default long groupOf(int latitude, int longitude) {
        int row = rowOf(latitude);
        int column = columnOf(longitude);
        return row < 0 || column < 0 ? -1 : (long) row * columns() + column;
    }
}
