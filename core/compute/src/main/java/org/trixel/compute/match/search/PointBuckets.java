package org.trixel.compute.match.search;

import org.jspecify.annotations.Nullable;
import org.trixel.model.time.TimeRange;

/**
 * A uniform-grid spatial index for {@link NearestSearch}. Cells are sorted into square buckets of less than one cell
 * each, row by row, on the coordinate plane in which they spread most. Projecting never lengthens a chord, so all cells
 * within a chord of a point lie in the square of that half-side around it, which is one run of cells in each row.
 *
 * <p>That is several times quicker than a {@link PointTree} where cells are evenly spread and near, and far slower
 * where they are not. For those searches it also has a tree, built when first needed.
 */
public final class PointBuckets {
    private static final int BUCKETS_PER_CELL = 2;

    private final long windowMillis;
    private final double[] lows = new double[3];
    private final double[] highs = new double[3];
    private final int columnAxis;
    private final int rowAxis;
    private final double side;
    private final double perSide;
    private final int columns;
    private final int rows;
    private final int[] starts;
    private final IndexedPoints points;
    private final TimeRange times;
    private @Nullable PointTree tree;

    /** @param windowMillis how long a period the searches will ask for; it affects only their speed */
    public PointBuckets(CellGroup cells, long windowMillis) {
        this.windowMillis = windowMillis;
        IndexedPoints unsorted = IndexedPoints.of(cells);
        for (int axis = 0; axis < 3; axis++) {
            measure(unsorted, axis);
        }
        int flattest = spread(0) <= Math.min(spread(1), spread(2)) ? 0 : spread(1) <= spread(2) ? 1 : 2;
        columnAxis = (flattest + 1) % 3;
        rowAxis = (flattest + 2) % 3;
        double width = spread(columnAxis);
        double height = spread(rowAxis);
        // The second term bounds the number of buckets for cells on a line, and the third for cells at one place.
        side = Math.max(
                Math.sqrt(width * height / cells.size() / BUCKETS_PER_CELL),
                Math.max((width + height) / cells.size(), IndexedPoints.CHORD_DOUBT));
        perSide = 1 / side;
        columns = (int) (width * perSide) + 1;
        rows = (int) (height * perSide) + 1;
        starts = new int[columns * rows + 2];
        points = unsorted.arranged(sortIntoBuckets(unsorted));
        times = timesOf(points);
    }

    /** With room for the tree. */
    public long bytes() {
        return 3L * IndexedPoints.BYTES_EACH * points.size();
    }

    PointTree tree() {
        if (tree == null) {
            tree = new PointTreeBuilder(points, windowMillis).build();
        }
        return tree;
    }

    IndexedPoints points() {
        return points;
    }

    TimeRange times() {
        return times;
    }

    double side() {
        return side;
    }

    /** No cell is nearer than this to one of some vectors. */
    double leastChord(double[] vectors, int index) {
        double least = 0;
        for (int axis = 0; axis < 3; axis++) {
            double coordinate = vectors[3 * index + axis];
            if (coordinate < lows[axis] - least) {
                least = lows[axis] - coordinate;
            } else if (coordinate > highs[axis] + least) {
                least = coordinate - highs[axis];
            }
        }
        return least;
    }

    int columnAt(double[] vectors, int index, double offset) {
        return Math.clamp(
                (int) ((vectors[3 * index + columnAxis] + offset - lows[columnAxis]) * perSide), 0, columns - 1);
    }

    int rowAt(double[] vectors, int index, double offset) {
        return Math.clamp((int) ((vectors[3 * index + rowAxis] + offset - lows[rowAxis]) * perSide), 0, rows - 1);
    }

    /** A bucket's first place. The column may be one past the last. */
    int start(int row, int column) {
        return starts[row * columns + column];
    }

    private static TimeRange timesOf(IndexedPoints points) {
        long first = Long.MAX_VALUE;
        long last = Long.MIN_VALUE;
        for (int place = 0; place < points.size(); place++) {
            first = Math.min(first, points.time(place));
            last = Math.max(last, points.time(place));
        }
        return new TimeRange(first, last + 1);
    }

    private double spread(int axis) {
        return highs[axis] - lows[axis];
    }

    private void measure(IndexedPoints unsorted, int axis) {
        double low = Double.POSITIVE_INFINITY;
        double high = Double.NEGATIVE_INFINITY;
        for (int place = 0; place < unsorted.size(); place++) {
            double coordinate = unsorted.coordinate(place, axis);
            low = coordinate < low ? coordinate : low;
            high = coordinate > high ? coordinate : high;
        }
        lows[axis] = low;
        highs[axis] = high;
    }

    /** A counting sort. Counting two buckets ahead leaves each bucket's start in its own entry once all are placed. */
    private int[] sortIntoBuckets(IndexedPoints unsorted) {
        int[] buckets = new int[unsorted.size()];
        for (int place = 0; place < buckets.length; place++) {
            buckets[place] = rowAt(unsorted.vectors(), place, 0) * columns + columnAt(unsorted.vectors(), place, 0);
            starts[buckets[place] + 2]++;
        }
        for (int bucket = 1; bucket < starts.length; bucket++) {
            starts[bucket] += starts[bucket - 1];
        }
        int[] places = new int[buckets.length];
        for (int place = 0; place < buckets.length; place++) {
            places[starts[buckets[place] + 1]++] = place;
        }
        return places;
    }
}
