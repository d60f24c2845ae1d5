package org.trixel.job.expression;

import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** How a quantile is interpolated between two of the sorted values. The methods are numpy's of the same names. */
public enum QuantileMethod {
    LINEAR(1),
    HAZEN(1.0 / 2),
    MEDIAN_UNBIASED(1.0 / 3),
    WEIBULL(0);

    /** Hyndman and Fan's plotting constant. */
    private final double alpha;

    QuantileMethod(double alpha) {
        this.alpha = alpha;
    }

    static Optional<QuantileMethod> named(String name) {
        return Stream.of(values())
                .filter(method -> method.name().toLowerCase(Locale.ROOT).equals(name))
                .findFirst();
    }

    /** Where the quantile lies among at least one sorted value, counted from 0. */
    public double position(double q, double count) {
        return Math.clamp(q * (count + (1 - 2 * alpha)) + (alpha - 1), 0, count - 1);
    }
}
