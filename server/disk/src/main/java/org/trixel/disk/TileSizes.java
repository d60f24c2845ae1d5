package org.trixel.disk;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import org.trixel.mesh.Trixel;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;

/**
 * Counts the bytes that each tile has on a node, so that tiles which have grown too large can be found and split. It
 * takes 16 bytes of memory for a tile and about 160 for a period. Past a limit on that memory, the periods with the
 * smallest tiles are forgotten, so the counts are only a hint. Thread-safe.
 */
public final class TileSizes {
    private static final long[] NONE = {};
    private static final int PERIOD_HEAP_BYTES = 160;
    private static final long MIN_HEAP_BYTES = 1 << 20;

    /** Each period's trixel ids in order, and then their bytes. Tiles come and go seldom, so no room is kept spare. */
    private final Map<TimeRange, long[]> rows = new HashMap<>();

    private final long maxHeapBytes;
    private long heapBytes;

    /** A heap of 1 GiB has room for two million tiles. */
    public TileSizes() {
        this(Math.max(MIN_HEAP_BYTES, Runtime.getRuntime().maxMemory() / 32));
    }

    TileSizes(long maxHeapBytes) {
        this.maxHeapBytes = maxHeapBytes;
    }

    /** Negative to take away. A tile that has no bytes left is forgotten. */
    public synchronized void add(Tile tile, long bytes) {
        long[] row = rows.getOrDefault(tile.period(), NONE);
        int place = placeOf(tile, row);
        if (place >= 0) {
            row[row.length / 2 + place] += bytes;
            if (row[row.length / 2 + place] <= 0) {
                replace(tile.period(), without(row, place));
            }
        } else if (bytes > 0) {
            replace(tile.period(), with(row, -place - 1, tile.trixel().id(), bytes));
            if (heapBytes > maxHeapBytes) {
                forgetSmallerHalf();
            }
        }
    }

    private void replace(TimeRange period, long[] row) {
        long[] old = row.length == 0 ? rows.remove(period) : rows.put(period, row);
        heapBytes += heapBytesOf(row) - heapBytesOf(old == null ? NONE : old);
    }

    private void forgetSmallerHalf() {
        Iterator<TimeRange> smallestFirst = rows.entrySet().stream()
                .map(row -> Map.entry(row.getKey(), largestTile(row.getValue())))
                .sorted(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .toList()
                .iterator();
        while (heapBytes > maxHeapBytes / 2) {
            replace(smallestFirst.next(), NONE);
        }
    }

    private static long largestTile(long[] row) {
        return Arrays.stream(row, row.length / 2, row.length).max().orElseThrow();
    }

    private static long heapBytesOf(long[] row) {
        return row.length == 0 ? 0 : PERIOD_HEAP_BYTES + (long) Long.BYTES * row.length;
    }

    /** Visits the tiles that overlap some times, without holding up changes. Those may or may not show. */
    public void forEach(TimeRange times, ObjLongConsumer<Tile> visitor) {
        for (TimeRange period : periodsOver(times)) {
            long[] row = copyOfRow(period);
            for (int place = 0; place < row.length / 2; place++) {
                visitor.accept(new Tile(new Trixel(row[place]), period), row[row.length / 2 + place]);
            }
        }
    }

    synchronized void clear() {
        rows.clear();
        heapBytes = 0;
    }

    private synchronized List<TimeRange> periodsOver(TimeRange times) {
        return rows.keySet().stream().filter(times::overlaps).toList();
    }

    private synchronized long[] copyOfRow(TimeRange period) {
        return rows.getOrDefault(period, NONE).clone();
    }

    private static int placeOf(Tile tile, long[] row) {
        return Arrays.binarySearch(row, 0, row.length / 2, tile.trixel().id());
    }

    private static long[] with(long[] row, int place, long trixel, long bytes) {
        int count = row.length / 2;
        long[] longer = new long[row.length + 2];
        System.arraycopy(row, 0, longer, 0, place);
        longer[place] = trixel;
        System.arraycopy(row, place, longer, place + 1, count);
        longer[count + place + 1] = bytes;
        System.arraycopy(row, count + place, longer, count + place + 2, count - place);
        return longer;
    }

    private static long[] without(long[] row, int place) {
        int count = row.length / 2;
        long[] shorter = new long[row.length - 2];
        System.arraycopy(row, 0, shorter, 0, place);
        System.arraycopy(row, place + 1, shorter, place, count - 1);
        System.arraycopy(row, count + place + 1, shorter, count + place - 1, count - place - 1);
        return shorter;
    }
}
