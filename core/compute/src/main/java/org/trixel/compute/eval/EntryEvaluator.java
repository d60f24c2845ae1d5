package org.trixel.compute.eval;

import java.util.List;
import java.util.function.IntToDoubleFunction;
import org.trixel.job.expression.ComputeEntry;
import org.trixel.job.expression.Expression;

/**
 * The last step of a merge: evaluates a job's {@code compute} entries, which are arithmetic on aggregates, for a block
 * of finished groups.
 */
public final class EntryEvaluator {
    private EntryEvaluator() {}

    /**
     * Returns each entry's value for each of the given group indexes. Zero is +0, and every missing value is the same
     * NaN.
     *
     * @param aggregates for each of the job's aggregates, its value by group index
     */
    public static double[][] evaluate(
            List<ComputeEntry> entries, List<IntToDoubleFunction> aggregates, int[] groupIndexes) {
        ExpressionProgram program = ExpressionProgram.of(
                entries.stream().map(ComputeEntry::expression).toList());
        double[][] values = new double[entries.size()][groupIndexes.length];
        for (int first = 0; first < groupIndexes.length; first += ExpressionProgram.LENGTH) {
            int count = Math.min(ExpressionProgram.LENGTH, groupIndexes.length - first);
            for (ExpressionProgram.Input input : program.inputs()) {
                IntToDoubleFunction aggregate = aggregates.get(((Expression.Aggregated) input.expression()).index());
                for (int i = 0; i < count; i++) {
                    input.values()[i] = aggregate.applyAsDouble(groupIndexes[first + i]) + 0.0;
                }
            }
            program.run(count);
            for (int entry = 0; entry < values.length; entry++) {
                double[] output = program.output(entry);
                for (int i = 0; i < count; i++) {
                    values[entry][first + i] = Double.isNaN(output[i]) ? Double.NaN : output[i] + 0.0;
                }
            }
        }
        return values;
    }
}
