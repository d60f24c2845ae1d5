package org.trixel.compute.eval;

import java.util.List;
import java.util.function.IntToDoubleFunction;
import org.trixel.job.expression.ComputeEntry;
import org.trixel.job.expression.Expression;

/**
 * Finishes groups: evaluates a job's {@code compute} entries, which are arithmetic on aggregates. Zero is +0, and every
 * missing value is the same NaN. Not thread-safe.
 */
public final class EntryEvaluator {
    private static final long INFINITY = Double.doubleToRawLongBits(Double.POSITIVE_INFINITY);
    private static final long MISSING = Double.doubleToRawLongBits(Double.NaN);

    /** Gives an aggregate's values. */
    public interface Finisher {
        /** Sets the first values to those of as many group indexes from some place on. Missing is NaN, and zero is +0. */
        void finish(int[] groupIndexes, int from, int count, double[] values);

        static Finisher of(IntToDoubleFunction valueOfGroupIndex) {
            return (groupIndexes, from, count, values) -> {
                for (int i = 0; i < count; i++) {
                    values[i] = valueOfGroupIndex.applyAsDouble(groupIndexes[from + i]) + 0.0;
                }
            };
        }
    }

    private final int entryCount;
    private final ExpressionProgram program;
    private final List<Finisher> aggregates;

    /** @param aggregates in the job's order */
    public EntryEvaluator(List<ComputeEntry> entries, List<Finisher> aggregates) {
        this.aggregates = aggregates;
        entryCount = entries.size();
        program = ExpressionProgram.of(
                entries.stream().map(ComputeEntry::expression).toList());
    }

    /** Each entry's value for each of the group indexes. */
    public double[][] evaluate(int[] groupIndexes) {
        double[][] values = new double[entryCount][groupIndexes.length];
        for (int first = 0; first < groupIndexes.length; first += ExpressionProgram.LENGTH) {
            int count = Math.min(ExpressionProgram.LENGTH, groupIndexes.length - first);
            for (ExpressionProgram.Input input : program.inputs()) {
                aggregates
                        .get(((Expression.Aggregated) input.expression()).index())
                        .finish(groupIndexes, first, count, input.values());
            }
            program.run(count);
            for (int entry = 0; entry < entryCount; entry++) {
                copyCanonical(program.output(entry), count, values[entry], first);
            }
        }
        return values;
    }

    /** No branch, since empty groups come in no order. */
    private static void copyCanonical(double[] from, int count, double[] to, int at) {
        for (int i = 0; i < count; i++) {
            long bits = Double.doubleToRawLongBits(from[i] + 0.0);
            long isMissing = INFINITY - (bits & Long.MAX_VALUE) >> 63;
            to[at + i] = Double.longBitsToDouble(bits & ~isMissing | MISSING & isMissing);
        }
    }
}
