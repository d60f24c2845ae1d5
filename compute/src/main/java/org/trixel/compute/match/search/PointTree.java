package org.trixel.compute.match.search;

import org.trixel.mesh.Distance;
import org.trixel.mesh.Microdegrees;
import org.trixel.mesh.Vector;

/**
 * A binary tree of boxes over the unit vectors and times of some cells. Vectors know no seam and no pole. Every node is
 * a run of the tree's order, and its first child is the next node.
 *
 * <p>A leaf has a few cells, or else it is a <i>pile</i>: any number of cells at one place, such as a row on a pole or
 * a moored buoy, in the order of {@link Candidate}.
 */
public final class PointTree {
    static final int LEAF_SIZE = 16;

    /**
     * Chords that differ by more than this belong to different whole millimetres, since arcs differ by at least as
     * much. The hundredth to spare is some 300 times the error of a chord between two {@link Vector#near} vectors.
     */
    static final double CHORD_DOUBT = 1.01 / Distance.EARTH_RADIUS_MILLIMETRES;

    static final int ROOT = 0;

    private final CellGroup cells;
    private final int[] order;
    private final double[] vectors;
    private final long[] times;

    /** For each node: its first place, its end, and its second child or 0. */
    private final int[] nodes;

    /** For each node: the centre of its box, and the half of each side. */
    private final double[] boxes;

    /** For each node: its earliest and its latest time. */
    private final long[] spans;

    PointTree(CellGroup cells, int[] order, double[] vectors, long[] times, int[] nodes) {
        this.cells = cells;
        this.order = order;
        this.vectors = vectors;
        this.times = times;
        this.nodes = nodes;
        int count = nodes.length / 3;
        boxes = new double[6 * count];
        spans = new long[2 * count];
        for (int node = count - 1; node >= 0; node--) {
            if (isLeaf(node)) {
                boundLeaf(node);
            } else {
                boundChildren(node);
            }
        }
    }

    /** @param windowMillis how long a period the searches will ask for; it affects only their speed */
    public static PointTree of(CellGroup cells, long windowMillis) {
        return new PointTreeBuilder(cells, windowMillis).build();
    }

    /** A pole is one vector, whatever its longitude. */
    static void putVector(int latitude, int longitude, double[] vectors, int index) {
        Vector vector = Vector.near(latitude, Math.abs(latitude) == Microdegrees.QUARTER_TURN ? 0 : longitude);
        vectors[3 * index] = vector.x();
        vectors[3 * index + 1] = vector.y();
        vectors[3 * index + 2] = vector.z();
    }

    /** The number of the cell at each place. */
    public int[] order() {
        return order;
    }

    public long bytes() {
        return 36L * order.length + 38L * spans.length;
    }

    CellGroup cells() {
        return cells;
    }

    int from(int node) {
        return nodes[3 * node];
    }

    int to(int node) {
        return nodes[3 * node + 1];
    }

    int secondChild(int node) {
        return nodes[3 * node + 2];
    }

    boolean isLeaf(int node) {
        return secondChild(node) == 0;
    }

    boolean isPile(int leaf) {
        return to(leaf) - from(leaf) > LEAF_SIZE;
    }

    long time(int place) {
        return times[place];
    }

    int firstNotBefore(int pile, long time) {
        return Orders.firstAtLeast(times, from(pile), to(pile), time);
    }

    long earliest(int node) {
        return spans[2 * node];
    }

    long latest(int node) {
        return spans[2 * node + 1];
    }

    double chordSquared(int place, double x, double y, double z) {
        return lengthSquared(vectors[3 * place] - x, vectors[3 * place + 1] - y, vectors[3 * place + 2] - z);
    }

    double leastChordSquared(int node, double x, double y, double z) {
        int at = 6 * node;
        double dx = Math.abs(boxes[at] - x) - boxes[at + 3];
        double dy = Math.abs(boxes[at + 1] - y) - boxes[at + 4];
        double dz = Math.abs(boxes[at + 2] - z) - boxes[at + 5];
        // d + |d| is twice max(d, 0), without a branch.
        return lengthSquared(dx + Math.abs(dx), dy + Math.abs(dy), dz + Math.abs(dz)) / 4;
    }

    double greatestChordSquared(int node, double x, double y, double z) {
        int at = 6 * node;
        return lengthSquared(
                Math.abs(boxes[at] - x) + boxes[at + 3],
                Math.abs(boxes[at + 1] - y) + boxes[at + 4],
                Math.abs(boxes[at + 2] - z) + boxes[at + 5]);
    }

    private static double lengthSquared(double x, double y, double z) {
        return x * x + y * y + z * z;
    }

    private void boundLeaf(int node) {
        for (int axis = 0; axis < 3; axis++) {
            double low = Double.POSITIVE_INFINITY;
            double high = Double.NEGATIVE_INFINITY;
            for (int place = from(node); place < to(node); place++) {
                low = Math.min(low, vectors[3 * place + axis]);
                high = Math.max(high, vectors[3 * place + axis]);
            }
            setSide(node, axis, low, high);
        }
        long earliest = Long.MAX_VALUE;
        long latest = Long.MIN_VALUE;
        for (int place = from(node); place < to(node); place++) {
            earliest = Math.min(earliest, times[place]);
            latest = Math.max(latest, times[place]);
        }
        spans[2 * node] = earliest;
        spans[2 * node + 1] = latest;
    }

    private void boundChildren(int node) {
        int second = secondChild(node);
        for (int axis = 0; axis < 3; axis++) {
            int a = 6 * (node + 1) + axis;
            int b = 6 * second + axis;
            setSide(
                    node,
                    axis,
                    Math.min(boxes[a] - boxes[a + 3], boxes[b] - boxes[b + 3]),
                    Math.max(boxes[a] + boxes[a + 3], boxes[b] + boxes[b + 3]));
        }
        spans[2 * node] = Math.min(earliest(node + 1), earliest(second));
        spans[2 * node + 1] = Math.max(latest(node + 1), latest(second));
    }

    private void setSide(int node, int axis, double low, double high) {
        boxes[6 * node + axis] = (low + high) / 2;
        boxes[6 * node + axis + 3] = (high - low) / 2;
    }
}
