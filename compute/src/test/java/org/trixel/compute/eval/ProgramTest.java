package org.trixel.compute.eval;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.trixel.job.expression.BinaryOperator;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.UnaryOperator;

class ProgramTest {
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
    void everyOperatorAgreesWithItsScalarTwinAtTheEdges() {
        List<Expression> expressions = new ArrayList<>(
                List.of(new Expression.If(X, Y, X), new Expression.Bits(X, Y, new Expression.Constant(1))));
        Arrays.stream(UnaryOperator.values()).forEach(operator -> expressions.add(new Expression.Unary(operator, X)));
        Arrays.stream(BinaryOperator.values())
                .forEach(operator -> expressions.add(new Expression.Binary(operator, X, Y)));
        Program program = Program.of(expressions);
        int pairs = EDGES.length * EDGES.length;
        for (Program.Input input : program.inputs()) {
            Arrays.setAll(input.values(), i -> valueOf(input.expression(), i % pairs));
        }
        // Often enough for the JIT to vectorise the loops.
        for (int round = 0; round < 3000; round++) {
            program.run(pairs);
            for (int e = 0; round % 2999 == 0 && e < expressions.size(); e++) {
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
