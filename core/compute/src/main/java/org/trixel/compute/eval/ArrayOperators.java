package org.trixel.compute.eval;

import org.trixel.job.expression.BinaryOperator;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.UnaryOperator;

/**
 * The kernels of an {@link ExpressionProgram}: each operator, applied to whole arrays. Each gives what the operator's
 * own {@code apply} gives, down to the sign of a zero, which atan2 shows. The common ones have no branches, so
 * that the JIT auto-vectorises them: a comparison is the sign of a difference, which is exact and carries NaN along.
 */
final class ArrayOperators {
    private ArrayOperators() {}

    static void apply(UnaryOperator operator, double[] x, double[] out, int count) {
        switch (operator) {
            case NEGATE -> {
                for (int i = 0; i < count; i++) out[i] = -x[i];
            }
            case ABS -> {
                for (int i = 0; i < count; i++) out[i] = Math.abs(x[i]);
            }
            case NOT -> {
                for (int i = 0; i < count; i++) out[i] = 1 - Math.abs(Math.signum(x[i]));
            }
            case SQRT -> {
                for (int i = 0; i < count; i++) out[i] = Math.sqrt(x[i]);
            }
            case FLOOR -> {
                for (int i = 0; i < count; i++) out[i] = Math.floor(x[i]);
            }
            case MISSING -> LogicLoops.best().missing(x, out, count);
            case RADIANS, EXP, LOG, SIN, COS -> applyToEachRun(operator, x, out, count);
        }
    }

    /** Latitudes repeat along a row, and a cosine costs as much as fifty comparisons. */
    private static void applyToEachRun(UnaryOperator operator, double[] x, double[] out, int count) {
        for (int i = 0; i < count; i++) {
            out[i] = i > 0 && Double.compare(x[i], x[i - 1]) == 0 ? out[i - 1] : operator.apply(x[i]);
        }
    }

    static void apply(BinaryOperator operator, double[] x, double[] y, double[] out, int count) {
        switch (operator) {
            case ADD, SUBTRACT, MULTIPLY, DIVIDE, LEAST, GREATEST -> calculate(operator, x, y, out, count);
            case EQUAL -> {
                for (int i = 0; i < count; i++) out[i] = 1 - Math.abs(Math.signum(x[i] - y[i]));
            }
            case NOT_EQUAL -> {
                for (int i = 0; i < count; i++) out[i] = Math.abs(Math.signum(x[i] - y[i]));
            }
            case LESS -> less(x, y, out, count);
            case GREATER -> less(y, x, out, count);
            case LESS_OR_EQUAL -> notLess(y, x, out, count);
            case GREATER_OR_EQUAL -> notLess(x, y, out, count);
            case AND -> LogicLoops.best().and(x, y, out, count);
            case OR -> LogicLoops.best().or(x, y, out, count);
            case MOD -> {
                for (int i = 0; i < count; i++) out[i] = finite(x[i] - y[i] * Math.floor(x[i] / y[i]));
            }
            case POW, ATAN2 -> {
                for (int i = 0; i < count; i++) out[i] = operator.apply(x[i], y[i]);
            }
        }
    }

    private static void calculate(BinaryOperator operator, double[] x, double[] y, double[] out, int count) {
        switch (operator) {
            case ADD -> {
                for (int i = 0; i < count; i++) out[i] = finite(x[i] + y[i]);
            }
            case SUBTRACT -> {
                for (int i = 0; i < count; i++) out[i] = finite(x[i] - y[i]);
            }
            case MULTIPLY -> {
                for (int i = 0; i < count; i++) out[i] = finite(x[i] * y[i]);
            }
            case DIVIDE -> {
                for (int i = 0; i < count; i++) out[i] = finite(x[i] / y[i]);
            }
            case LEAST -> {
                for (int i = 0; i < count; i++) out[i] = Math.min(x[i], y[i]);
            }
            case GREATEST -> {
                for (int i = 0; i < count; i++) out[i] = Math.max(x[i], y[i]);
            }
            default -> throw new IllegalArgumentException(operator + " is not arithmetic");
        }
    }

    private static void less(double[] x, double[] y, double[] out, int count) {
        for (int i = 0; i < count; i++) {
            double sign = Math.signum(y[i] - x[i]);
            out[i] = (sign + Math.abs(sign)) * 0.5;
        }
    }

    private static void notLess(double[] x, double[] y, double[] out, int count) {
        for (int i = 0; i < count; i++) {
            double sign = Math.signum(y[i] - x[i]);
            out[i] = 1 - (sign + Math.abs(sign)) * 0.5;
        }
    }

    static void bits(double[] value, double[] first, double[] width, double[] out, int count) {
        for (int i = 0; i < count; i++) {
            out[i] = Expression.Bits.apply(value[i], first[i], width[i]);
        }
    }

    /** Turns an infinity into NaN, since infinity times zero is NaN. */
    private static double finite(double value) {
        return value + value * 0;
    }
}
