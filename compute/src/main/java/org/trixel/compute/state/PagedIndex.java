package org.trixel.compute.state;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** For keys from 0 up to a small limit. Neighbouring keys share a cache line, as they would not in a hash table. */
final class PagedIndex implements KeyNumbers {
    private static final int PAGE = 128;

    /** Each key's number plus one. A page is made when it is first needed. */
    private final int[] @Nullable [] pages;

    private int[] keys = new int[64];
    private int size;
    private int pageCount;

    PagedIndex(int limit) {
        pages = new int[Math.ceilDiv(limit, PAGE)][];
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public long key(int number) {
        return keys[number];
    }

    @Override
    public int find(long key) {
        int[] page = pages[(int) key / PAGE];
        return page == null ? LongIndex.ABSENT : page[(int) key % PAGE] - 1;
    }

    @Override
    public int add(long key) {
        int[] page = pages[(int) key / PAGE];
        if (page == null) {
            page = pages[(int) key / PAGE] = new int[PAGE];
            pageCount++;
        }
        if (page[(int) key % PAGE] == 0) {
            if (size == keys.length) {
                keys = Arrays.copyOf(keys, 2 * size);
            }
            keys[size] = (int) key;
            page[(int) key % PAGE] = ++size;
        }
        return page[(int) key % PAGE] - 1;
    }

    @Override
    public long bytesHeld() {
        return Integer.BYTES * (pages.length + keys.length + (long) PAGE * pageCount);
    }
}
