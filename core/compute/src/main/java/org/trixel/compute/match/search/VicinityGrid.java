package org.trixel.compute.match.search;

import java.util.Arrays;
import java.util.List;
import org.trixel.mesh.Box;
import org.trixel.mesh.Microdegrees;
import org.trixel.mesh.Trigonometry;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.PointPatch;

/**
 * The uniform-grid index of a {@link VicinitySearch}: the few cells of a swath that lie in a box around one driving
 * patch, in buckets by latitude and longitude. A <i>strip</i> lists the cells of three rows of buckets, column by
 * column, so the nine buckets around a position are one run of <i>entries</i>. Every cell has an entry in three strips.
 * Its arrays are reused for one patch after another.
 */
final class VicinityGrid {
    static final int ENTRY_BITS = 14;

    /** So many entries from any run's start may be read. Those past its end are other cells, or infinitely far. */
    static final int PADDING = 6;

    private static final int MAX_CELLS = ((1 << ENTRY_BITS) - PADDING) / 3;

    /** By cell: microdegrees north and east of the box's corner, and its patch and number there. */
    private int[] norths = {};

    private int[] easts = {};
    private int[] origins = {};
    private int count;

    private List<PointPatch> patches = List.of();
    private Box box = Box.WORLD;
    private long rowsPerUnit;
    private long columnsPerUnit;
    private int strips;
    private int columns;
    private int[] starts = {};

    /** Three for each entry: north, east and the cosine of its latitude. */
    private double[] places = {};

    private int[] entryOrigins = {};
    private long[] entryTimes = {};

    /** Returns false if there are too many cells, more than {@code most} or than an entry's number allows. */
    boolean collect(List<PointPatch> near, Box around, TimeRange times, int max) {
        patches = near;
        box = around;
        count = 0;
        for (int patch = 0; patch < near.size(); patch++) {
            collect(patch, near.get(patch).positions(), times);
            if (count > Math.min(max, MAX_CELLS)) {
                return false;
            }
        }
        return true;
    }

    private void collect(int patch, CellPositions cells, TimeRange range) {
        int[] latitudes = cells.latitudes();
        int[] longitudes = cells.longitudes();
        if (norths.length < count + latitudes.length) {
            norths = Arrays.copyOf(norths, 2 * (count + latitudes.length));
            easts = Arrays.copyOf(easts, norths.length);
            origins = Arrays.copyOf(origins, norths.length);
        }
        int height = box.north() - box.south();
        int width = box.width();
        for (int cell = 0; cell < latitudes.length; cell++) {
            int north = north(latitudes[cell]);
            int east = east(longitudes[cell]);
            if ((north | height - 1 - north | width - 1 - east) >= 0 && range.contains(cells.times()[cell])) {
                norths[count] = north;
                easts[count] = east;
                origins[count++] = patch * PointPatch.MAX_CELLS + cell;
            }
        }
    }

    int count() {
        return count;
    }

    /**
     * A counting sort into buckets at least so high and wide. Counting two ahead leaves each start in its own place.
     */
    void sort(int bucketHeight, int bucketWidth) {
        rowsPerUnit = (1L << Integer.SIZE) / bucketHeight;
        columnsPerUnit = (1L << Integer.SIZE) / bucketWidth;
        strips = stripOf(box.north() - box.south()) + 2;
        columns = columnOf(box.width()) + 2;
        makeRoom(strips * columns + 2, 3 * count + PADDING);
        for (int cell = 0; cell < count; cell++) {
            int bucket = bucketOf(norths[cell], easts[cell]);
            starts[bucket - columns + 2]++;
            starts[bucket + 2]++;
            starts[bucket + columns + 2]++;
        }
        for (int bucket = 0, total = 0; bucket < strips * columns + 2; bucket++) {
            total += starts[bucket];
            starts[bucket] = total;
        }
        for (int cell = 0; cell < count; cell++) {
            enter(cell);
        }
        Arrays.fill(places, 9 * count, 3 * (3 * count + PADDING), 1e30);
    }

    private void makeRoom(int buckets, int entries) {
        if (starts.length < buckets) {
            starts = new int[2 * buckets];
        }
        Arrays.fill(starts, 0, buckets, 0);
        if (entryOrigins.length < entries) {
            places = new double[6 * entries];
            entryOrigins = new int[2 * entries];
            entryTimes = new long[2 * entries];
        }
    }

    private void enter(int cell) {
        int origin = origins[cell];
        long time = patches.get(origin / PointPatch.MAX_CELLS).time(0, origin % PointPatch.MAX_CELLS);
        double cosine = Trigonometry.quickCos(box.south() + norths[cell]);
        int bucket = bucketOf(norths[cell], easts[cell]);
        for (int strip = -1; strip <= 1; strip++) {
            int entry = starts[bucket + strip * columns + 1]++;
            places[3 * entry] = norths[cell];
            places[3 * entry + 1] = easts[cell];
            places[3 * entry + 2] = cosine;
            entryOrigins[entry] = origin;
            entryTimes[entry] = time;
        }
    }

    int north(int latitude) {
        return latitude - box.south();
    }

    int east(int longitude) {
        int east = longitude - box.west();
        return east + (east >> 31 & Microdegrees.FULL_TURN);
    }

    /** The strip whose middle row holds a position. There is one to spare on either side, as there is a column. */
    int stripOf(int north) {
        return (int) (north * rowsPerUnit >> Integer.SIZE) + 1;
    }

    int columnOf(int east) {
        return (int) (east * columnsPerUnit >> Integer.SIZE) + 1;
    }

    int bucketOf(int north, int east) {
        return stripOf(north) * columns + columnOf(east);
    }

    /** A bucket's first entry, which is also the end of the one before. */
    int start(int bucket) {
        return starts[bucket];
    }

    /** As for a bucket's number, but any strip and column may be asked for. */
    int start(int strip, int column) {
        return strip < 0 || strip >= strips ? 0 : starts[strip * columns + Math.clamp(column, 0, columns)];
    }

    /** The haversine formula without its sines, in square microdegrees. */
    double squaredDistance(int entry, double north, double east, double cosine) {
        double up = places[3 * entry] - north;
        double across = places[3 * entry + 1] - east;
        return up * up + across * across * (places[3 * entry + 2] * cosine);
    }

    long time(int entry) {
        return entryTimes[entry];
    }

    /** The entry's patch, times {@link PointPatch#MAX_CELLS}, plus its cell there. */
    int origin(int entry) {
        return entryOrigins[entry];
    }

    NearestCandidate candidate(int entry) {
        int origin = origin(entry);
        return NearestCandidate.of(
                patches.get(origin / PointPatch.MAX_CELLS), origin % PointPatch.MAX_CELLS, time(entry));
    }
}
