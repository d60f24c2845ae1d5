package org.trixel.job;

import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.trixel.job.expression.Aggregate;
import org.trixel.job.expression.BinaryOperator;
import org.trixel.job.expression.ComputeEntry;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.Expression.Value;
import org.trixel.job.expression.UnaryOperator;
import org.trixel.job.group.StampRule;
import org.trixel.job.group.StepPeriods;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.job.join.Reduce;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.Variable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.TimeRange;
import org.trixel.model.work.YieldPoint;

/**
 * Refuses a job that would add up several steps of a running total in one group, and so count the same rain many times.
 * A mean adds them up too. A formula that subtracts one step's total from another's is taken to know what it does.
 */
public final class RunningTotals {
    private static final Set<BinaryOperator> CONDITIONS = EnumSet.of(
            BinaryOperator.EQUAL,
            BinaryOperator.NOT_EQUAL,
            BinaryOperator.LESS,
            BinaryOperator.LESS_OR_EQUAL,
            BinaryOperator.GREATER,
            BinaryOperator.GREATER_OR_EQUAL,
            BinaryOperator.AND,
            BinaryOperator.OR);

    private final Job job;
    private final BiFunction<Dataset, TimeRange, long[]> steps;

    private RunningTotals(Job job, BiFunction<Dataset, TimeRange, long[]> steps) {
        this.job = job;
        this.steps = steps;
    }

    /** @param steps gives the stamps that a dataset has in a range, at the job's snapshot, ascending and each once */
    public static void check(Job job, BiFunction<Dataset, TimeRange, long[]> steps) {
        boolean hasTotals = job.datasets()
                .flatMap(dataset -> dataset.schema().variables().stream())
                .anyMatch(Variable::holdsRunningTotals);
        if (hasTotals) {
            new RunningTotals(job, steps).check();
        }
    }

    private void check() {
        job.aggregates().stream()
                .filter(aggregate -> !(aggregate instanceof Aggregate.Count))
                .flatMap(
                        aggregate -> totalsIn(aggregate.argument()).filter(total -> adds(aggregate) || joinAdds(total)))
                .distinct()
                .forEach(this::check);
    }

    private static boolean adds(Aggregate aggregate) {
        return aggregate instanceof Aggregate.Sum
                || aggregate instanceof Aggregate.Mean
                || aggregate instanceof Aggregate.WeightedMean;
    }

    private boolean joinAdds(Value total) {
        return joinOf(total)
                .filter(join -> join.eligibility().reachMillis() > 0
                        && join.match() instanceof Match.Reducing reducing
                        && (reducing.reduce() == Reduce.SUM || reducing.reduce() == Reduce.MEAN))
                .isPresent();
    }

    private Stream<Value> totalsIn(Expression argument) {
        return takesDifference(argument) ? Stream.empty() : carriedBy(argument);
    }

    private boolean takesDifference(Expression expression) {
        if (expression instanceof Expression.Binary(var operator, var left, var right)
                && operator == BinaryOperator.SUBTRACT) {
            List<Value> subtracted = carriedBy(right).distinct().toList();
            if (carriedBy(left)
                    .distinct()
                    .anyMatch(one -> subtracted.stream().anyMatch(other -> areStepsOfOne(one, other)))) {
                return true;
            }
        }
        return expression.operands().stream().anyMatch(this::takesDifference);
    }

    private boolean areStepsOfOne(Value one, Value other) {
        return one.join() != other.join()
                && datasetOf(one).id().equals(datasetOf(other).id());
    }

    /** The totals whose size passes into a formula's value, as that of a condition's operands does not. */
    private Stream<Value> carriedBy(Expression expression) {
        YieldPoint.offer();
        return switch (expression) {
            case Value value -> Stream.of(value).filter(this::isTotal);
            case Expression.Binary binary when CONDITIONS.contains(binary.operator()) -> Stream.empty();
            case Expression.Unary unary
            when unary.operator() == UnaryOperator.MISSING || unary.operator() == UnaryOperator.NOT -> Stream.empty();
            case Expression.If choice -> Stream.concat(carriedBy(choice.then()), carriedBy(choice.otherwise()));
            default -> expression.operands().stream().flatMap(this::carriedBy);
        };
    }

    private boolean isTotal(Value value) {
        return variableOf(value).holdsRunningTotals()
                && joinOf(value)
                        .filter(join ->
                                join.match() instanceof Match.Reducing reducing && reducing.reduce() == Reduce.COUNT)
                        .isEmpty();
    }

    private void check(Value total) {
        long reach = joinOf(total).map(join -> join.eligibility().reachMillis()).orElse(0L);
        long[] stamps = steps.apply(datasetOf(total), job.time().widenedBy(reach));
        if (stamps.length < 2) {
            return;
        }
        long gap = IntStream.range(1, stamps.length)
                .mapToLong(i -> stamps[i] - stamps[i - 1])
                .min()
                .orElseThrow();
        if ((joinAdds(total) && gap <= 2 * reach)
                || (isAdded(total) && driverHasSeveralTimes() && shareAPeriod(stamps, reach))) {
            throw new TrixelException(
                    ErrorCode.BAD_JOB,
                    "'%s.%s' holds running totals, and the job would add up several of their steps, which counts the"
                            + " same amount many times. The job below adds what came in each step instead. It takes a total"
                            + " that falls, or follows a gap, to have started again; if that happens at a known time, make that the condition,"
                            + " as in 'if(hour == 1, ...'.\n%s",
                    total.alias(),
                    variableOf(total).name(),
                    new StepAmountsJob(
                                    total.alias(),
                                    datasetOf(total).name(),
                                    variableOf(total).name(),
                                    gap)
                            .from(job.spec(), entriesAdding(total)));
        }
    }

    private boolean isAdded(Value total) {
        return job.aggregates().stream().anyMatch(aggregate -> adds(aggregate, total));
    }

    private boolean adds(Aggregate aggregate, Value total) {
        return adds(aggregate) && totalsIn(aggregate.argument()).anyMatch(total::equals);
    }

    private boolean driverHasSeveralTimes() {
        if (job.timeGroups() instanceof StepPeriods) {
            return false;
        }
        if (job.driver().schema().geometry() instanceof Geometry.Swath) {
            return true;
        }
        Optional<Expression> where = job.where().filter(RunningTotals::isOfTimeAlone);
        Set<Integer> groups = new HashSet<>();
        return LongStream.of(steps.apply(job.driver(), job.time()))
                .map(this::timeOf)
                .filter(job.timeGroups().range()::contains)
                .filter(time -> where.isEmpty() || Math.abs(valueAt(where.get(), time)) > 0)
                .anyMatch(time -> !groups.add(job.timeGroups().periodOf(time)));
    }

    private static boolean isOfTimeAlone(Expression expression) {
        return !expression.contains(part -> part instanceof Expression.Input && !(part instanceof Expression.OfTime));
    }

    private double valueAt(Expression ofTime, long time) {
        YieldPoint.offer();
        return ofTime.evaluate(input -> ((Expression.OfTime) input)
                .field()
                .of(time, job.driver().schema().calendar()));
    }

    /** Totals that have bounds are stamped at their end. */
    private long timeOf(long stamp) {
        return job.grouping().stamps() == StampRule.AS_STAMPED ? stamp : stamp - 1;
    }

    private Set<String> entriesAdding(Value total) {
        return job.entries().stream()
                .filter(entry -> entry.expression()
                        .contains(part -> part instanceof Expression.Aggregated(int index)
                                && adds(job.aggregates().get(index), total)))
                .map(ComputeEntry::name)
                .collect(Collectors.toSet());
    }

    /** Whether two of the steps are within reach of one period. */
    private boolean shareAPeriod(long[] stamps, long reach) {
        TimeRange range = job.timeGroups().range();
        Map<Integer, Long> stampByPeriod = new HashMap<>();
        return LongStream.of(stamps).anyMatch(stamp -> {
            TimeRange reached = new TimeRange(timeOf(stamp), timeOf(stamp) + 1)
                    .widenedBy(reach)
                    .intersection(range);
            return reached.length() > 0
                    && LongStream.of(reached.start(), reached.end() - 1)
                            .anyMatch(time -> stampByPeriod.computeIfAbsent(
                                            job.timeGroups().periodOf(time), _ -> stamp)
                                    != stamp);
        });
    }

    private Optional<Join> joinOf(Value value) {
        return value.join() == Value.DRIVER
                ? Optional.empty()
                : Optional.of(job.joins().get(value.join()));
    }

    private Dataset datasetOf(Value value) {
        return joinOf(value).map(Join::dataset).orElse(job.driver());
    }

    private Variable variableOf(Value value) {
        return datasetOf(value)
                .schema()
                .variablesOf(job.formulas().anyLayerOf(value))
                .getFirst();
    }
}
