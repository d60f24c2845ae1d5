package org.trixel.compute.eval;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.trixel.job.expression.Expression;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.Patch;

/**
 * A vectorised interpreter, as in a column store: expressions are compiled to a list of instructions, each of which
 * works on arrays of up to {@link #LENGTH} cells or groups. The caller fills the arrays of its {@link #inputs}, runs
 * it, and reads each {@link #output}. Common subexpressions are computed once. Not thread-safe.
 */
public final class ExpressionProgram {
    public static final int LENGTH = Patch.MAX_CELLS;

    /** For the scratch arrays of the filter or the collector that each program belongs to. */
    private static final int OWNER_BYTES = 24 << 10;

    /** A few milliseconds of the slowest operations. */
    private static final int VALUES_PER_PAUSE = 1 << 15;

    /**
     * An expression whose values the caller provides, and where it is to put them.
     *
     * @param isUniform whether it depends on the time and the loop variables alone
     */
    public record Input(Expression expression, boolean isUniform, double[] values) {}

    private final Predicate<Expression> isInput;
    private final Map<Expression, double[]> registers = new HashMap<>();
    private final Multiset<Expression> uses = HashMultiset.create();
    private final List<Input> inputs = new ArrayList<>();
    private final List<IntConsumer> instructions = new ArrayList<>();
    private final List<double[]> outputs;
    private int valuesSincePause;

    /** Its inputs are the expressions' leaves. */
    public static ExpressionProgram of(List<Expression> expressions) {
        return new ExpressionProgram(expressions, _ -> false);
    }

    /**
     * The largest parts that depend on the position alone are inputs too, since they are the same at every step. So are
     * the largest uniform parts, which are the same at every position.
     */
    public static ExpressionProgram withPositionalInputs(List<Expression> expressions) {
        return new ExpressionProgram(expressions, expression -> {
            ExpressionInputs leaves = ExpressionInputs.of(expression);
            return leaves.isPositional() || leaves.isUniform();
        });
    }

    private ExpressionProgram(List<Expression> expressions, Predicate<Expression> isInput) {
        MemoryAccount.current().add(MemoryUse.FORMULAS, OWNER_BYTES);
        this.isInput = isInput;
        expressions.forEach(this::countUses);
        this.outputs = expressions.stream().map(this::registerOf).toList();
    }

    private void countUses(Expression expression) {
        if (uses.add(expression, 1) == 0) {
            expression.operands().forEach(this::countUses);
        }
    }

    public List<Input> inputs() {
        return inputs;
    }

    /** Evaluates the first {@code count} elements. Inputs are left as they were. */
    public void run(int count) {
        for (IntConsumer instruction : instructions) {
            instruction.accept(count);
            valuesSincePause += count;
            if (valuesSincePause >= VALUES_PER_PAUSE) {
                valuesSincePause = 0;
                YieldPoint.offer();
            }
        }
    }

    /** Always the same array, which the caller must not change. Missing values are NaN. */
    public double[] output(int index) {
        return outputs.get(index);
    }

    static double[] newRegister() {
        MemoryAccount.current().add(MemoryUse.FORMULAS, Double.BYTES * LENGTH);
        YieldPoint.offer();
        return new double[LENGTH];
    }

    private double[] registerOf(Expression expression) {
        double[] register = registers.get(expression);
        if (register == null) {
            register = newRegister();
            compile(expression, register);
            registers.put(expression, register);
        }
        return register;
    }

    private void compile(Expression expression, double[] out) {
        if (expression instanceof Expression.Input || isInput.test(expression)) {
            inputs.add(new Input(expression, expression.isUniform(), out));
        } else if (ExpressionInputs.of(expression).isConstant()) {
            Arrays.fill(out, expression.evaluate(_ -> Double.NaN));
        } else if (FusedInstruction.isArithmetic(expression)) {
            instructions.add(
                    new FusedInstruction.Builder(part -> uses.count(part) > 1 || isInput.test(part), this::registerOf)
                            .build(expression, out));
        } else {
            double[][] in = expression.operands().stream().map(this::registerOf).toArray(double[][]::new);
            instructions.add(instruction(expression, in, out));
        }
    }

    static IntConsumer instruction(Expression expression, double[][] in, double[] out) {
        return switch (expression) {
            case Expression.Unary unary -> count -> ArrayOperators.apply(unary.operator(), in[0], out, count);
            case Expression.Binary binary -> count -> ArrayOperators.apply(binary.operator(), in[0], in[1], out, count);
            case Expression.If _ -> count -> LogicLoops.best().choose(in[0], in[1], in[2], out, count);
            case Expression.Bits _ -> count -> ArrayOperators.bits(in[0], in[1], in[2], out, count);
            case Expression.Constant _, Expression.Input _ -> throw new IllegalArgumentException("Not an operation");
        };
    }
}
