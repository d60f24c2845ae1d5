package org.trixel.job.expression;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** All that a job evaluates: {@code where} and the aggregates' arguments for each cell, the entries for each group. */
public record Formulas(Optional<Expression> where, List<Aggregate> aggregates, List<Entry> entries) {
    /** The layers that are read from one join, or from {@link Expression.Value#DRIVER}, ascending. */
    public int[] layersOf(int join) {
        BitSet layers = new BitSet();
        where.ifPresent(condition -> collectLayers(condition, join, layers));
        for (Aggregate aggregate : aggregates) {
            collectLayers(aggregate.argument(), join, layers);
            if (aggregate instanceof Aggregate.WeightedMean mean) {
                collectLayers(mean.weight(), join, layers);
            }
        }
        return layers.stream().toArray();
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
