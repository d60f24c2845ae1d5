package org.trixel.job.expression;

/**
 * An aggregate function in a job, such as {@code mean(x)}, with its arguments: it reduces the values that a formula has
 * at the cells of a group to one number, skipping missing values. This only describes it; the {@code compute} module
 * evaluates it. Switches over it list every kind, so that a new one fails to compile until it is handled.
 */
public sealed interface Aggregate {
    Expression argument();

    record Count(Expression argument) implements Aggregate {}

    record Min(Expression argument) implements Aggregate {}

    record Max(Expression argument) implements Aggregate {}

    record Sum(Expression argument) implements Aggregate {}

    record Mean(Expression argument) implements Aggregate {}

    record WeightedMean(Expression argument, Expression weight) implements Aggregate {}

    record Variance(Expression argument) implements Aggregate {}

    record StandardDeviation(Expression argument) implements Aggregate {}

    /** {@code q} lies in [0, 1]. */
    record Quantile(Expression argument, double q) implements Aggregate {}
}
