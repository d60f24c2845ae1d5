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

    /** Forgets the keys, and keeps their room. */
    void clear();

    long bytesHeld();
}
