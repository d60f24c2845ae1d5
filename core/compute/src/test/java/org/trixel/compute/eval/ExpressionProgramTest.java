package org.trixel.compute.eval;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trixel.job.expression.BinaryOperator;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.UnaryOperator;

class ExpressionProgramTest {
    private static final double[] EDGES = {
        Double.NaN,
        0,
        -0.0,
        1,
        -1,
        2,
        0.5,
        63,
        64,
        1e300,
        -1e300,
        Math.nextUp(1.0),
        0x1p63,
        Double.MAX_VALUE,
        -Double.MAX_VALUE,
        Double.MIN_VALUE,
        -Double.MIN_VALUE,
        Double.MIN_NORMAL
    };
    private static final Expression X = new Expression.Latitude();
    private static final Expression Y = new Expression.Longitude();

    @Test
    void everyOperatorAgreesWithItsScalarFormAtTheEdges() {
        List<Expression> expressions = new ArrayList<>(
                List.of(new Expression.If(X, Y, X), new Expression.Bits(X, Y, new Expression.Constant(1))));
        Arrays.stream(UnaryOperator.values()).forEach(operator -> expressions.add(new Expression.Unary(operator, X)));
        Arrays.stream(BinaryOperator.values())
                .forEach(operator -> expressions.add(new Expression.Binary(operator, X, Y)));
        // Often enough for the JIT to vectorise the loops.
        check(expressions, 3000);
    }

    /** The first round runs one operation after another, and the last a loop that was made for the whole expression. */
    @Test
    void soDoesAnyArithmeticBeforeAndAfterItIsCompiled() {
        assertThat(Long.getLong("trixel.cellsBeforeCompiling")).isBetween(1000L, 5000L);
        Random random = new Random(1);
        for (int trial = 0; trial < 150; trial++) {
            Expression shared = arithmetic(random, 2);
            check(List.of(arithmetic(random, 6), shared, new Expression.Binary(BinaryOperator.DIVIDE, X, shared)), 20);
        }
    }

    private static Expression arithmetic(Random random, int depth) {
        int kind = depth == 0 ? random.nextInt(3) : random.nextInt(16);
        return switch (kind) {
            case 0 -> X;
            case 1 -> Y;
            case 2 -> new Expression.Constant(EDGES[random.nextInt(1, EDGES.length)]);
            case 3 -> new Expression.Unary(UnaryOperator.ABS, arithmetic(random, depth - 1));
            case 4 -> new Expression.Unary(UnaryOperator.NEGATE, arithmetic(random, depth - 1));
            default ->
                new Expression.Binary(
                        BinaryOperator.values()[kind % 5],
                        arithmetic(random, depth - 1),
                        arithmetic(random, depth - 1));
        };
    }

    private static void check(List<Expression> expressions, int rounds) {
        ExpressionProgram program = ExpressionProgram.of(expressions);
        int pairs = EDGES.length * EDGES.length;
        for (ExpressionProgram.Input input : program.inputs()) {
            Arrays.setAll(input.values(), i -> valueOf(input.expression(), i % pairs));
        }
        for (int round = 0; round < rounds; round++) {
            program.run(pairs);
            for (int e = 0; round % (rounds - 1) == 0 && e < expressions.size(); e++) {
                Expression expression = expressions.get(e);
                double[] expected = IntStream.range(0, pairs)
                        .mapToDouble(i -> expression.evaluate(input -> valueOf(input, i)) + 0.0)
                        .toArray();
                assertThat(Arrays.stream(program.output(e), 0, pairs)
                                .map(value -> value + 0.0)
                                .toArray())
                        .as("%s", expression)
                        .isEqualTo(expected);
            }
        }
    }

    private static double valueOf(Expression input, int pair) {
        return EDGES[input.equals(X) ? pair / EDGES.length : pair % EDGES.length];
    }
}
