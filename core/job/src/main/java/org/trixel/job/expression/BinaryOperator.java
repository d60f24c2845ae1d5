package org.trixel.job.expression;

/** The operators and functions of two arguments. */
public enum BinaryOperator {
    ADD,
    SUBTRACT,
    MULTIPLY,
    DIVIDE,
    EQUAL,
    NOT_EQUAL,
    LESS,
    LESS_OR_EQUAL,
    GREATER,
    GREATER_OR_EQUAL,
    AND,
    OR,
    LEAST,
    GREATEST,
    POW,
    MOD,
    ATAN2;

    /** Takes and gives finite numbers, or NaN for missing. */
    public double apply(double x, double y) {
        if (Double.isNaN(x) || Double.isNaN(y)) {
            return withMissing(Double.isNaN(x) ? y : x);
        }
        double result = switch (this) {
            case ADD -> x + y;
            case SUBTRACT -> x - y;
            case MULTIPLY -> x * y;
            case DIVIDE -> x / y;
            case EQUAL -> truth(x == y);
            case NOT_EQUAL -> truth(x != y);
            case LESS -> truth(x < y);
            case LESS_OR_EQUAL -> truth(x <= y);
            case GREATER -> truth(x > y);
            case GREATER_OR_EQUAL -> truth(x >= y);
            case AND -> truth(x != 0 && y != 0);
            case OR -> truth(x != 0 || y != 0);
            case LEAST -> Math.min(x, y);
            case GREATEST -> Math.max(x, y);
            case POW -> StrictMath.pow(x, y);
            case MOD -> x - y * Math.floor(x / y);
            case ATAN2 -> StrictMath.atan2(x, y);
        };
        return Double.isFinite(result) ? result : Double.NaN;
    }

    /** As in SQL, false and missing is false, and true or missing is true. */
    private double withMissing(double other) {
        if (this == AND && other == 0) {
            return 0;
        }
        return this == OR && Math.abs(other) > 0 ? 1 : Double.NaN;
    }

    private static double truth(boolean holds) {
        return holds ? 1 : 0;
    }
}
