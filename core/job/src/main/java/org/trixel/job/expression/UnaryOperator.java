package org.trixel.job.expression;

/** The operators and functions of one argument. */
public enum UnaryOperator {
    NEGATE,
    NOT,
    ABS,
    SQRT,
    FLOOR,
    MISSING,
    RADIANS,
    EXP,
    LOG,
    SIN,
    COS;

    /** Takes and gives a finite number, or NaN for missing. */
    public double apply(double x) {
        double result = switch (this) {
            case NEGATE -> -x;
            case NOT -> Double.isNaN(x) ? x : x == 0 ? 1 : 0;
            case ABS -> Math.abs(x);
            case SQRT -> Math.sqrt(x);
            case FLOOR -> Math.floor(x);
            case MISSING -> Double.isNaN(x) ? 1 : 0;
            case RADIANS -> x * (Math.PI / 180);
            case EXP -> StrictMath.exp(x);
            case LOG -> StrictMath.log(x);
            case SIN -> StrictMath.sin(x);
            case COS -> StrictMath.cos(x);
        };
        return Double.isFinite(result) ? result : Double.NaN;
    }
}
