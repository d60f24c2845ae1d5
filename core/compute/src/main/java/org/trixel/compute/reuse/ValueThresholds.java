package org.trixel.compute.reuse;

import java.util.ArrayList;
import java.util.List;
import org.trixel.compute.eval.ThresholdCondition;
import org.trixel.job.expression.BinaryOperator;
import org.trixel.job.expression.Expression;
import org.trixel.piece.codec.BlockBounds;

/**
 * The parts of a {@code where} that compare the aggregated value with constants. A summary is made without them, and
 * the cells that they reject are subtracted from it. Zone maps tell which few patches may have such cells.
 */
record ValueThresholds(List<Expression> conditions, Range kept) {
    static final ValueThresholds NONE = new ValueThresholds(List.of(), Range.ALL);

    /** The values from {@code least} up to, but not including, {@code limit}. */
    record Range(double least, double limit) {
        static final Range ALL = new Range(Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY);
        static final Range EMPTY = new Range(Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY);

        boolean contains(double value) {
            return least <= value && value < limit;
        }

        boolean contains(Range other) {
            return least <= other.least && other.limit <= limit;
        }
    }

    /** @param value one without which no aggregate takes a cell, so that it matters not whether a missing one passes */
    static ValueThresholds among(List<Expression> conjuncts, Expression.Value value) {
        List<Expression> found = new ArrayList<>();
        double least = Range.ALL.least;
        double limit = Range.ALL.limit;
        for (Expression part : conjuncts) {
            ThresholdCondition threshold = ThresholdCondition.of(part).orElse(null);
            if (threshold != null && part.operands().contains(value)) {
                found.add(part);
                least = threshold.holdsBelow() ? least : Math.max(least, threshold.limit());
                limit = threshold.holdsBelow() ? Math.min(limit, threshold.limit()) : limit;
            }
        }
        return new ValueThresholds(found, new Range(least, limit));
    }

    boolean mayReject(BlockBounds bounds) {
        return !conditions.isEmpty()
                && (bounds.least() < kept.least
                        || bounds.greatest() >= kept.limit
                        || (bounds.mayHaveZero() && !kept.contains(0)));
    }

    boolean mayPass(BlockBounds bounds) {
        return conditions.isEmpty()
                || (bounds.greatest() >= kept.least && bounds.least() < kept.limit)
                || (bounds.mayHaveZero() && kept.contains(0));
    }

    /** Holds for the values that fail. It is made of thresholds too, since scanners are quickest with those. */
    Expression rejection() {
        return conditions.stream()
                .map(condition -> opposite((Expression.Binary) condition))
                .reduce((x, y) -> new Expression.Binary(BinaryOperator.OR, x, y))
                .orElseThrow();
    }

    private static Expression opposite(Expression.Binary threshold) {
        BinaryOperator operator = switch (threshold.operator()) {
            case LESS -> BinaryOperator.GREATER_OR_EQUAL;
            case LESS_OR_EQUAL -> BinaryOperator.GREATER;
            case GREATER -> BinaryOperator.LESS_OR_EQUAL;
            case GREATER_OR_EQUAL -> BinaryOperator.LESS;
            default -> throw new IllegalArgumentException("No threshold: " + threshold);
        };
        return new Expression.Binary(operator, threshold.left(), threshold.right());
    }
}
