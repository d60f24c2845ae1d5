package org.trixel.compute.state;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntToDoubleFunction;
import org.trixel.job.expression.Aggregate;
import org.trixel.job.expression.Expression;

/**
 * One set of the states that a {@link StatePlan} calls for, apart from those of quantiles. A scan fills one, and a
 * merger adds up another, from which it reads each aggregate's value.
 */
public final class AggregateStates {
    private final StatePlan plan;
    private final Map<Expression, Moments> moments = new LinkedHashMap<>();
    private final Map<StatePlan.Pair, PairMoments> pairMoments = new LinkedHashMap<>();
    private final Map<StatePlan.Pair, ValueAtMaximum> maxima = new LinkedHashMap<>();

    public AggregateStates(StatePlan plan) {
        this.plan = plan;
        plan.parts.forEach((argument, needed) -> moments.put(argument, new Moments(needed)));
        plan.squares.forEach((pair, needed) -> pairMoments.put(pair, new PairMoments(needed)));
        plan.maxima.forEach(pair -> maxima.put(pair, new ValueAtMaximum()));
    }

    /** Gives each state with its arguments, in the order in which a partial holds them. */
    public void forEach(BiConsumer<Expression, Moments> ofValues, BiConsumer<StatePlan.Pair, PairState> ofPairs) {
        moments.forEach(ofValues);
        pairMoments.forEach(ofPairs);
        maxima.forEach(ofPairs);
    }

    /** In the same order. */
    public void forEach(Consumer<MergedState> action) {
        forEach((_, state) -> action.accept(state), (_, state) -> action.accept(state));
    }

    /**
     * Gives an aggregate's value for each group index, or NaN if it is missing.
     *
     * @param ranked likewise, the value of each of the plan's {@link StatePlan#ranks}
     */
    public IntToDoubleFunction finisher(Aggregate aggregate, List<IntToDoubleFunction> ranked) {
        Expression x = aggregate.argument();
        return switch (aggregate) {
            case Aggregate.Count _ -> momentsOf(x)::count;
            case Aggregate.Min _ -> momentsOf(x)::min;
            case Aggregate.Max _ -> momentsOf(x)::max;
            case Aggregate.Sum _ -> momentsOf(x)::sum;
            case Aggregate.Mean _ -> momentsOf(x)::mean;
            case Aggregate.Variance _ -> momentsOf(x)::variance;
            case Aggregate.StandardDeviation _ -> momentsOf(x)::standardDeviation;
            case Aggregate.WeightedMean mean -> {
                Moments products = momentsOf(StatePlan.productOf(mean));
                Moments weights = momentsOf(StatePlan.weightOf(mean));
                yield groupIndex -> Moments.finite(products.sum(groupIndex) / weights.sum(groupIndex));
            }
            case Aggregate.Covariance pairs -> momentsOf(pairs)::covariance;
            case Aggregate.Slope pairs -> momentsOf(pairs)::slope;
            case Aggregate.Correlation pairs -> momentsOf(pairs)::correlation;
            case Aggregate.AtMax pairs -> requireNonNull(maxima.get(StatePlan.pairOf(pairs)))::value;
            case Aggregate.AtMin pairs -> requireNonNull(maxima.get(StatePlan.pairOf(pairs)))::value;
            case Aggregate.Quantile _ -> ranked.get(plan.firstRankOf(aggregate));
            case Aggregate.InterpolatedQuantile quantile -> {
                int first = plan.firstRankOf(aggregate);
                yield interpolation(quantile, ranked.get(first), ranked.get(first + 1));
            }
        };
    }

    private IntToDoubleFunction interpolation(
            Aggregate.InterpolatedQuantile quantile, IntToDoubleFunction lower, IntToDoubleFunction upper) {
        Moments counts = momentsOf(quantile.argument());
        return groupIndex -> {
            double position = quantile.method().position(quantile.q(), Math.max(1, counts.count(groupIndex)));
            double fraction = position - Math.floor(position);
            double below = lower.applyAsDouble(groupIndex);
            return fraction == 0 ? below : Moments.finite(below + fraction * (upper.applyAsDouble(groupIndex) - below));
        };
    }

    private Moments momentsOf(Expression argument) {
        return requireNonNull(moments.get(argument));
    }

    private PairMoments momentsOf(Aggregate.OfPairs aggregate) {
        return requireNonNull(pairMoments.get(StatePlan.pairOf(aggregate)));
    }
}
