package org.trixel.compute.rows;

import static org.trixel.compute.rows.loops.WordLoops.STRIPS;
import static org.trixel.piece.GridPatch.COLUMNS;
import static org.trixel.piece.GridPatch.ROWS;
import static org.trixel.piece.rows.Sheet.LANES;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.eval.ExpressionInputs;
import org.trixel.compute.eval.ExpressionProgram;
import org.trixel.compute.rows.loops.RegisterLoops;
import org.trixel.compute.rows.loops.WordLoops;
import org.trixel.job.expression.BinaryOperator;
import org.trixel.job.expression.Expression;
import org.trixel.piece.rows.Slots;

/**
 * Evaluates some expressions for the current line, in registers. Entries at which every stored value is +0 are left out
 * where that is safe: the valid cells there are the line's <i>rest</i>, and an expression has one value for all of the
 * rest in a row.
 */
final class Formula {
    /** Fills an input's register. */
    interface Loader {
        void load(int[] entries, double[] register);
    }

    /** Finds what a formula's leaves stand for. */
    interface Leaves {
        Supplier<Operand> operandOf(Expression.Value value);

        /** For an expression of the position alone, or a uniform one. */
        Loader loaderOf(Expression input);

        /** In degrees, of a row of the patch. */
        double latitudeOf(int row);
    }

    /** An expression is +0 but where both are live. They are the same, unless it is their product. */
    private record Factors(Supplier<Operand> left, Supplier<Operand> right) {}

    /** For each strip. */
    final int[] entries = new int[STRIPS];

    /** The words of the cells that are kept and valid. Those of them outside the entries are the rest. */
    final int[] rest = new int[COLUMNS];

    private final Line line;
    private final Leaves leaves;
    private final List<Expression> expressions;
    private final ExpressionProgram program;
    private final List<Loader> loaders = new ArrayList<>();
    private final List<Supplier<Operand>> operands;
    private final List<Factors> terms = new ArrayList<>();
    private final boolean skipsZeros;
    private final boolean readsLatitude;
    private final int[] restLive = new int[STRIPS];

    /** By expression and row, and the latitudes that they are for. */
    private final double[][] restValues;

    private final double[] restLatitudes = new double[ROWS];
    private final int[] offsets = new int[Slots.MAX];

    /** By expression: its register, if its operands' NaN does not carry over to it. */
    private final double[] @Nullable [] masked;

    private boolean hasRest;

    /** @param mayHaveRest whether the caller can take one */
    Formula(List<Expression> expressions, boolean mayHaveRest, Line line, Leaves leaves) {
        this.line = line;
        this.leaves = leaves;
        this.expressions = expressions;
        program = ExpressionProgram.withPositionalInputs(expressions);
        for (ExpressionProgram.Input input : program.inputs()) {
            if (input.expression() instanceof Expression.Value value) {
                Supplier<Operand> operand = leaves.operandOf(value);
                loaders.add((some, register) -> operand.get().write(some, register));
            } else {
                loaders.add(leaves.loaderOf(input.expression()));
            }
        }
        ExpressionInputs inputs = ExpressionInputs.of(expressions);
        List<Expression.Value> values = inputs.values();
        operands = values.stream().map(leaves::operandOf).toList();
        readsLatitude = inputs.inputs().contains(new Expression.Latitude());
        skipsZeros = mayHaveRest
                && inputs.inputs().size() == values.size() + (readsLatitude ? 1 : 0)
                && expressions.stream().allMatch(each -> values.stream().allMatch(each::isMissingWith));
        Set<List<Expression>> found = new LinkedHashSet<>();
        expressions.forEach(each -> findTerms(each, !each.contains(Formula::tellsZerosApart), found));
        for (List<Expression> term : found) {
            terms.add(new Factors(
                    leaves.operandOf((Expression.Value) term.getFirst()),
                    leaves.operandOf((Expression.Value) term.getLast())));
        }
        masked = expressions.stream()
                .map(each -> values.stream().anyMatch(each::isMissingWith)
                        ? null
                        : Scratch.withRoom(new double[0], ExpressionProgram.LENGTH))
                .toArray(double[][]::new);
        restValues = new double[expressions.size()][ROWS];
        Arrays.fill(restLatitudes, Double.NaN);
    }

    private static boolean tellsZerosApart(Expression part) {
        return part instanceof Expression.Binary binary && binary.operator() == BinaryOperator.ATAN2;
    }

    private static void findTerms(Expression expression, boolean allowsProducts, Set<List<Expression>> found) {
        if (expression instanceof Expression.Value) {
            found.add(List.of(expression));
        } else if (allowsProducts
                && expression instanceof Expression.Binary(var operator, Expression.Value _, Expression.Value _)
                && operator == BinaryOperator.MULTIPLY) {
            found.add(expression.operands());
        } else {
            expression.operands().forEach(operand -> findTerms(operand, allowsProducts, found));
        }
    }

    /** Evaluates the line, which must keep a cell. */
    void run() {
        findEntries();
        int count = 0;
        for (int slots : entries) {
            count += LANES * Integer.bitCount(slots);
        }
        if (count > 0) {
            for (int i = 0; i < loaders.size(); i++) {
                loaders.get(i).load(entries, program.inputs().get(i).values());
            }
            program.run(count);
            for (int i = 0; i < masked.length; i++) {
                if (masked[i] != null) {
                    mask(program.output(i), masked[i]);
                }
            }
        }
    }

    private void mask(double[] register, double[] out) {
        for (int strip = 0, to = 0; strip < STRIPS; to += LANES * Integer.bitCount(entries[strip++])) {
            for (int slot = 0; slot < Slots.MAX; slot++) {
                offsets[slot] = LANES * Integer.bitCount(entries[strip] & (1 << slot) - 1);
            }
            RegisterLoops.best()
                    .copy(
                            register,
                            to,
                            offsets,
                            line.keep,
                            strip * LANES,
                            entries[strip],
                            entries[strip],
                            out,
                            to,
                            LANES);
        }
    }

    private void findEntries() {
        System.arraycopy(line.live, 0, entries, 0, STRIPS);
        hasRest = false;
        // The rest of a folded line would have a value for each row.
        if (!skipsZeros || (readsLatitude && line.fold > 1)) {
            return;
        }
        System.arraycopy(line.keep, 0, rest, 0, COLUMNS);
        System.arraycopy(line.live, 0, restLive, 0, STRIPS);
        for (Supplier<Operand> operand : operands) {
            if (operand.get().mayHaveMissing()) {
                WordLoops.best().intersect(rest, operand.get().valid(), rest, restLive);
            }
        }
        Arrays.fill(entries, 0);
        for (Factors term : terms) {
            Operand left = term.left.get();
            Operand right = term.right.get();
            int[] lefts = left.live();
            int[] rights = right.live();
            for (int strip = 0; strip < STRIPS; strip++) {
                entries[strip] |=
                        restLive[strip] & (lefts[strip] & rights[strip] | left.gaps()[strip] | right.gaps()[strip]);
            }
        }
        hasRest = !Arrays.equals(entries, restLive);
    }

    /** An expression's values at the {@link #entries}. Those of cells that are not kept are NaN. */
    double[] register(int expression) {
        return masked[expression] == null ? program.output(expression) : masked[expression];
    }

    /** NaN if there is no rest, or if that is missing. */
    double restValue(int expression) {
        if (!hasRest) {
            return Double.NaN;
        }
        int row = readsLatitude ? line.firstRow() : 0;
        double latitude = readsLatitude ? leaves.latitudeOf(row) : 0;
        if (restLatitudes[row] != latitude) {
            restLatitudes[row] = latitude;
            for (int i = 0; i < restValues.length; i++) {
                restValues[i][row] =
                        expressions.get(i).evaluate(input -> input instanceof Expression.Latitude ? latitude : 0);
            }
        }
        return restValues[expression][row];
    }
}
