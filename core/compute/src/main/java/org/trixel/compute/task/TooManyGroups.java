package org.trixel.compute.task;

/**
 * Thrown by a scan or a merge when a chunk of a result by trixel has more groups than fit in memory. The caller should
 * compute the chunk's halves instead.
 */
public final class TooManyGroups extends RuntimeException {
    public TooManyGroups(long limit) {
        super("A chunk has more than " + limit + " groups");
    }
}
