package org.trixel.job.expression;

import com.google.common.collect.Streams;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * All the formulas of a job. The selections, the running values, the {@code where} filter, the keys of groups by value
 * and the aggregates' arguments are evaluated for each visit, and the entries for each group, from its aggregates.
 *
 * @param pairsByMeaning whether its levels pair otherwise by their labels' meaning than by their numbers
 */
public record JobFormulas(
        Loops loops,
        List<LayerSelection> selections,
        boolean pairsByMeaning,
        List<RunningValue> running,
        Optional<Expression> where,
        List<Expression> groupKeys,
        List<Aggregate> aggregates,
        List<ComputeEntry> entries) {
    public JobFormulas with(Optional<Expression> filter) {
        return new JobFormulas(loops, selections, pairsByMeaning, running, filter, groupKeys, aggregates, entries);
    }

    /** With {@code count(1)} among the aggregates, so that no group with a visit is left out as empty. */
    public JobFormulas countingVisits() {
        Aggregate visits = new Aggregate.Count(new Expression.Constant(1));
        List<Aggregate> all = aggregates.contains(visits)
                ? aggregates
                : Stream.concat(aggregates.stream(), Stream.of(visits)).toList();
        return new JobFormulas(loops, selections, pairsByMeaning, running, where, groupKeys, all, entries);
    }

    /** The layers that may be read from one join, or from {@link Expression.Value#DRIVER}, ascending. */
    public int[] layersOf(int join) {
        BitSet layers = new BitSet();
        for (Expression.Value value : valuesOf(join)) {
            if (value.isSelectedPerVisit()) {
                selections.get(value.selection()).candidates().forEach(layers::set);
            } else {
                layers.set(value.layer());
            }
        }
        return layers.stream().toArray();
    }

    /** Those of {@link #layersOf}, after any that stand for a {@link CellCoordinate} of the join's partners. */
    public int[] layersAndCoordinatesOf(int join) {
        IntStream coordinates = Stream.of(CellCoordinate.values())
                .filter(coordinate -> reads(new Expression.OfCell(join, coordinate)::equals))
                .mapToInt(CellCoordinate::layer);
        return IntStream.concat(coordinates, IntStream.of(layersOf(join))).toArray();
    }

    /** Only the general path can give those. */
    public boolean readsCellCoordinates() {
        return reads(Expression.OfCell.class::isInstance);
    }

    private boolean reads(Predicate<Expression> test) {
        return perVisit().anyMatch(formula -> formula.contains(test));
    }

    /** One of the layers of the variable that a value is read from. */
    public int anyLayerOf(Expression.Value value) {
        return value.isSelectedPerVisit() ? selections.get(value.selection()).firstLayer() : value.layer();
    }

    /** What one visit reads from one join, or from the driver. */
    public Set<Expression.Value> valuesOf(int join) {
        Set<Expression.Value> values = new HashSet<>();
        perVisit().forEach(formula -> collectValues(formula, join, values));
        return values;
    }

    /** Ascending, with at least one of each variable that a formula reads from one join, or from the driver. */
    public int[] layersIn(Expression formula, int join) {
        Set<Expression.Value> values = new HashSet<>();
        collectValues(formula, join, values);
        return values.stream().mapToInt(this::anyLayerOf).sorted().toArray();
    }

    /** How many different numbers, variables and operations all the formulas have between them. */
    public int distinctSteps() {
        Set<Expression> steps = new HashSet<>();
        perVisit().forEach(formula -> collectSteps(formula, steps));
        entries.forEach(entry -> collectSteps(entry.expression(), steps));
        return steps.size();
    }

    /** The formulas that are evaluated for each visit. */
    public Stream<Expression> perVisit() {
        return Streams.concat(
                selections.stream().flatMap(selection -> selection.coordinates().stream()),
                running.stream().flatMap(value -> Stream.of(value.start(), value.next())),
                where.stream(),
                groupKeys.stream(),
                aggregates.stream().flatMap(aggregate -> aggregate.arguments().stream()));
    }

    private static void collectSteps(Expression expression, Set<Expression> steps) {
        if (steps.add(expression)) {
            expression.operands().forEach(operand -> collectSteps(operand, steps));
        }
    }

    private static void collectValues(Expression expression, int join, Set<Expression.Value> values) {
        if (expression instanceof Expression.Value value && value.join() == join) {
            values.add(value);
        }
        for (Expression operand : expression.operands()) {
            collectValues(operand, join, values);
        }
    }

    /** How many running values each position has, with those of all its visits. */
    public int runningColumns() {
        return running.size() * loops.visits();
    }
}
