package org.trixel.node.query.coordinator;

import org.trixel.job.group.GridCells;
import org.trixel.job.group.RegriddedCells;
import org.trixel.job.group.SpaceGroups;
import org.trixel.protocol.v1.LayoutProto;

/** Adds the extents of a grid's cells to a result's layout, since its centres alone do not give them. */
final class CellReaches {
    private CellReaches() {}

    static LayoutProto addedTo(LayoutProto layout, SpaceGroups groups) {
        LayoutProto.Builder whole = layout.toBuilder();
        if ((groups instanceof RegriddedCells regridded ? regridded.target() : groups) instanceof GridCells cells) {
            for (LayoutProto.Axis.Builder axis : whole.getAxesBuilderList()) {
                if (axis.hasLatitude()) {
                    cells.reaches(/* ofRows= */ true)
                            .forEach(axis.getLatitudeBuilder().clearReaches()::addReaches);
                } else if (axis.hasLongitude()) {
                    cells.reaches(/* ofRows= */ false)
                            .forEach(axis.getLongitudeBuilder().clearReaches()::addReaches);
                }
            }
        }
        return whole.build();
    }
}
