package org.trixel.job.expression;

import java.util.List;

/**
 * An aggregate function in a job, such as {@code mean(x)}, with its arguments: it reduces the values that a formula has
 * at the cells of a group to one number, skipping missing values. This only describes it; the {@code compute} module
 * evaluates it. Switches over it list every kind, so that a new one fails to compile until it is handled.
 */
public sealed interface Aggregate {
    Expression argument();

    /** The formulas that it evaluates for each visit. */
    default List<Expression> arguments() {
        return List.of(argument());
    }

    record Count(Expression argument) implements Aggregate {}

    record Min(Expression argument) implements Aggregate {}

    record Max(Expression argument) implements Aggregate {}

    record Sum(Expression argument) implements Aggregate {}

    record Mean(Expression argument) implements Aggregate {}

    record WeightedMean(Expression argument, Expression weight) implements Aggregate {
        @Override
        public List<Expression> arguments() {
            return List.of(argument, weight);
        }
    }

    record Variance(Expression argument) implements Aggregate {}

    record StandardDeviation(Expression argument) implements Aggregate {}

    /** {@code q} lies in [0, 1]. */
    record Quantile(Expression argument, double q) implements Aggregate {}

    record InterpolatedQuantile(Expression argument, double q, QuantileMethod method) implements Aggregate {}

    /** An aggregate of pairs of values. It skips a visit at which either is missing. */
    sealed interface OfPairs extends Aggregate {
        Expression second();

        @Override
        default List<Expression> arguments() {
            return List.of(argument(), second());
        }
    }

    record Covariance(Expression argument, Expression second) implements OfPairs {}

    /** Of the least-squares line that predicts the argument from the second. */
    record Slope(Expression argument, Expression second) implements OfPairs {}

    record Correlation(Expression argument, Expression second) implements OfPairs {}

    /** The argument where the second is greatest; of several, the least. */
    record AtMax(Expression argument, Expression second) implements OfPairs {}

    /** The argument where the second is least; of several, the least. */
    record AtMin(Expression argument, Expression second) implements OfPairs {}
}
