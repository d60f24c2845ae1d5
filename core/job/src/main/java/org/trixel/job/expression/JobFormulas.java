package org.trixel.job.expression;

import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * All the formulas of a job. The {@code where} filter and the aggregates' arguments are evaluated for each cell, and
 * the entries for each group, from its aggregates.
 */
public record JobFormulas(Optional<Expression> where, List<Aggregate> aggregates, List<ComputeEntry> entries) {
    /** The layers that are read from one join, or from {@link Expression.Value#DRIVER}, ascending. */
    public int[] layersOf(int join) {
        BitSet layers = new BitSet();
        where.ifPresent(condition -> collectLayers(condition, join, layers));
        for (Aggregate aggregate : aggregates) {
            argumentsOf(aggregate).forEach(argument -> collectLayers(argument, join, layers));
        }
        return layers.stream().toArray();
    }

    /** How many different numbers, variables and operations all the formulas have between them. */
    public int distinctSteps() {
        Set<Expression> steps = new HashSet<>();
        where.ifPresent(condition -> collectSteps(condition, steps));
        entries.forEach(entry -> collectSteps(entry.expression(), steps));
        for (Aggregate aggregate : aggregates) {
            argumentsOf(aggregate).forEach(argument -> collectSteps(argument, steps));
        }
        return steps.size();
    }

    /** The formulas that an aggregate evaluates for each cell. */
    private static List<Expression> argumentsOf(Aggregate aggregate) {
        return switch (aggregate) {
            case Aggregate.WeightedMean mean -> List.of(mean.argument(), mean.weight());
            case Aggregate.Count _,
                    Aggregate.Min _,
                    Aggregate.Max _,
                    Aggregate.Sum _,
                    Aggregate.Mean _,
                    Aggregate.Variance _,
                    Aggregate.StandardDeviation _,
                    Aggregate.Quantile _ -> List.of(aggregate.argument());
        };
    }

    private static void collectSteps(Expression expression, Set<Expression> steps) {
        if (steps.add(expression)) {
            expression.operands().forEach(operand -> collectSteps(operand, steps));
        }
    }

    private static void collectLayers(Expression expression, int join, BitSet layers) {
        if (expression instanceof Expression.Value value && value.join() == join) {
            layers.set(value.layer());
        }
        for (Expression operand : expression.operands()) {
            collectLayers(operand, join, layers);
        }
    }
}
