package org.trixel.job;

import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.trixel.job.expression.Aggregate;
import org.trixel.job.expression.BinaryOperator;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.Expression.Value;
import org.trixel.job.expression.UnaryOperator;
import org.trixel.job.group.StampRule;
import org.trixel.job.group.StepPeriods;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.job.join.Reduce;
import org.trixel.model.cells.IngestUnit.Step;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.dataset.Variable;
import org.trixel.model.work.YieldPoint;

/**
 * Finds the variables of some kind whose size passes into a job's aggregates, and the driving steps that share a group.
 * A formula that subtracts one step's value from another's is taken to know what it does with that variable.
 */
record AddedValues(Job job, BiPredicate<Variable, Dataset> isOfKind) {
    private static final Set<BinaryOperator> CONDITIONS = EnumSet.of(
            BinaryOperator.EQUAL,
            BinaryOperator.NOT_EQUAL,
            BinaryOperator.LESS,
            BinaryOperator.LESS_OR_EQUAL,
            BinaryOperator.GREATER,
            BinaryOperator.GREATER_OR_EQUAL,
            BinaryOperator.AND,
            BinaryOperator.OR);

    private record Source(DatasetId dataset, String variable) {}

    /** Those in any aggregate but a count, each once. */
    List<Value> all() {
        boolean hasAny = Stream.concat(
                        Stream.of(job.driver()), job.joins().stream().map(Join::dataset))
                .anyMatch(dataset ->
                        dataset.schema().variables().stream().anyMatch(each -> isOfKind.test(each, dataset)));
        return job.aggregates().stream()
                .filter(aggregate -> hasAny && !(aggregate instanceof Aggregate.Count))
                .flatMap(this::in)
                .distinct()
                .toList();
    }

    Stream<Value> in(Aggregate aggregate) {
        Set<Source> differenced = differencedIn(aggregate.argument()).collect(Collectors.toSet());
        return carriedBy(aggregate.argument()).filter(value -> !differenced.contains(sourceOf(value)));
    }

    /** Those whose size passes through an entry's aggregates into its own. A difference of two such amounts has none. */
    Stream<Value> keptBy(Expression entry) {
        YieldPoint.offer();
        return switch (entry) {
            case Expression.Aggregated(int index) ->
                Stream.of(job.aggregates().get(index))
                        .filter(aggregate ->
                                EntryDescriber.statisticInSameUnits(aggregate).isPresent())
                        .flatMap(this::in);
            case Expression.Binary(var operator, var left, var right)
            when operator == BinaryOperator.SUBTRACT -> {
                List<Value> added = keptBy(left).toList();
                List<Value> subtracted = keptBy(right).toList();
                yield added.isEmpty() ? subtracted.stream() : subtracted.isEmpty() ? added.stream() : Stream.empty();
            }
            default -> sizedOperands(entry).flatMap(this::keptBy);
        };
    }

    /** How its join combines partners, if those may be of several steps. */
    Optional<Reduce> reductionOverTime(Value value) {
        return reductionOf(value).filter(_ -> reachOf(value) > 0);
    }

    long reachOf(Value value) {
        return joinOf(value).map(join -> join.eligibility().reachMillis()).orElse(0L);
    }

    /** Whether any driving step that the job takes is related so to the one before it in its group. */
    boolean anyInOneGroup(List<Step> driving, BiPredicate<Step, Step> areRelated) {
        if (job.timeGroups() instanceof StepPeriods) {
            return false;
        }
        Map<Integer, Step> lastByGroup = new HashMap<>();
        return taken(driving).stream().anyMatch(step -> {
            Step before = lastByGroup.put(job.timeGroups().periodOf(timeOf(step)), step);
            return before != null && areRelated.test(before, step);
        });
    }

    /** The driving steps in the job's range that no condition on time alone leaves out. */
    List<Step> taken(List<Step> driving) {
        return takenInAnyRange(driving.stream()
                .filter(step -> job.timeGroups().range().contains(timeOf(step)))
                .toList());
    }

    List<Step> takenInAnyRange(List<Step> driving) {
        List<Expression> conditions = job.where().stream()
                .flatMap(AddedValues::conjuncts)
                .filter(AddedValues::isOfTimeAlone)
                .toList();
        return driving.stream()
                .filter(step -> conditions.stream().allMatch(each -> Math.abs(valueAt(each, timeOf(step))) > 0))
                .toList();
    }

    long timeOf(Step step) {
        return job.grouping().stamps() == StampRule.AS_STAMPED
                ? step.time()
                : StampRule.ofStatistics(job.driver().schema(), job.formats().ofSnapshot())
                        .timeOf(step, step.time());
    }

    Dataset datasetOf(Value value) {
        return joinOf(value).map(Join::dataset).orElse(job.driver());
    }

    Variable variableOf(Value value) {
        return datasetOf(value)
                .schema()
                .variablesOf(job.formulas().anyLayerOf(value))
                .getFirst();
    }

    private Stream<Source> differencedIn(Expression expression) {
        Stream<Source> deeper = expression.operands().stream().flatMap(this::differencedIn);
        if (expression instanceof Expression.Binary(var operator, var left, var right)
                && operator == BinaryOperator.SUBTRACT) {
            List<Value> added = carriedBy(left).distinct().toList();
            List<Value> subtracted = carriedBy(right).distinct().toList();
            // A stage may have one total under two names, such as its least and its greatest.
            boolean isLonePair = added.size() == 1 && subtracted.size() == 1;
            Stream<Value> own = right instanceof Expression.Running
                    ? added.stream()
                    : added.stream()
                            .flatMap(one -> subtracted.stream()
                                    .filter(other -> areStepsOfOne(one, other)
                                            && (isLonePair || sourceOf(one).equals(sourceOf(other))))
                                    .limit(1)
                                    .flatMap(other -> Stream.of(one, other)));
            return Stream.concat(own.map(this::sourceOf), deeper);
        }
        return deeper;
    }

    private boolean areStepsOfOne(Value one, Value other) {
        return one.join() != other.join()
                && datasetOf(one).id().equals(datasetOf(other).id());
    }

    private Source sourceOf(Value value) {
        return new Source(datasetOf(value).id(), variableOf(value).name());
    }

    /** The values whose size passes into a formula's, as that of a condition's operands does not. */
    private Stream<Value> carriedBy(Expression expression) {
        YieldPoint.offer();
        return expression instanceof Value value
                ? Stream.of(value).filter(this::isCarried)
                : sizedOperands(expression).flatMap(this::carriedBy);
    }

    private static Stream<Expression> sizedOperands(Expression expression) {
        return switch (expression) {
            case Expression.Binary binary when CONDITIONS.contains(binary.operator()) -> Stream.empty();
            case Expression.Unary unary
            when unary.operator() == UnaryOperator.MISSING || unary.operator() == UnaryOperator.NOT -> Stream.empty();
            case Expression.If choice -> Stream.of(choice.then(), choice.otherwise());
            default -> expression.operands().stream();
        };
    }

    private boolean isCarried(Value value) {
        return isOfKind.test(variableOf(value), datasetOf(value))
                && !reductionOf(value).equals(Optional.of(Reduce.COUNT));
    }

    private Optional<Reduce> reductionOf(Value value) {
        return joinOf(value)
                .flatMap(join -> join.match() instanceof Match.Reducing reducing
                        ? Optional.of(reducing.reduce())
                        : Optional.empty());
    }

    private Optional<Join> joinOf(Value value) {
        return value.join() == Value.DRIVER
                ? Optional.empty()
                : Optional.of(job.joins().get(value.join()));
    }

    private static Stream<Expression> conjuncts(Expression condition) {
        return condition instanceof Expression.Binary(var operator, var left, var right)
                        && operator == BinaryOperator.AND
                ? Stream.concat(conjuncts(left), conjuncts(right))
                : Stream.of(condition);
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
}
