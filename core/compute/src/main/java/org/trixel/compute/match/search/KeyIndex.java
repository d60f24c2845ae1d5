package org.trixel.compute.match.search;

import org.trixel.mesh.HtmLocator;

/**
 * A sorted index of cells, by a key such as their trixel and then by time. The cells with one key in a range of times
 * are one run, which binary search finds.
 */
public final class KeyIndex {
    private final int[] order;
    private final long[] keys;
    private final long[] times;

    private KeyIndex(long[] keys, long[] times) {
        order = IndexSorting.sortedBy(times);
        IndexSorting.sort(order, 0, order.length, keys);
        this.keys = IndexSorting.arranged(keys, order);
        this.times = IndexSorting.arranged(times, order);
    }

    /** Of cells whose time is 0. */
    public static KeyIndex of(long[] keys) {
        return new KeyIndex(keys, new long[keys.length]);
    }

    public static KeyIndex ofTrixels(CellGroup cells, int level) {
        HtmLocator locator = new HtmLocator(level);
        long[] ids = new long[cells.size()];
        long[] times = new long[cells.size()];
        cells.forEach((number, latitude, longitude, time) -> {
            ids[number] = locator.idOf(latitude, longitude);
            times[number] = time;
        });
        return new KeyIndex(ids, times);
    }

    public int[] order() {
        return order;
    }

    /** Adds the run of cells with a key, between two times that are both included. */
    public void find(long key, long earliest, long latest, int target, PartnerRuns runs) {
        if (key < keys[0] || key > keys[keys.length - 1]) {
            return;
        }
        int from = IndexSorting.firstAtLeast(keys, 0, keys.length, key);
        if (keys[from] == key) {
            int to = IndexSorting.firstAtLeast(keys, from, keys.length, key + 1);
            runs.add(
                    target,
                    IndexSorting.firstAtLeast(times, from, to, earliest),
                    IndexSorting.firstAtLeast(times, from, to, latest + 1));
        }
    }

    public long bytes() {
        return 20L * order.length;
    }
}
