package org.trixel.compute.scan;

import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Supplier;
import org.trixel.compute.eval.ExpressionProgram;
import org.trixel.job.expression.Expression;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;

/**
 * Memoises, for each cell of a patch, the values of expressions that depend on the position alone, such as
 * {@code cos(radians(lat))}. They are the same at every step.
 */
public final class PositionalValues {
    /** The programs, which all patches of a scan share. */
    public static final class Programs {
        private final IdentityHashMap<Expression, ExpressionProgram> programs = new IdentityHashMap<>();

        public int count() {
            return programs.size();
        }

        private ExpressionProgram of(Expression expression) {
            return programs.computeIfAbsent(expression, _ -> {
                // Its values are kept for the patch in hand and the one before, each by row and by cell.
                MemoryAccount.current().add(MemoryUse.FORMULAS, 4L * Double.BYTES * ExpressionProgram.LENGTH);
                return ExpressionProgram.of(List.of(expression));
            });
        }
    }

    private final Programs programs;
    private final Supplier<CellCentres> centres;
    private final IdentityHashMap<Expression, double[]> columns = new IdentityHashMap<>(2);

    public PositionalValues(Programs programs, Supplier<CellCentres> centres) {
        this.programs = programs;
        this.centres = centres;
    }

    /** By cell. */
    public double[] of(Expression expression) {
        double[] column = columns.get(expression);
        if (column == null) {
            column = evaluate(programs.of(expression), centres.get());
            columns.put(expression, column);
        }
        return column;
    }

    private static double[] evaluate(ExpressionProgram program, CellCentres centres) {
        for (ExpressionProgram.Input input : program.inputs()) {
            int[] microdegrees =
                    input.expression() instanceof Expression.Latitude ? centres.latitudes() : centres.longitudes();
            double[] degrees = input.values();
            for (int cell = 0; cell < microdegrees.length; cell++) {
                degrees[cell] = microdegrees[cell] / 1e6;
            }
        }
        program.run(centres.count());
        return Arrays.copyOf(program.output(0), centres.count());
    }
}
