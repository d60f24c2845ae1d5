package org.trixel.compute.eval;

import java.util.function.Function;
import org.trixel.job.expression.BinaryOperator;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.UnaryOperator;
import org.trixel.piece.codec.BlockBounds;

/**
 * Interval arithmetic: the values that a formula may have. Rounding never reverses the order of two results, so an
 * operator that is monotonic on each side of zero is bounded by its results at the ends and at zero.
 *
 * @param least above {@code greatest} if it is never a number
 */
record ValueRange(double least, double greatest, boolean mayBeMissing) {
    static final ValueRange UNKNOWN = new ValueRange(-Double.MAX_VALUE, Double.MAX_VALUE, true);

    private static final ValueRange EMPTY = new ValueRange(Double.MAX_VALUE, -Double.MAX_VALUE, false);

    static ValueRange of(BlockBounds bounds) {
        ValueRange range = new ValueRange(
                Math.max(bounds.least(), -Double.MAX_VALUE),
                Math.min(bounds.greatest(), Double.MAX_VALUE),
                bounds.mayHaveMissing());
        return bounds.mayHaveZero() ? range.with(0) : range;
    }

    static ValueRange of(Expression formula, Function<Expression.Value, ValueRange> stored) {
        return switch (formula) {
            case Expression.Constant(double number) -> Double.isInfinite(number) ? UNKNOWN : EMPTY.with(number);
            case Expression.Value value -> stored.apply(value);
            case Expression.Unary(UnaryOperator operator, Expression x) ->
                of(x, stored).apply(operator);
            case Expression.Binary(BinaryOperator operator, Expression x, Expression y) ->
                of(x, stored).apply(operator, of(y, stored));
            default -> UNKNOWN;
        };
    }

    boolean mayBeTrue() {
        return least <= greatest && (least != 0 || greatest != 0);
    }

    boolean isAlwaysTrue() {
        return !mayBeMissing && least <= greatest && (least > 0 || greatest < 0);
    }

    private ValueRange apply(UnaryOperator operator) {
        boolean isMonotonic = switch (operator) {
            case NEGATE, NOT, ABS, FLOOR, MISSING, RADIANS -> true;
            case SQRT -> least >= 0;
            case EXP, LOG, SIN, COS -> false;
        };
        if (!isMonotonic) {
            return UNKNOWN;
        }
        ValueRange result = EMPTY;
        for (double x : samples(0)) {
            result = result.with(operator.apply(x));
        }
        return result;
    }

    private ValueRange apply(BinaryOperator operator, ValueRange right) {
        boolean isMonotonic = switch (operator) {
            case DIVIDE -> right.least > 0 || right.greatest < 0;
            case POW, MOD, ATAN2 -> false;
            default -> true;
        };
        if (!isMonotonic) {
            return UNKNOWN;
        }
        // Equality turns where the two ranges meet.
        double turn = operator == BinaryOperator.EQUAL || operator == BinaryOperator.NOT_EQUAL
                ? Math.max(least, right.least)
                : 0;
        ValueRange result = EMPTY;
        double[] rights = right.samples(turn);
        for (double x : samples(turn)) {
            for (double y : rights) {
                double outcome = operator.apply(x, y);
                if (Double.isNaN(outcome) && !Double.isNaN(x) && !Double.isNaN(y)) {
                    // It has overflowed, so numbers nearby may give anything.
                    return UNKNOWN;
                }
                result = result.with(outcome);
            }
        }
        return result;
    }

    /** Its ends, its number that is nearest to a turning point, and NaN if it may be missing. */
    private double[] samples(double turn) {
        if (least > greatest) {
            return new double[] {Double.NaN};
        }
        double nearest = Math.min(Math.max(turn, least), greatest);
        return new double[] {least, greatest, nearest, mayBeMissing ? Double.NaN : least};
    }

    private ValueRange with(double value) {
        return Double.isNaN(value)
                ? new ValueRange(least, greatest, true)
                : new ValueRange(Math.min(least, value), Math.max(greatest, value), mayBeMissing);
    }
}
