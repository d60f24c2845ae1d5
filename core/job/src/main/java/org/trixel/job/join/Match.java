package org.trixel.job.join;

/**
 * The spatial condition of a {@link Join}: which cells are a driving cell's partners, by position.
 * {@link TimeEligibility} is the condition on time. Switches over it list every kind, so that a new one fails to
 * compile until it is handled.
 */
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
