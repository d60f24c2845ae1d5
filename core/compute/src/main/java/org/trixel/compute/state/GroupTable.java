package org.trixel.compute.state;

import java.util.Arrays;
import java.util.function.IntConsumer;
import org.trixel.compute.task.TooManyGroups;
import org.trixel.compute.wire.WireReader;
import org.trixel.compute.wire.WireWriter;
import org.trixel.job.group.Chunk;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;

/**
 * Maps the key of each group that has been met to a small <i>group index</i> into the {@link GroupState}s, and grows
 * those as needed. A group's <i>key</i> is its place in the chunk, in row-major order by period, category and space
 * group.
 *
 * <p>It is either a page table or a hash table. A <i>page</i> is {@link #PAGE} consecutive keys, which get consecutive
 * indexes as soon as one of them is met. The hash table numbers scattered keys one by one, as they are added.
 */
public final class GroupTable {
    public static final int PAGE = 16;

    /** For the index of the keys, and the columns in which they are written. */
    private static final int KEY_BYTES = 48;

    private final Chunk chunk;
    private final long bytesPerGroup;
    private final IntConsumer grow;
    private final boolean isPaged;
    private final LongIndex hashed = new LongIndex();

    /** For each page of keys, the end of its indexes, or 0 if it has none. */
    private final int[] pageEnds;

    /** For each page of indexes, its page of keys. */
    private int[] pages = {};

    private int size;
    private int capacity;

    /**
     * Calls {@code grow} with a larger capacity before it hands out an index beyond the last one.
     *
     * @param isPaged only for a dense chunk
     * @param stateBytes what the states take for each group, which is charged first
     */
    public GroupTable(Chunk chunk, boolean isPaged, long stateBytes, IntConsumer grow) {
        if (chunk.groupCount() == Long.MAX_VALUE) {
            throw new TooManyGroups(maxGroups(chunk));
        }
        this.chunk = chunk;
        this.isPaged = isPaged;
        this.grow = grow;
        bytesPerGroup = stateBytes + KEY_BYTES;
        pageEnds = new int[isPaged ? Math.ceilDiv(maxGroups(chunk), PAGE) : 0];
    }

    /** How many groups of a chunk may have a value. */
    public static int maxGroups(Chunk chunk) {
        long all = chunk.groupCount();
        return Math.toIntExact(chunk.isSparse() ? Math.min(all, chunk.grouping().groupsPerChunk()) : all);
    }

    /**
     * Returns the group's index, which is new if the group is. Throws {@link TooManyGroups} if that is one too many.
     */
    public int add(long key) {
        if (!isPaged) {
            int groupIndex = hashed.add(key);
            resize(hashed.size(), maxGroups(chunk));
            return groupIndex;
        }
        int end = pageEnds[(int) key / PAGE];
        return (end == 0 ? addPage((int) key / PAGE) : end) + ((int) key | -PAGE);
    }

    private int addPage(int page) {
        resize(size + PAGE, PAGE * pageEnds.length);
        pages[size / PAGE - 1] = page;
        pageEnds[page] = size;
        return size;
    }

    /** As {@link #add} for each key from an index on, plus an offset. A negative key gets {@link GroupState#NO_GROUP}. */
    public void addAll(long[] more, int from, long offset, int[] groupIndexes) {
        for (int i = from; i < more.length; i++) {
            groupIndexes[i] = more[i] < 0 ? GroupState.NO_GROUP : add(more[i] + offset);
        }
    }

    private void resize(int next, int max) {
        if (next > max) {
            throw new TooManyGroups(max);
        }
        size = next;
        if (size > capacity) {
            capacity = Math.min(Math.max(4 * PAGE, 2 * capacity), max);
            MemoryAccount.current().raiseTo(MemoryUse.GROUPS, bytesPerGroup * capacity);
            pages = Arrays.copyOf(pages, isPaged ? capacity / PAGE : 0);
            grow.accept(capacity);
        }
    }

    /** The group's index, or {@link GroupState#NO_GROUP}. */
    public int find(long key) {
        if (!isPaged) {
            return hashed.find(key);
        }
        int end = pageEnds[(int) key / PAGE];
        return end == 0 ? GroupState.NO_GROUP : end + ((int) key | -PAGE);
    }

    /** Indexes will be handed out anew, within the capacity that the states already have. */
    public void clear() {
        for (int page = 0; isPaged && page < size / PAGE; page++) {
            pageEnds[pages[page]] = 0;
        }
        hashed.clear();
        size = 0;
    }

    /** How many indexes it has handed out. */
    public int size() {
        return size;
    }

    public long key(int groupIndex) {
        return isPaged ? (long) pages[groupIndex / PAGE] * PAGE + groupIndex % PAGE : hashed.key(groupIndex);
    }

    /** Writes the groups' keys as their distances from the least key, which take fewer bytes. */
    public void writeKeys(int[] groupIndexes, WireWriter out) {
        long[] column = out.column(groupIndexes.length);
        long least = Long.MAX_VALUE;
        for (int i = 0; i < groupIndexes.length; i++) {
            column[i] = key(groupIndexes[i]);
            least = Math.min(least, column[i]);
        }
        for (int i = 0; i < groupIndexes.length; i++) {
            column[i] -= least;
        }
        out.writeUnsigned(least);
        out.writeColumn(groupIndexes.length);
    }

    /**
     * Reads so many keys, and gives their group indexes in a merge. In a dense chunk, those are the keys themselves.
     */
    public int[] readGroupIndexes(int count, WireReader in) {
        long least = in.readUnsigned();
        long[] column = in.readColumn(count);
        long limit = chunk.groupCount();
        boolean isSparse = chunk.isSparse();
        int[] groupIndexes = new int[count];
        for (int i = 0; i < count; i++) {
            long key = least + column[i];
            in.require(key >= 0 && key < limit);
            groupIndexes[i] = isSparse ? add(key) : (int) key;
        }
        return groupIndexes;
    }

    public long bytesHeld() {
        return hashed.bytesHeld() + (long) Integer.BYTES * (pageEnds.length + pages.length);
    }
}
