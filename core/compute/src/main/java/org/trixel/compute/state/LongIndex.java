package org.trixel.compute.state;

import java.util.Arrays;

/**
 * An open-addressing hash table that numbers distinct longs from 0, in the order in which they are added, without
 * boxing them. Not thread-safe.
 */
public final class LongIndex {
    public static final int ABSENT = -1;

    private long[] keys = new long[8];
    /** Open addressing, at most half full. Holds each key's number plus one. */
    private int[] table = new int[16];

    private int size;

    public int size() {
        return size;
    }

    public long key(int number) {
        return keys[number];
    }

    /** The key's number, or {@link #ABSENT}. */
    public int find(long key) {
        return table[placeOf(key)] - 1;
    }

    /** The key's number, which is new if the key is. */
    public int add(long key) {
        int place = placeOf(key);
        if (table[place] != 0) {
            return table[place] - 1;
        }
        keys[size] = key;
        table[place] = ++size;
        if (size == keys.length) {
            grow();
        }
        return size - 1;
    }

    public void clear() {
        Arrays.fill(table, 0);
        size = 0;
    }

    private int placeOf(long key) {
        int mask = table.length - 1;
        int place = (int) (key * 0x9E3779B97F4A7C15L >>> Long.numberOfLeadingZeros(mask));
        while (table[place] != 0 && keys[table[place] - 1] != key) {
            place = place + 1 & mask;
        }
        return place;
    }

    private void grow() {
        keys = Arrays.copyOf(keys, 2 * size);
        table = new int[4 * size];
        for (int number = 0; number < size; number++) {
            table[placeOf(keys[number])] = number + 1;
        }
    }

    public long bytesHeld() {
        return 64 + (long) Long.BYTES * keys.length + (long) Integer.BYTES * table.length;
    }
}
