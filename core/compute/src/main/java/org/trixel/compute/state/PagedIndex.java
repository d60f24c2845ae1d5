package org.trixel.compute.state;

import java.util.Arrays;

/**
 * A two-level page table that numbers keys from 0 up to a small limit, for the {@link GroupTable} of a dense chunk.
 * Neighbouring keys share a cache line, as they would not in a hash table.
 */
final class PagedIndex implements KeyNumbers {
    private static final int PAGE_BITS = 5;
    private static final int PAGE = 1 << PAGE_BITS;

    /** Where each page lies among the numbers. Those that were never needed share the first, which stays empty. */
    private final int[] pageStarts;
    /** Each key's number plus one. */
    private int[] numbers = new int[4 * PAGE];

    private int numbersEnd = PAGE;
    private int[] keys = new int[64];
    private int size;

    PagedIndex(int limit) {
        pageStarts = new int[Math.ceilDiv(limit, PAGE)];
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
        return numbers[pageStarts[(int) key >> PAGE_BITS] + ((int) key & PAGE - 1)] - 1;
    }

    @Override
    public int add(long key) {
        int start = pageStarts[(int) key >> PAGE_BITS];
        int place = (start == 0 ? newPage((int) key >> PAGE_BITS) : start) + ((int) key & PAGE - 1);
        if (numbers[place] == 0) {
            if (size == keys.length) {
                keys = Arrays.copyOf(keys, 2 * size);
            }
            keys[size] = (int) key;
            numbers[place] = ++size;
        }
        return numbers[place] - 1;
    }

    @Override
    public void addAll(long[] more, int from, long offset, int[] found) {
        if (size + more.length > keys.length) {
            keys = Arrays.copyOf(keys, Math.max(size + more.length, 2 * keys.length));
        }
        int[] listed = keys;
        int count = size;
        int page = -1;
        int start = 0;
        for (int i = from; i < more.length; i++) {
            int number = 0;
            if (more[i] >= 0) {
                int key = (int) (more[i] + offset);
                if (key >> PAGE_BITS != page) {
                    page = key >> PAGE_BITS;
                    start = pageStarts[page] == 0 ? newPage(page) : pageStarts[page];
                }
                // No branch, since a patch's groups are known and new in no order.
                int place = start + (key & PAGE - 1);
                int isNew = numbers[place] - 1 >> 31;
                listed[count] = key;
                count -= isNew;
                number = numbers[place] |= count & isNew;
            }
            found[i] = number - 1;
        }
        size = count;
    }

    private int newPage(int page) {
        if (numbersEnd == numbers.length) {
            numbers = Arrays.copyOf(numbers, 2 * numbersEnd);
        }
        pageStarts[page] = numbersEnd;
        numbersEnd += PAGE;
        return pageStarts[page];
    }

    @Override
    public void clear() {
        Arrays.fill(pageStarts, 0);
        Arrays.fill(numbers, 0, numbersEnd, 0);
        numbersEnd = PAGE;
        size = 0;
    }

    @Override
    public long bytesHeld() {
        return Integer.BYTES * ((long) pageStarts.length + keys.length + numbers.length);
    }
}
