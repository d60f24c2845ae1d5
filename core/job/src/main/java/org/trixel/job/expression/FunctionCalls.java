package org.trixel.job.expression;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.trixel.job.text.JobField;

/**
 * The table of the functions and aggregates that a formula may call. It checks a call's name and number of arguments,
 * and makes its {@link Expression} or {@link Aggregate}.
 */
final class FunctionCalls {
    private static final List<String> AGGREGATES = List.of(
            "count", "min", "max", "sum", "mean", "var", "std", "quantile", "cov", "slope", "corr", "at_max", "at_min");

    private static final List<String> FUNCTIONS = List.of(
            "abs",
            "sqrt",
            "floor",
            "least",
            "greatest",
            "if",
            "missing",
            "bits",
            "radians",
            "exp",
            "log",
            "pow",
            "sin",
            "cos",
            "mod",
            "atan2",
            "date");

    private FunctionCalls() {}

    static boolean exists(String name) {
        return FUNCTIONS.contains(name) || isAggregate(name);
    }

    static void checkExists(String name, JobField place) {
        if (!exists(name)) {
            throw place.refusal(
                    "the function '%s' is unknown. There are %s, and the aggregates %s.",
                    name, String.join(", ", FUNCTIONS), aggregateNames());
        }
    }

    static boolean isAggregate(String name) {
        return AGGREGATES.contains(name);
    }

    static String aggregateNames() {
        return String.join(", ", AGGREGATES);
    }

    static Expression function(String name, List<Expression> arguments, JobField place) {
        return switch (name) {
            case "abs", "sqrt", "floor", "missing", "radians", "exp", "log", "sin", "cos" -> {
                checkArguments(name, arguments, place, "x");
                yield new Expression.Unary(UnaryOperator.valueOf(name.toUpperCase(Locale.ROOT)), arguments.getFirst());
            }
            case "atan2" -> {
                checkArguments(name, arguments, place, "y", "x");
                yield new Expression.Binary(BinaryOperator.ATAN2, arguments.get(0), arguments.get(1));
            }
            case "least", "greatest", "pow", "mod" -> {
                checkArguments(name, arguments, place, "x", "y");
                yield new Expression.Binary(
                        BinaryOperator.valueOf(name.toUpperCase(Locale.ROOT)), arguments.get(0), arguments.get(1));
            }
            case "if" -> {
                checkArguments(name, arguments, place, "condition", "then", "otherwise");
                yield new Expression.If(arguments.get(0), arguments.get(1), arguments.get(2));
            }
            case "bits" -> {
                checkArguments(name, arguments, place, "x", "first", "count");
                yield new Expression.Bits(arguments.get(0), arguments.get(1), arguments.get(2));
            }
            default -> throw new IllegalArgumentException("Not a function: " + name);
        };
    }

    static Aggregate quantile(List<Expression> arguments, Optional<String> method, JobField place) {
        checkArguments("quantile", arguments, place, "x", "q");
        double q = fraction(arguments.getLast(), place);
        if (method.isEmpty()) {
            return new Aggregate.Quantile(arguments.getFirst(), q);
        }
        QuantileMethod known = QuantileMethod.named(method.get())
                .orElseThrow(() -> place.refusal(
                        "a quantile has no method '%s'. Use \"linear\", \"hazen\", \"median_unbiased\" or \"weibull\".",
                        method.get()));
        return new Aggregate.InterpolatedQuantile(arguments.getFirst(), q, known);
    }

    static Aggregate aggregate(String name, List<Expression> arguments, JobField place) {
        switch (name) {
            case "cov", "corr" -> checkArguments(name, arguments, place, "x", "y");
            case "slope" -> checkArguments(name, arguments, place, "y", "x");
            case "at_max", "at_min" -> checkArguments(name, arguments, place, "x", "key");
            case String _
            when name.equals("mean") && arguments.size() > 1 -> checkArguments(name, arguments, place, "x", "weight");
            default -> checkArguments(name, arguments, place, "x");
        }
        Expression x = arguments.getFirst();
        Expression last = arguments.getLast();
        return switch (name) {
            case "count" -> new Aggregate.Count(x);
            case "min" -> new Aggregate.Min(x);
            case "max" -> new Aggregate.Max(x);
            case "sum" -> new Aggregate.Sum(x);
            case "mean" -> arguments.size() > 1 ? new Aggregate.WeightedMean(x, last) : new Aggregate.Mean(x);
            case "var" -> new Aggregate.Variance(x);
            case "std" -> new Aggregate.StandardDeviation(x);
            case "cov" -> new Aggregate.Covariance(x, last);
            case "slope" -> new Aggregate.Slope(x, last);
            case "corr" -> new Aggregate.Correlation(x, last);
            case "at_max" -> new Aggregate.AtMax(x, last);
            case "at_min" -> new Aggregate.AtMin(x, last);
            default -> throw new IllegalArgumentException("Not an aggregate: " + name);
        };
    }

    private static double fraction(Expression q, JobField place) {
        String problem = "a quantile's q must be a constant from 0 to 1, as in quantile(x, 0.95).";
        double value = q.evaluate(_ -> {
            throw place.refusal("%s", problem);
        });
        if (!(value >= 0 && value <= 1)) {
            throw place.refusal("%s", problem);
        }
        return value + 0.0;
    }

    private static void checkArguments(String name, List<Expression> arguments, JobField place, String... parameters) {
        if (arguments.size() != parameters.length) {
            throw place.refusal(
                    "%s() cannot take %d argument(s). Write %s(%s).",
                    name, arguments.size(), name, String.join(", ", parameters));
        }
    }
}
