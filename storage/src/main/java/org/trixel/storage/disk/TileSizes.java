package org.trixel.storage.disk;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import org.trixel.mesh.Trixel;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;

/** How many bytes each tile has on a node, in 16 bytes of memory a tile and about 100 a period. Thread-safe. */
public final class TileSizes {
    private static final long[] NONE = {};

    /** Each period's trixel ids in order, and then their bytes. Tiles come and go seldom, so no room is kept spare. */
    private final Map<TimeRange, long[]> rows = new HashMap<>();

    /** Negative to take away. A tile that has no bytes left is forgotten. */
    public synchronized void add(Tile tile, long bytes) {
        long[] row = rows.getOrDefault(tile.period(), NONE);
        int place = placeOf(tile, row);
        if (place < 0) {
            rows.put(tile.period(), with(row, -place - 1, tile.trixel().id(), bytes));
            return;
        }
        row[row.length / 2 + place] += bytes;
        if (row[row.length / 2 + place] == 0) {
            rows.compute(tile.period(), (_, _) -> row.length == 2 ? null : without(row, place));
        }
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
