package org.trixel.compute.match.search;

import java.util.Arrays;
import java.util.Map;

/**
 * Builds a {@link PointTree} by sorting on Morton codes, which is quicker than partitioning level by level. Cells get a
 * key, and a node is split at the highest bit in which its keys differ. Cells whose keys are all equal get finer ones.
 *
 * <p>Time comes before position, in slabs as long as the searches' time window. A search then meets at most two slabs,
 * and in each the ineligible cells are all too early or all too late, so a node's span of time says whether it has an
 * eligible cell.
 */
final class PointTreeBuilder {
    private static final int AXIS_BITS = 10;

    private final IndexedPoints points;
    private final long windowMillis;
    private final double[] vectors;
    private final long[] times;
    private final long[] keys;
    private final int[] order;
    private int[] nodes = new int[96];
    private int length;

    PointTreeBuilder(IndexedPoints points, long windowMillis) {
        this.points = points;
        this.windowMillis = windowMillis;
        vectors = points.vectors();
        times = points.times();
        keys = new long[points.size()];
        order = IndexSorting.identity(points.size());
    }

    PointTree build() {
        addNode(0, order.length);
        return new PointTree(points.arranged(order), Arrays.copyOf(nodes, length));
    }

    private void addNode(int from, int to) {
        if (length == nodes.length) {
            nodes = Arrays.copyOf(nodes, 2 * length);
        }
        int at = length;
        nodes[at] = from;
        nodes[at + 1] = to;
        length += 3;
        if (to - from <= PointTree.LEAF_SIZE) {
            return;
        }
        if (keys[order[from]] == keys[order[to - 1]]) {
            if (!keyByTime(from, to) && !keyByPlace(from, to)) {
                sortPile(from, to);
                return;
            }
            IndexSorting.sort(order, from, to, keys);
        }
        int middle = firstWithHighestBit(from, to);
        addNode(from, middle);
        nodes[at + 2] = length / 3;
        addNode(middle, to);
    }

    private int firstWithHighestBit(int from, int to) {
        long bit = Long.highestOneBit(keys[order[from]] ^ keys[order[to - 1]]);
        int without = from;
        int with = to - 1;
        while (with - without > 1) {
            int middle = without + with >>> 1;
            if ((keys[order[middle]] & bit) == 0) {
                without = middle;
            } else {
                with = middle;
            }
        }
        return with;
    }

    /** Returns false if the cells fit in one slab. */
    private boolean keyByTime(int from, int to) {
        long earliest = Long.MAX_VALUE;
        long latest = Long.MIN_VALUE;
        for (int place = from; place < to; place++) {
            earliest = Math.min(earliest, times[order[place]]);
            latest = Math.max(latest, times[order[place]]);
        }
        if (latest - earliest <= windowMillis) {
            return false;
        }
        for (int place = from; place < to; place++) {
            keys[order[place]] = (times[order[place]] - earliest) / (windowMillis + 1);
        }
        return true;
    }

    /** Morton codes within the cells' bounding cube. Returns false if they are all at one place. */
    private boolean keyByPlace(int from, int to) {
        double[] low = new double[3];
        double side = 0;
        for (int axis = 0; axis < 3; axis++) {
            double least = Double.POSITIVE_INFINITY;
            double greatest = Double.NEGATIVE_INFINITY;
            for (int place = from; place < to; place++) {
                double coordinate = vectors[3 * order[place] + axis];
                least = coordinate < least ? coordinate : least;
                greatest = coordinate > greatest ? coordinate : greatest;
            }
            low[axis] = least;
            side = Math.max(side, greatest - least);
        }
        if (side == 0) {
            return false;
        }
        double scale = ((1 << AXIS_BITS) - 0.5) / side;
        for (int place = from; place < to; place++) {
            int cell = order[place];
            keys[cell] = spread((vectors[3 * cell] - low[0]) * scale)
                    | spread((vectors[3 * cell + 1] - low[1]) * scale) << 1
                    | spread((vectors[3 * cell + 2] - low[2]) * scale) << 2;
        }
        return true;
    }

    /** Moves each bit of the whole part to three times its place. */
    private static int spread(double coordinate) {
        int bits = (int) coordinate;
        bits = (bits | bits << 16) & 0x030000FF;
        bits = (bits | bits << 8) & 0x0300F00F;
        bits = (bits | bits << 4) & 0x030C30C3;
        return (bits | bits << 2) & 0x09249249;
    }

    private void sortPile(int from, int to) {
        int[] sorted = Arrays.stream(order, from, to)
                .mapToObj(cell -> Map.entry(points.candidate(cell), cell))
                .sorted(Map.Entry.comparingByKey())
                .mapToInt(Map.Entry::getValue)
                .toArray();
        System.arraycopy(sorted, 0, order, from, sorted.length);
    }
}
