package org.trixel.job.expression;

/** Turns the values that a formula has at the cells of a group into one number. Missing values are skipped. */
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
