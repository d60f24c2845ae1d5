package org.trixel.compute.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import org.trixel.job.expression.Aggregate;
import org.trixel.job.expression.BinaryOperator;
import org.trixel.job.expression.Expression;

/**
 * Maps a job's aggregates to the states that compute them, and each merged state back to an aggregate's value.
 * Aggregates of the same expression share one {@link Moments}; each quantile is selected on its own. Scans and mergers
 * both derive the plan from the job, so partials need not describe themselves.
 */
public final class StatePlan {
    /** A group's key range, in the query and as it is kept, its rank, and its answer. */
    private static final int QUANTILE_BYTES = 128;

    private final Map<Expression, Set<Moments.Part>> parts = new LinkedHashMap<>();
    private final List<Aggregate.Quantile> quantiles = new ArrayList<>();

    public StatePlan(List<Aggregate> aggregates) {
        for (Aggregate aggregate : aggregates) {
            Expression x = aggregate.argument();
            switch (aggregate) {
                case Aggregate.Count _ -> need(x);
                case Aggregate.Min _ -> need(x, Moments.Part.MIN);
                case Aggregate.Max _ -> need(x, Moments.Part.MAX);
                case Aggregate.Sum _, Aggregate.Mean _ -> need(x, Moments.Part.SUM);
                case Aggregate.Variance _, Aggregate.StandardDeviation _ ->
                    need(x, Moments.Part.SUM, Moments.Part.SQUARES);
                case Aggregate.WeightedMean mean -> {
                    need(productOf(mean), Moments.Part.SUM);
                    need(weightOf(mean), Moments.Part.SUM);
                }
                case Aggregate.Quantile quantile -> quantiles.add(quantile);
            }
        }
    }

    private void need(Expression argument, Moments.Part... needed) {
        Collections.addAll(parts.computeIfAbsent(argument, _ -> EnumSet.noneOf(Moments.Part.class)), needed);
    }

    private static Expression productOf(Aggregate.WeightedMean mean) {
        return new Expression.Binary(BinaryOperator.MULTIPLY, mean.argument(), mean.weight());
    }

    /** {@code w + 0 * (x * w)} is exactly the weight, and is missing where the product is. */
    private static Expression weightOf(Aggregate.WeightedMean mean) {
        Expression zero = new Expression.Binary(BinaryOperator.MULTIPLY, new Expression.Constant(0), productOf(mean));
        return new Expression.Binary(BinaryOperator.ADD, mean.weight(), zero);
    }

    /** Empty states, in the order in which a partial holds them. */
    public Map<Expression, Moments> newMoments() {
        Map<Expression, Moments> moments = new LinkedHashMap<>();

        parts.forEach((argument, needed) -> moments.put(argument, new Moments(needed)));
        return moments;
    }

    /** The bytes that each group takes in the states' arrays. Wide sums and histograms come on top. */
    public long bytesPerGroup() {
        return parts.values().stream().mapToLong(Moments::bytesPerGroup).sum()
                + (long) QUANTILE_BYTES * quantiles.size();
    }

    public List<Aggregate.Quantile> quantiles() {
        return quantiles;
    }

    /** Gives an aggregate's value for each group index, NaN if it is missing, from the merged states of this plan. */
    public IntToDoubleFunction finisher(
            Aggregate aggregate, Map<Expression, Moments> moments, List<IntToDoubleFunction> selected) {
        Function<Expression, Moments> stateOf = argument -> requireNonNull(moments.get(argument));
        Expression x = aggregate.argument();
        return switch (aggregate) {
            case Aggregate.Count _ -> stateOf.apply(x)::count;
            case Aggregate.Min _ -> stateOf.apply(x)::min;
            case Aggregate.Max _ -> stateOf.apply(x)::max;
            case Aggregate.Sum _ -> stateOf.apply(x)::sum;
            case Aggregate.Mean _ -> stateOf.apply(x)::mean;
            case Aggregate.Variance _ -> stateOf.apply(x)::variance;
            case Aggregate.StandardDeviation _ -> stateOf.apply(x)::standardDeviation;
            case Aggregate.WeightedMean mean -> {
                Moments products = stateOf.apply(productOf(mean));
                Moments weights = stateOf.apply(weightOf(mean));
                yield groupIndex -> Moments.finite(products.sum(groupIndex) / weights.sum(groupIndex));
            }
            case Aggregate.Quantile quantile -> selected.get(quantiles.indexOf(quantile));
        };
    }
}
