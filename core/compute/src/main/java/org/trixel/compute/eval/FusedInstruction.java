package org.trixel.compute.eval;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.trixel.job.expression.BinaryOperator;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.UnaryOperator;

/**
 * Operator fusion: several arithmetic operations as one instruction of an {@link ExpressionProgram}. At first they run
 * one after another, each over whole arrays. Once expressions of the same shape have been evaluated for enough cells to
 * pay for it, {@link LoopGenerator} compiles them into a single loop. Constants are no part of a shape, so jobs that
 * differ only in their constants share the compiled code.
 */
final class FusedInstruction implements IntConsumer {
    private static final Map<Object, Character> SYMBOLS = Map.of(
            BinaryOperator.ADD, '+',
            BinaryOperator.SUBTRACT, '-',
            BinaryOperator.MULTIPLY, '*',
            BinaryOperator.DIVIDE, '/',
            UnaryOperator.ABS, '|',
            UnaryOperator.NEGATE, '~');

    private static final int MAX_OPERATIONS = 20;
    /** Tests lower it, so that they meet both ways. */
    private static final long CELLS_BEFORE_COMPILING = Long.getLong("trixel.cellsBeforeCompiling", 100_000_000);

    private static final LoadingCache<String, Shape> SHAPES =
            CacheBuilder.newBuilder().maximumSize(256).build(CacheLoader.from(Shape::new));

    private static final class Shape {
        final String postfix;
        volatile LoopGenerator.@Nullable Loop loop;
        /** Counts may be lost between threads, which only delays the loop. */
        long cells;

        Shape(String postfix) {
            this.postfix = postfix;
        }

        synchronized void compile() {
            if (loop == null) {
                loop = LoopGenerator.compile(postfix);
            }
        }
    }

    private final Shape shape;
    private final double[][] arrays;
    private final double[] constants;
    private final double[] out;
    private final IntConsumer plain;

    private FusedInstruction(Shape shape, double[][] arrays, double[] constants, double[] out, IntConsumer plain) {
        this.shape = shape;
        this.arrays = arrays;
        this.constants = constants;
        this.out = out;
        this.plain = plain;
    }

    @Override
    public void accept(int count) {
        LoopGenerator.Loop loop = shape.loop;
        if (loop != null) {
            loop.run(arrays, constants, out, count);
            return;
        }
        plain.accept(count);
        shape.cells += count;
        if (shape.cells > CELLS_BEFORE_COMPILING) {
            shape.compile();
        }
    }

    /** Gathers the operations from one down, as far as they are arithmetic and nothing else needs their results. */
    static final class Builder {
        private final Predicate<Expression> isShared;
        private final Function<Expression, double[]> registerOf;
        private final StringBuilder postfix = new StringBuilder();
        private final List<double[]> arrays = new ArrayList<>();
        private final List<Double> constants = new ArrayList<>();
        private final List<IntConsumer> steps = new ArrayList<>();
        private int operations;

        Builder(Predicate<Expression> isShared, Function<Expression, double[]> registerOf) {
            this.isShared = isShared;
            this.registerOf = registerOf;
        }

        /** The expression must be {@link #isArithmetic arithmetic}. */
        IntConsumer build(Expression expression, double[] out) {
            addOperation(expression, out);
            if (operations == 1) {
                return steps.getFirst();
            }
            return new FusedInstruction(
                    SHAPES.getUnchecked(postfix.toString()),
                    arrays.toArray(double[][]::new),
                    constants.stream().mapToDouble(Double::doubleValue).toArray(),
                    out,
                    steps.stream().reduce(IntConsumer::andThen).orElseThrow());
        }

        private double[] addOperation(Expression expression, double[] out) {
            operations++;
            List<Expression> operands = expression.operands();
            double[][] in = new double[operands.size()][];
            for (int i = 0; i < in.length; i++) {
                in[i] = addOperand(operands.get(i));
            }
            steps.add(ExpressionProgram.instruction(expression, in, out));
            postfix.append(symbolOf(expression));
            return out;
        }

        private double[] addOperand(Expression operand) {
            boolean isConstant = ExpressionInputs.of(operand).isConstant();
            if (!isConstant && isArithmetic(operand) && !isShared.test(operand) && operations < MAX_OPERATIONS) {
                return addOperation(operand, ExpressionProgram.newRegister());
            }
            double[] register = registerOf.apply(operand);
            if (isConstant) {
                postfix.append((char) ('A' + constants.size()));
                constants.add(register[0]);
            } else {
                if (!arrays.contains(register)) {
                    arrays.add(register);
                }
                postfix.append((char) ('a' + arrays.indexOf(register)));
            }
            return register;
        }
    }

    static boolean isArithmetic(Expression expression) {
        return symbolOf(expression) != null;
    }

    private static @Nullable Character symbolOf(Expression expression) {
        return switch (expression) {
            case Expression.Unary unary -> SYMBOLS.get(unary.operator());
            case Expression.Binary binary -> SYMBOLS.get(binary.operator());
            default -> null;
        };
    }
}
