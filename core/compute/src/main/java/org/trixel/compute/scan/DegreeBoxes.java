package org.trixel.compute.scan;

import org.trixel.mesh.Box;
import org.trixel.mesh.Microdegrees;

/**
 * Numbers the latitude-longitude boxes of a grouping by degrees that lie under a patch's extent, so that
 * {@link PatchGrouping} looks each group up only once. It finds a position's box by a reciprocal multiplication,
 * without dividing.
 */
final class DegreeBoxes {
    /** With so long a fraction, multiplying divides exactly all that is under a turn, which is under 2^29. */
    private final int shift;

    private final long reciprocal;
    private final int firstRow;
    private final int firstColumn;
    private final int rows;
    private final int columns;

    /** The extent must not cross the antimeridian. */
    DegreeBoxes(int size, Box extent) {
        shift = 29 + Integer.SIZE - Integer.numberOfLeadingZeros(size);
        reciprocal = Math.ceilDiv(1L << shift, size);
        firstRow = rowOf(extent.south());
        firstColumn = columnOf(extent.west());
        rows = rowOf(extent.north()) - firstRow + 1;
        columns = columnOf(extent.east()) - firstColumn + 1;
    }

    long count() {
        return (long) rows * columns;
    }

    int[] boxesOf(CellCentres centres) {
        int[] latitudes = centres.latitudes();
        int[] longitudes = centres.longitudes();
        int[] boxes = new int[latitudes.length];
        int first = firstRow * columns + firstColumn;
        for (int cell = 0; cell < boxes.length; cell++) {
            boxes[cell] = rowOf(latitudes[cell]) * columns + columnOf(longitudes[cell]) - first;
        }
        return boxes;
    }

    private int rowOf(int latitude) {
        return (int) ((latitude + Microdegrees.QUARTER_TURN) * reciprocal >>> shift);
    }

    private int columnOf(int longitude) {
        return (int) ((longitude + Microdegrees.HALF_TURN) * reciprocal >>> shift);
    }
}
