package org.trixel.piece.cut;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.trixel.mesh.Box;
import org.trixel.model.cells.CellPositions;
import org.trixel.piece.PatchExtents;

/**
 * Groups scattered positions into compact clusters that each fit in a patch. As in a k-d tree, it halves their bounding
 * box across its longer side until each part holds few enough.
 */
final class PointClusters {
    /** Indexes into the positions, ascending, and a box that holds them. */
    record Cluster(int[] cells, Box extent) {}

    private final CellPositions positions;
    private final int maxCells;
    private final int[] cells;
    private final int[] spare;
    private final List<Cluster> clusters = new ArrayList<>();

    private PointClusters(CellPositions positions, int maxCells) {
        int[] latitudes = positions.latitudes();
        this.positions = positions;
        this.maxCells = maxCells;
        this.cells = IntStream.range(0, latitudes.length)
                .filter(cell -> latitudes[cell] != CellPositions.DROPPED)
                .toArray();
        this.spare = new int[cells.length];
    }

    /** Leaves out the dropped positions. */
    static List<Cluster> of(CellPositions positions, int maxCells) {
        PointClusters all = new PointClusters(positions, maxCells);
        if (all.cells.length > 0) {
            all.divide(0, all.cells.length);
        }
        return all.clusters;
    }

    private void divide(int from, int to) {
        Box box = PatchExtents.around(positions, cells, from, to);
        if (to - from <= maxCells) {
            clusters.add(new Cluster(Arrays.copyOfRange(cells, from, to), box));
            return;
        }
        int height = box.north() - box.south();
        int width = box.east() - box.west();
        int middle = height > width
                ? partition(from, to, positions.latitudes(), box.south() + height / 2)
                : partition(from, to, positions.longitudes(), box.west() + width / 2);
        if (middle == from || middle == to) {
            // They all lie at one place, as a buoy's do.
            middle = (from + to) >>> 1;
        }
        divide(from, middle);
        divide(middle, to);
    }

    /** Keeps the order on each side, since the file's order is what makes positions cheap to store. */
    private int partition(int from, int to, int[] coordinates, int limit) {
        int below = from;
        int above = 0;
        for (int i = from; i < to; i++) {
            int cell = cells[i];
            if (coordinates[cell] < limit) {
                cells[below++] = cell;
            } else {
                spare[above++] = cell;
            }
        }
        System.arraycopy(spare, 0, cells, below, above);
        return below;
    }
}
