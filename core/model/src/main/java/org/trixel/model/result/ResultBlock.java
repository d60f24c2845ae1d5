package org.trixel.model.result;

/**
 * The unit in which a result is streamed to a client: the final values of some of its groups. They are indexed as
 * {@code values[entry][group]}, with an entry for each line of the job's {@code compute}, and NaN for missing.
 */
public sealed interface ResultBlock {
    double[][] values();

    /** Consecutive groups, counted in row-major order over the result's axes. */
    record Dense(long firstGroup, double[][] values) implements ResultBlock {}

    /** Groups of a result by trixel or by cells, each with its index on the time axis (0 if there is none) and its id. */
    record Sparse(int[] periods, long[] trixels, double[][] values) implements ResultBlock {}
}
