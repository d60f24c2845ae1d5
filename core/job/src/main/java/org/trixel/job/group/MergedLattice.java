package org.trixel.job.group;

import java.util.List;
import org.trixel.mesh.Box;
import org.trixel.model.result.ResultAxis;

/** Grouping with {@code keep}: each row of a lattice as one group, as for a zonal mean, or else each column. */
public record MergedLattice(GroupLattice whole, boolean keepsRows) implements GroupLattice {
    @Override
    public int rows() {
        return keepsRows ? whole.rows() : 1;
    }

    @Override
    public int columns() {
        return keepsRows ? 1 : whole.columns();
    }

    @Override
    public int rowOf(int latitude) {
        return Math.min(whole.rowOf(latitude), rows() - 1);
    }

    @Override
    public int columnOf(int longitude) {
        return Math.min(whole.columnOf(longitude), columns() - 1);
    }

    @Override
    public Box bound(int firstRow, int endRow, int firstColumn, int endColumn) {
        return keepsRows
                ? whole.bound(firstRow, endRow, 0, whole.columns())
                : whole.bound(0, whole.rows(), firstColumn, endColumn);
    }

    @Override
    public long bytesHeld() {
        return whole.bytesHeld();
    }

    @Override
    public long axisValues() {
        return whole.axisValues();
    }

    @Override
    public List<String> coordinates() {
        return whole.coordinates().stream()
                .filter((keepsRows ? "lat" : "lon")::equals)
                .toList();
    }

    @Override
    public List<ResultAxis> axes() {
        return named(whole.axes());
    }
}
