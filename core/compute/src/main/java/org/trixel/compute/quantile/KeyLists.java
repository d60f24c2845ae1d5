package org.trixel.compute.quantile;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;

/** The keys of each group in a plain list, for as long as a scan is in the middle of that group's cells in one tile. Not thread-safe. */
final class KeyLists {
    private static final long[] NONE = {};
    private static final int FIRST_LENGTH = 2 * KeyLoops.SLACK;
    private static final int MAX_LENGTH = 1 << 14;

    private static final int SHARE_KEPT = 8;

    private final long maxBytes;
    private long[][] lists = {};
    private int[] lengths = {};
    private final Deque<long[]> spares = new ArrayDeque<>();
    private long bytesHeld;

    KeyLists(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    void grow(int capacity) {
        lists = Arrays.copyOf(lists, capacity);
        Arrays.fill(lists, lengths.length, capacity, NONE);
        lengths = Arrays.copyOf(lengths, capacity);
    }

    /** Adds keys from one index up to another, until one needs {@link #add} or has no group. Returns the index that it has reached. */
    int addSome(int[] groups, long[] keys, int from, int to, boolean areInRuns) {
        return areInRuns
                ? KeyLoops.best().append(groups, keys, from, to, lists, lengths)
                : KeyLoops.appendEach(groups, keys, from, to, lists, lengths);
    }

    /** Returns false if there is no room. */
    boolean add(int group, long key) {
        int length = lengths[group];
        if (length + KeyLoops.SLACK >= lists[group].length && !lengthen(group)) {
            return false;
        }
        lists[group][length] = key;
        lengths[group] = length + 1;
        return true;
    }

    private boolean lengthen(int group) {
        int length = lists[group].length;
        if (length == 0 && !spares.isEmpty()) {
            lists[group] = spares.pop();
            return true;
        }
        int more = Math.max(FIRST_LENGTH, length);
        if (length == MAX_LENGTH || bytesHeld + (long) Long.BYTES * more > maxBytes) {
            return false;
        }
        bytesHeld += (long) Long.BYTES * more;
        MemoryAccount.current().add(MemoryUse.PATCHES, (long) Long.BYTES * more);
        lists[group] = Arrays.copyOf(lists[group], length + more);
        return true;
    }

    int length(int group) {
        return lengths[group];
    }

    /** Empties a group's list, which must have keys. They stay in the array until the next key is added. */
    long[] take(int group) {
        spares.push(lists[group]);
        lists[group] = NONE;
        lengths[group] = 0;
        return spares.getFirst();
    }

    /** At the start of a tile, whose memory the lists that were kept then count as. */
    void charge() {
        MemoryAccount.current().add(MemoryUse.PATCHES, bytesHeld);
    }

    /** At the end of a tile, when all lists have been taken. A small tile's are kept, since growing them costs as much as filling them. */
    void release() {
        if (bytesHeld > maxBytes / SHARE_KEPT) {
            spares.clear();
            bytesHeld = 0;
        }
    }

    long bytesHeld() {
        return bytesHeld;
    }
}
