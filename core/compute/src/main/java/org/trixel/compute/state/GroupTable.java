package org.trixel.compute.state;

import java.util.function.IntConsumer;
import org.trixel.compute.task.TooManyGroups;
import org.trixel.compute.wire.WireReader;
import org.trixel.compute.wire.WireWriter;
import org.trixel.job.group.Chunk;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;

/**
 * The hash table of a grouped aggregation: maps the key of each group that has been met to a dense <i>group index</i>
 * into the {@link GroupState}s, and grows those as needed. A group's <i>key</i> is its place in the chunk, in row-major
 * order by period, category and space group.
 */
public final class GroupTable {
    /** For the index of the keys, and the columns in which they are written. */
    private static final int KEY_BYTES = 48;

    private final Chunk chunk;
    private final long bytesPerGroup;
    private final IntConsumer grow;
    private final KeyNumbers keys;
    private int capacity;

    /**
     * Calls {@code grow} with a larger capacity before it hands out an index beyond the last one.
     *
     * @param stateBytes what the states take for each group, which is charged first
     */
    public GroupTable(Chunk chunk, long stateBytes, IntConsumer grow) {
        if (chunk.groupCount() == Long.MAX_VALUE) {
            throw new TooManyGroups(maxGroups(chunk));
        }
        this.chunk = chunk;
        this.grow = grow;
        bytesPerGroup = stateBytes + KEY_BYTES;
        keys = chunk.isSparse() ? new LongIndex() : new PagedIndex(maxGroups(chunk));
    }

    /** How many groups of a chunk may have an index. */
    public static int maxGroups(Chunk chunk) {
        long all = chunk.groupCount();
        return Math.toIntExact(chunk.isSparse() ? Math.min(all, chunk.grouping().groupsPerChunk()) : all);
    }

    /**
     * Returns the group's index, which is new if the group is. Throws {@link TooManyGroups} if that is one too many.
     */
    public int add(long key) {
        int groupIndex = keys.add(key);
        if (groupIndex >= capacity) {
            makeRoom();
        }
        return groupIndex;
    }

    /** As {@link #add} for each key from an index on, plus an offset. A negative key gets {@link GroupState#NO_GROUP}. */
    public void addAll(long[] more, int from, long offset, int[] groupIndexes) {
        keys.addAll(more, from, offset, groupIndexes);
        if (keys.size() > capacity) {
            makeRoom();
        }
    }

    private void makeRoom() {
        int max = maxGroups(chunk);
        if (keys.size() > max) {
            throw new TooManyGroups(max);
        }
        capacity = Math.min(Math.max(Math.max(64, keys.size()), 2 * capacity), max);
        MemoryAccount.current().raiseTo(MemoryUse.GROUPS, bytesPerGroup * capacity);
        grow.accept(capacity);
    }

    /** The group's index, or {@link GroupState#NO_GROUP}. */
    public int find(long key) {
        return keys.find(key);
    }

    /** Indexes will be handed out anew, within the capacity that the states already have. */
    public void clear() {
        keys.clear();
    }

    public int size() {
        return keys.size();
    }

    public long key(int groupIndex) {
        return keys.key(groupIndex);
    }

    /** Writes the groups' keys as their distances from the least key, which take fewer bytes. */
    public void writeKeys(int[] groupIndexes, WireWriter out) {
        long[] column = out.column(groupIndexes.length);
        long least = Long.MAX_VALUE;
        for (int i = 0; i < groupIndexes.length; i++) {
            column[i] = keys.key(groupIndexes[i]);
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
        return keys.bytesHeld();
    }
}
