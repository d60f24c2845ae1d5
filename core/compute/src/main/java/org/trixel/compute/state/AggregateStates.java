package org.trixel.compute.state;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntToDoubleFunction;
import org.trixel.compute.eval.EntryEvaluator;
import org.trixel.compute.eval.EntryEvaluator.Finisher;
import org.trixel.compute.exact.ExactSums;
import org.trixel.job.Job;
import org.trixel.job.expression.Aggregate;
import org.trixel.job.expression.Expression;

/**
 * One set of the states that a {@link StatePlan} calls for, apart from those of quantiles. A scan fills one, and a
 * merger adds up another. Either may read each aggregate's value from its own.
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

    /** @param ranked for each of the plan's {@link StatePlan#ranks}, its value by group index, or NaN if it is missing */
    public EntryEvaluator evaluator(Job job, List<IntToDoubleFunction> ranked) {
        return new EntryEvaluator(
                job.entries(),
                job.aggregates().stream()
                        .map(aggregate -> finisher(aggregate, ranked))
                        .toList());
    }

    private Finisher finisher(Aggregate aggregate, List<IntToDoubleFunction> ranked) {
        Expression x = aggregate.argument();
        return switch (aggregate) {
            case Aggregate.Count _ -> momentsOf(x)::counts;
            case Aggregate.Sum _ -> momentsOf(x)::sums;
            case Aggregate.Mean _ -> momentsOf(x)::means;
            case Aggregate.WeightedMean mean ->
                ratio(momentsOf(StatePlan.productOf(mean)), momentsOf(StatePlan.weightOf(mean)));
            case Aggregate.Min _ -> Finisher.of(momentsOf(x)::min);
            case Aggregate.Max _ -> Finisher.of(momentsOf(x)::max);
            case Aggregate.Variance _ -> Finisher.of(momentsOf(x)::variance);
            case Aggregate.StandardDeviation _ -> Finisher.of(momentsOf(x)::standardDeviation);
            case Aggregate.Covariance pairs -> Finisher.of(momentsOf(pairs)::covariance);
            case Aggregate.Slope pairs -> Finisher.of(momentsOf(pairs)::slope);
            case Aggregate.Correlation pairs -> Finisher.of(momentsOf(pairs)::correlation);
            case Aggregate.AtMax pairs -> Finisher.of(requireNonNull(maxima.get(StatePlan.pairOf(pairs)))::value);
            case Aggregate.AtMin pairs -> Finisher.of(requireNonNull(maxima.get(StatePlan.pairOf(pairs)))::value);
            case Aggregate.Quantile _ -> Finisher.of(ranked.get(plan.firstRankOf(aggregate)));
            case Aggregate.InterpolatedQuantile quantile -> {
                int first = plan.firstRankOf(aggregate);
                yield Finisher.of(interpolation(quantile, ranked.get(first), ranked.get(first + 1)));
            }
        };
    }

    private static Finisher ratio(Moments products, Moments weights) {
        return (groupIndexes, from, count, values) -> {
            double[] divisors = new double[count];
            products.sums(groupIndexes, from, count, values);
            weights.sums(groupIndexes, from, count, divisors);
            for (int i = 0; i < count; i++) {
                values[i] = ExactSums.finiteOrNaN(values[i] / divisors[i]);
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
