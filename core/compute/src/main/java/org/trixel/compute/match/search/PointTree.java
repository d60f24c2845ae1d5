package org.trixel.compute.match.search;

/**
 * A bounding volume hierarchy in space and time, for {@link RadiusSearch} and {@link NearestSearch}: a binary tree of
 * boxes over {@link IndexedPoints}. The cells of every node are one run of the points, and a node's first child is the
 * next node.
 *
 * <p>A leaf has a few cells, or else it is a <i>pile</i>: any number of cells at one position, such as a row on a pole
 * or a moored buoy, in the order of {@link NearestCandidate}.
 */
public final class PointTree {
    static final int LEAF_SIZE = 16;

    static final int ROOT = 0;

    private final IndexedPoints points;

    /** For each node: its first place, its end, and its second child or 0. */
    private final int[] nodes;

    /** For each node: the centre of its box, and the half of each side. */
    private final double[] boxes;

    /** For each node: its earliest and its latest time. */
    private final long[] spans;

    PointTree(IndexedPoints points, int[] nodes) {
        this.points = points;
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
        return new PointTreeBuilder(IndexedPoints.of(cells), windowMillis).build();
    }

    /** The number of the cell at each place. */
    public int[] order() {
        return points.order();
    }

    public long bytes() {
        return (long) IndexedPoints.BYTES_EACH * points.size() + 38L * spans.length;
    }

    IndexedPoints points() {
        return points;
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

    int firstNotBefore(int pile, long time) {
        return IndexSorting.firstAtLeast(points.times(), from(pile), to(pile), time);
    }

    long earliest(int node) {
        return spans[2 * node];
    }

    long latest(int node) {
        return spans[2 * node + 1];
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
                low = Math.min(low, points.coordinate(place, axis));
                high = Math.max(high, points.coordinate(place, axis));
            }
            setSide(node, axis, low, high);
        }
        long earliest = Long.MAX_VALUE;
        long latest = Long.MIN_VALUE;
        for (int place = from(node); place < to(node); place++) {
            earliest = Math.min(earliest, points.time(place));
            latest = Math.max(latest, points.time(place));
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
