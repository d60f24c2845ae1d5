package org.trixel.job.join;

/** Which cells are a driving cell's partners, by position. {@link TimeEligibility} says which are by time. */
public sealed interface Match {
    /** A match that may find many partners. */
    sealed interface Reducing extends Match {
        Reduce reduce();
    }

    /** The cell of a rectilinear grid whose extent holds the driving centre, at the closest eligible step. */
    record Cell() implements Match {}

    record Nearest(long millimetres) implements Match {}

    record Radius(long millimetres, Reduce reduce) implements Reducing {}

    record InTrixel(int level, Reduce reduce) implements Reducing {}

    /** The partner's grid is the driver's. Neither number is negative, but either may exceed the grid's size. */
    record Window(int rows, int columns, Reduce reduce) implements Reducing {}

    /** Northward and eastward, at the same step. The partner's grid is the driver's. */
    record Offset(int rows, int columns) implements Match {}
}
