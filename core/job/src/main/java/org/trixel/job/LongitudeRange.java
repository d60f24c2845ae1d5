package org.trixel.job;

import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.trixel.job.expression.CellCoordinate;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.Expression.Binary;
import org.trixel.job.expression.Expression.Unary;
import org.trixel.job.expression.Loops;
import org.trixel.job.expression.UnaryOperator;
import org.trixel.job.group.ValueAxis;
import org.trixel.model.work.YieldPoint;

/**
 * Finds where a job takes {@code lon} to run past 180, as it does in many files. Such a job would quietly keep or count
 * other cells than were meant.
 */
public final class LongitudeRange {
    private final Loops loops;

    private LongitudeRange(Loops loops) {
        this.loops = loops;
    }

    /** Whether it compares or bins a longitude by a number that none reaches, or measures from one. Its stages are not searched. */
    public static boolean isPassedBy(Job job) {
        LongitudeRange range = new LongitudeRange(job.formulas().loops());
        return job.formulas().perVisit().anyMatch(formula -> formula.contains(range::isPassedAt))
                || job.grouping().by().axes().stream().anyMatch(LongitudeRange::isPassedAlong);
    }

    private static boolean isPassedAlong(ValueAxis axis) {
        return followsLongitude(axis.key())
                && isAnyBeyond(
                        axis.key(),
                        switch (axis) {
                            case ValueAxis.Members members -> members.set().stream();
                            case ValueAxis.Bins bins -> Arrays.stream(bins.edges());
                        });
    }

    private boolean isPassedAt(Expression part) {
        return switch (part) {
            case Unary(var operator, var x) -> operator == UnaryOperator.ABS && isMeasuredFromBeyond(x);
            case Binary(var operator, var x, var y) ->
                switch (operator) {
                    case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
                        isComparedBeyond(x, y) || isComparedBeyond(y, x);
                    case POW -> isMeasuredFromBeyond(x);
                    case MULTIPLY -> x.equals(y) && isMeasuredFromBeyond(x);
                    case ADD, SUBTRACT, DIVIDE, AND, OR, LEAST, GREATEST, MOD, ATAN2 -> false;
                };
            default -> false;
        };
    }

    /** As in {@code abs(lon - 200)}. */
    private static boolean isMeasuredFromBeyond(Expression difference) {
        return followsLongitude(difference) && isAnyBeyond(difference, DoubleStream.of(0));
    }

    private boolean isComparedBeyond(Expression longitude, Expression limit) {
        if (!followsLongitude(longitude)) {
            return false;
        }
        List<Expression> inputs = inputsOf(limit).distinct().toList();
        if (inputs.isEmpty()) {
            return isAnyBeyond(longitude, DoubleStream.of(valueAt(limit, 0)));
        }
        return inputs.size() == 1
                && inputs.getFirst() instanceof Expression.LoopVariable variable
                && isAnyBeyond(longitude, loops.setOf(variable).stream().map(value -> valueAt(limit, value)));
    }

    /** A formula of the longitude may be compared with anything, so there a number must also look like a longitude. */
    private static boolean isAnyBeyond(Expression longitude, DoubleStream numbers) {
        DoubleSummaryStatistics reached = rangeWithin(longitude, 180);
        DoubleSummaryStatistics likely = rangeWithin(longitude, 360);
        return numbers.anyMatch(number -> (number < reached.getMin() || number > reached.getMax())
                && (isLongitude(longitude) || (number > likely.getMin() && number < likely.getMax())));
    }

    private static DoubleSummaryStatistics rangeWithin(Expression longitude, double degrees) {
        return DoubleStream.of(valueAt(longitude, -degrees), valueAt(longitude, degrees))
                .summaryStatistics();
    }

    /** Whether it is a longitude that is at most shifted, scaled and rounded, and so has its extremes at the ends. */
    private static boolean followsLongitude(Expression formula) {
        return switch (formula) {
            case Unary(var operator, var x) ->
                (operator == UnaryOperator.NEGATE
                                || operator == UnaryOperator.FLOOR
                                || operator == UnaryOperator.RADIANS)
                        && followsLongitude(x);
            case Binary(var operator, var x, var y) ->
                switch (operator) {
                    case ADD, SUBTRACT, MULTIPLY ->
                        isConstant(y) ? followsLongitude(x) : isConstant(x) && followsLongitude(y);
                    case DIVIDE -> isConstant(y) && followsLongitude(x);
                    default -> false;
                };
            default -> isLongitude(formula);
        };
    }

    private static boolean isLongitude(Expression formula) {
        return formula instanceof Expression.Longitude
                || (formula instanceof Expression.OfCell own && own.coordinate() == CellCoordinate.LONGITUDE);
    }

    private static boolean isConstant(Expression formula) {
        return !formula.contains(Expression.Input.class::isInstance);
    }

    private static Stream<Expression> inputsOf(Expression formula) {
        return formula instanceof Expression.Input
                ? Stream.of(formula)
                : formula.operands().stream().flatMap(LongitudeRange::inputsOf);
    }

    /** Of a formula that has at most one input. */
    private static double valueAt(Expression formula, double input) {
        YieldPoint.offer();
        return formula.evaluate(_ -> input);
    }
}
