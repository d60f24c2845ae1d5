package org.trixel.compute.grid;

import java.util.List;
import java.util.Optional;
import org.trixel.compute.eval.ExpressionInputs;
import org.trixel.compute.eval.ThresholdCondition;
import org.trixel.job.expression.Expression;

/**
 * The values from {@code least} up to, but not including, {@code limit}. Thresholds on the very value that a job adds up
 * come to such a range, which {@link ColumnTotals} tests as it decodes.
 */
record ThresholdRange(double least, double limit) {
    static final ThresholdRange ALL = new ThresholdRange(Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY);

    /** Empty unless the condition is a threshold on that value. */
    static Optional<ThresholdRange> of(Expression condition, Expression value) {
        return ThresholdCondition.of(condition)
                .filter(_ -> ExpressionInputs.of(condition).values().equals(List.of(value)))
                .map(threshold -> threshold.holdsBelow()
                        ? new ThresholdRange(ALL.least, threshold.limit())
                        : new ThresholdRange(threshold.limit(), ALL.limit));
    }

    ThresholdRange intersection(ThresholdRange other) {
        return new ThresholdRange(Math.max(least, other.least), Math.min(limit, other.limit));
    }
}
