package org.trixel.job.expression;

import java.util.function.IntToDoubleFunction;

/**
 * One line of a job's {@code compute}, which becomes one variable of its result.
 *
 * @param text as the user wrote it
 * @param expression arithmetic on {@link Expression.Aggregated} values
 */
public record ComputeEntry(String name, String text, Expression expression) {
    /** Its value for a group, given the value there of each of the job's aggregates. A zero is +0. */
    public double evaluate(IntToDoubleFunction aggregates) {
        return expression.evaluate(input -> aggregates.applyAsDouble(((Expression.Aggregated) input).index())) + 0.0;
    }
}
