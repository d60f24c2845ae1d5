package org.trixel.compute.state;

/**
 * The dictionary behind a {@link GroupTable}: numbers distinct keys from 0, in the order in which they are added. Not
 * thread-safe.
 */
sealed interface KeyNumbers permits LongIndex, PagedIndex {
    int size();

    long key(int number);

    /** The key's number, or {@link LongIndex#ABSENT}. */
    int find(long key);

    /** The key's number, which is new if the key is. */
    int add(long key);

    /**
     * Writes the number of each key from an index on, plus an offset, as {@link #add} would. A negative key gets
     * {@link LongIndex#ABSENT}.
     */
    default void addAll(long[] keys, int from, long offset, int[] numbers) {
        for (int i = from; i < keys.length; i++) {
            numbers[i] = keys[i] < 0 ? LongIndex.ABSENT : add(keys[i] + offset);
        }
    }

    /** Forgets the keys, and keeps their room. */
    void clear();

    long bytesHeld();
}
