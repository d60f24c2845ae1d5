package org.trixel.compute.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongUnaryOperator;
import org.trixel.job.expression.Aggregate;
import org.trixel.job.expression.BinaryOperator;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.UnaryOperator;

/**
 * Maps a job's aggregates to the {@link AggregateStates} that compute them. Aggregates of the same expressions share a
 * state; each value of a given rank is selected on its own. Scans and mergers both derive the plan from the job, so
 * partials need not describe themselves.
 */
public final class StatePlan {
    /** A group's key range, in the query and as it is kept, its rank, and its answer. */
    private static final int QUANTILE_BYTES = 128;

    /** The arguments of a {@link PairState}. */
    public record Pair(Expression first, Expression second) {}

    /** An order statistic of an expression, whose rank, counted from 1, follows from the number of values. */
    public record Rank(Expression argument, LongUnaryOperator ofCount) {}

    final Map<Expression, Set<Moments.Part>> parts = new LinkedHashMap<>();
    final Map<Pair, Set<PairMoments.Side>> squares = new LinkedHashMap<>();
    final Set<Pair> maxima = new LinkedHashSet<>();
    private final List<Rank> ranks = new ArrayList<>();
    private final Map<Aggregate, Integer> firstRanks = new HashMap<>();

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
                case Aggregate.Covariance pairs -> need(pairOf(pairs));
                case Aggregate.Slope pairs -> need(pairOf(pairs), PairMoments.Side.SECOND);
                case Aggregate.Correlation pairs -> need(pairOf(pairs), PairMoments.Side.values());
                case Aggregate.AtMax pairs -> maxima.add(pairOf(pairs));
                case Aggregate.AtMin pairs -> maxima.add(pairOf(pairs));
                case Aggregate.Quantile(var _, double q) -> select(aggregate, count -> Math.ceil(q * count));
                case Aggregate.InterpolatedQuantile(var _, double q, var method) -> {
                    need(x);
                    select(aggregate, count -> Math.floor(method.position(q, count)) + 1);
                    select(aggregate, count -> Math.ceil(method.position(q, count)) + 1);
                }
            }
        }
    }

    private void need(Expression argument, Moments.Part... needed) {
        Collections.addAll(parts.computeIfAbsent(argument, _ -> EnumSet.noneOf(Moments.Part.class)), needed);
    }

    private void need(Pair pair, PairMoments.Side... squared) {
        Collections.addAll(squares.computeIfAbsent(pair, _ -> EnumSet.noneOf(PairMoments.Side.class)), squared);
    }

    private void select(Aggregate quantile, DoubleUnaryOperator rank) {
        firstRanks.putIfAbsent(quantile, ranks.size());
        ranks.add(new Rank(
                quantile.argument(), count -> Math.clamp((long) rank.applyAsDouble((double) count), 1, count)));
    }

    /** The least key is the greatest of the negated keys. */
    static Pair pairOf(Aggregate.OfPairs aggregate) {
        return new Pair(
                aggregate.argument(),
                aggregate instanceof Aggregate.AtMin
                        ? new Expression.Unary(UnaryOperator.NEGATE, aggregate.second())
                        : aggregate.second());
    }

    static Expression productOf(Aggregate.WeightedMean mean) {
        return new Expression.Binary(BinaryOperator.MULTIPLY, mean.argument(), mean.weight());
    }

    /** {@code w + 0 * (x * w)} is exactly the weight, and is missing where the product is. */
    static Expression weightOf(Aggregate.WeightedMean mean) {
        Expression zero = new Expression.Binary(BinaryOperator.MULTIPLY, new Expression.Constant(0), productOf(mean));
        return new Expression.Binary(BinaryOperator.ADD, mean.weight(), zero);
    }

    /** The bytes that each group takes in the states' arrays. Wide sums and histograms come on top. */
    public long bytesPerGroup() {
        return parts.values().stream().mapToLong(Moments::bytesPerGroup).sum()
                + squares.values().stream()
                        .mapToLong(PairMoments::bytesPerGroup)
                        .sum()
                + (long) ValueAtMaximum.BYTES_PER_GROUP * maxima.size()
                + (long) QUANTILE_BYTES * ranks.size();
    }

    /** The parts of each expression's {@link Moments}, in a partial's order. Empty if it has any other kind of state. */
    public Optional<Map<Expression, Set<Moments.Part>>> onlyMoments() {
        return Optional.of(parts).filter(_ -> squares.isEmpty() && maxima.isEmpty() && ranks.isEmpty());
    }

    /** Whether it has {@link PairMoments}, and otherwise only {@link Moments} of some parts. */
    public boolean hasPairMomentsAndOnly(Set<Moments.Part> allowed) {
        return !squares.isEmpty()
                && maxima.isEmpty()
                && ranks.isEmpty()
                && parts.values().stream().allMatch(allowed::containsAll);
    }

    /** What its quantiles need: one for each, or two if it is interpolated. */
    public List<Rank> ranks() {
        return ranks;
    }

    /** The number of the first of the {@link #ranks} that has this one's expression. */
    public int leaderOf(int rank) {
        return Lists.transform(ranks, Rank::argument).indexOf(ranks.get(rank).argument());
    }

    int firstRankOf(Aggregate quantile) {
        return requireNonNull(firstRanks.get(quantile));
    }
}
