package org.trixel.compute.match.search;

import org.trixel.mesh.Distance;
import org.trixel.mesh.Microdegrees;
import org.trixel.mesh.Vector3;

/**
 * The points of a spatial index: the unit vectors and times of a {@link CellGroup}'s cells, in the order that the index
 * needs. With vectors, neither the antimeridian nor a pole is a special case.
 *
 * @param order the number in the group of the cell at each <i>place</i>
 * @param vectors three coordinates for each place
 */
record IndexedPoints(CellGroup cells, int[] order, double[] vectors, long[] times) {
    static final int BYTES_EACH = 36;

    /**
     * Chords that differ by more than this belong to different whole millimetres, since arcs differ by at least as
     * much. The hundredth to spare is some 300 times the error of a chord between two {@link Vector3#near} vectors.
     */
    static final double CHORD_DOUBT = 1.01 / Distance.EARTH_RADIUS_MILLIMETRES;

    static IndexedPoints of(CellGroup cells) {
        double[] vectors = new double[3 * cells.size()];
        long[] times = new long[cells.size()];
        cells.forEach((number, latitude, longitude, time) -> {
            putVector(latitude, longitude, vectors, number);
            times[number] = time;
        });
        return new IndexedPoints(cells, IndexSorting.identity(cells.size()), vectors, times);
    }

    /** A pole is one vector, whatever its longitude. */
    static void putVector(int latitude, int longitude, double[] vectors, int index) {
        Vector3 vector = Vector3.near(latitude, Math.abs(latitude) == Microdegrees.QUARTER_TURN ? 0 : longitude);
        vectors[3 * index] = vector.x();
        vectors[3 * index + 1] = vector.y();
        vectors[3 * index + 2] = vector.z();
    }

    /** @param places for each new place, the present one */
    IndexedPoints arranged(int[] places) {
        IndexedPoints arranged = new IndexedPoints(cells, new int[size()], new double[3 * size()], new long[size()]);
        for (int to = 0; to < places.length; to++) {
            int from = places[to];
            arranged.order[to] = order[from];
            arranged.vectors[3 * to] = vectors[3 * from];
            arranged.vectors[3 * to + 1] = vectors[3 * from + 1];
            arranged.vectors[3 * to + 2] = vectors[3 * from + 2];
            arranged.times[to] = times[from];
        }
        return arranged;
    }

    int size() {
        return order.length;
    }

    double coordinate(int place, int axis) {
        return vectors[3 * place + axis];
    }

    long time(int place) {
        return times[place];
    }

    double chordSquared(int place, double x, double y, double z) {
        double dx = vectors[3 * place] - x;
        double dy = vectors[3 * place + 1] - y;
        double dz = vectors[3 * place + 2] - z;
        return dx * dx + dy * dy + dz * dz;
    }

    NearestCandidate candidate(int place) {
        return cells.candidate(order[place]);
    }
}
