package org.trixel.compute.task;

/** A chunk of a result by trixel has more groups than fit in memory. Its halves should be computed instead. */
public final class TooManyGroups extends RuntimeException {
    public TooManyGroups(long limit) {
        super("A chunk has more than " + limit + " groups");
    }
}
