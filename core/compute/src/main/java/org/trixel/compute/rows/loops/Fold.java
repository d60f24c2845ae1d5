package org.trixel.compute.rows.loops;

/** How a sweep's loop takes one more value into a result. The extremes pass over NaN. */
public enum Fold {
    LEAST(Double.POSITIVE_INFINITY),
    GREATEST(Double.NEGATIVE_INFINITY),
    REPLACE(Double.NaN);

    /** The result of no values. */
    public final double identity;

    Fold(double identity) {
        this.identity = identity;
    }

    double apply(double result, double value) {
        return switch (this) {
            case LEAST -> value < result ? value : result;
            case GREATEST -> value > result ? value : result;
            case REPLACE -> value;
        };
    }
}
