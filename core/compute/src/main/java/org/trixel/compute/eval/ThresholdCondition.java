package org.trixel.compute.eval;

import java.util.Optional;
import org.trixel.job.expression.BinaryOperator;
import org.trixel.job.expression.Expression;

/**
 * A comparison of a stored value with a constant, normalised to {@code value < limit} or its opposite.
 * {@link LayerCondition} can often decide it for a whole frame from the frame's least and greatest value.
 */
public record ThresholdCondition(double limit, boolean holdsBelow) {

    public static Optional<ThresholdCondition> of(Expression condition) {
        if (condition instanceof Expression.Binary(BinaryOperator operator, Expression x, Expression y)) {
            if (x instanceof Expression.Value) {
                return of(operator, y, false);
            }
            if (y instanceof Expression.Value) {
                return of(operator, x, true);
            }
        }
        return Optional.empty();
    }

    private static Optional<ThresholdCondition> of(BinaryOperator operator, Expression other, boolean isMirrored) {
        double constant = ExpressionInputs.of(other).isConstant() ? other.evaluate(_ -> Double.NaN) : Double.NaN;
        boolean isLess = operator == BinaryOperator.LESS || operator == BinaryOperator.LESS_OR_EQUAL;
        boolean isGreater = operator == BinaryOperator.GREATER || operator == BinaryOperator.GREATER_OR_EQUAL;
        if (Double.isNaN(constant) || !(isLess || isGreater)) {
            return Optional.empty();
        }
        boolean holdsBelow = isLess != isMirrored;
        boolean holdsAtConstant = operator.apply(constant, constant) != 0;
        double limit = holdsAtConstant == holdsBelow ? Math.nextUp(constant) : constant;
        // Neither zero minus this limit is minus zero, which would pass for negative.
        return Optional.of(new ThresholdCondition(limit == 0 ? -0.0 : limit, holdsBelow));
    }

    /** Whether it is the same for all values between two bounds. */
    boolean decides(double least, double greatest) {
        return greatest < limit || least >= limit;
    }

    public boolean holds(double value) {
        return (value < limit) == holdsBelow;
    }

    /**
     * A bit for each of up to 64 finite values. It is the sign of a difference, so there is no branch to mispredict.
     */
    long test(double[] values, int from, int to) {
        long below = 0;
        for (int i = from; i < to; i++) {
            below = below >>> 1 | Double.doubleToRawLongBits(values[i] - limit) & Long.MIN_VALUE;
        }
        return (holdsBelow ? below : ~below) >>> from - to;
    }
}
