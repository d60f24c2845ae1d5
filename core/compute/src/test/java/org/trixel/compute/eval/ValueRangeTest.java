package org.trixel.compute.eval;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.trixel.job.expression.BinaryOperator;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.UnaryOperator;
import org.trixel.piece.codec.BlockBounds;
import org.trixel.testing.RandomSearch;

class ValueRangeTest {
    private static final double[] NUMBERS = {
        Double.NaN, 0, -0.0, 1, -1, 2, 3, -3, 0.1, -0.5, 1e300, -1e300, Double.MAX_VALUE, Double.MIN_VALUE, 1e-200
    };

    private static final Expression RAIN = layer(0);

    @Test
    void noFormulaLeavesItsRange() {
        Random random = RandomSearch.random();
        for (int trial = 0; trial < RandomSearch.tries(60_000); trial++) {
            Expression formula = formula(random, random.nextInt(1, 4));
            double[] cell = {number(random), number(random)};
            BlockBounds[] bounds = new BlockBounds[2];
            for (int layer = 0; layer < 2; layer++) {
                bounds[layer] = boundsOf(cell[layer]);
                while (random.nextBoolean()) {
                    bounds[layer] = bounds[layer].span(boundsOf(number(random)));
                }
            }
            ValueRange range = ValueRange.of(formula, value -> ValueRange.of(bounds[value.layer()]));
            double outcome = formula.evaluate(input -> cell[((Expression.Value) input).layer()]);

            boolean isWithin = Double.isNaN(outcome)
                    ? range.mayBeMissing()
                    : outcome >= range.least() && outcome <= range.greatest() && (outcome == 0 || range.mayBeTrue());
            if (!isWithin) {
                throw new AssertionError("%s is %s, outside %s".formatted(formula, outcome, range));
            }
        }
    }

    @Test
    void everydayConditionsAreSettled() {
        Expression daily = new Expression.Binary(BinaryOperator.MULTIPLY, RAIN, new Expression.Constant(24));
        Expression heavy = compare(RAIN, BinaryOperator.GREATER, 200);

        assertThat(mayHold(heavy)).isFalse();
        assertThat(mayHold(compare(daily, BinaryOperator.GREATER_OR_EQUAL, 1201)))
                .isFalse();
        assertThat(mayHold(compare(daily, BinaryOperator.GREATER_OR_EQUAL, 1200)))
                .isTrue();
        assertThat(mayHold(compare(RAIN, BinaryOperator.EQUAL, 51))).isFalse();
        assertThat(mayHold(new Expression.Unary(UnaryOperator.MISSING, RAIN))).isFalse();
        assertThat(mayHold(new Expression.Binary(BinaryOperator.AND, layer(1), heavy)))
                .isFalse();
        assertThat(mayHold(new Expression.Binary(BinaryOperator.OR, layer(1), heavy)))
                .isTrue();
    }

    @Test
    void aFilterRulesOutTheSameWhateverItHasSeenBefore() {
        Random random = RandomSearch.random();
        BinaryOperator[] comparisons = {BinaryOperator.LESS, BinaryOperator.EQUAL, BinaryOperator.GREATER};
        for (int trial = 0; trial < RandomSearch.tries(500); trial++) {
            Expression condition = compare(RAIN, comparisons[random.nextInt(3)], number(random));
            BoundsFilter used = new BoundsFilter(condition, Expression.Value.DRIVER);
            for (int patch = 0; patch < 20; patch++) {
                BlockBounds bounds = boundsOf(number(random)).span(boundsOf(number(random)));
                assertThat(used.rulesOutWithin(_ -> bounds))
                        .as("%s within %s", condition, bounds)
                        .isEqualTo(new BoundsFilter(condition, Expression.Value.DRIVER).rulesOutWithin(_ -> bounds));
            }
        }
    }

    private static boolean mayHold(Expression condition) {
        BlockBounds rain = new BlockBounds(0.1f, 50, false, true);
        return ValueRange.of(condition, value -> value.equals(RAIN) ? ValueRange.of(rain) : ValueRange.UNKNOWN)
                .mayBeTrue();
    }

    private static Expression compare(Expression value, BinaryOperator operator, double limit) {
        return new Expression.Binary(operator, value, new Expression.Constant(limit));
    }

    private static BlockBounds boundsOf(double value) {
        return Double.isNaN(value) || Double.doubleToRawLongBits(value) == 0
                ? new BlockBounds(Float.POSITIVE_INFINITY, Float.NEGATIVE_INFINITY, Double.isNaN(value), value == 0)
                : BlockBounds.around(value, value, false, false);
    }

    private static Expression formula(Random random, int depth) {
        if (depth == 0) {
            return random.nextInt(3) == 0 ? new Expression.Constant(number(random)) : layer(random.nextInt(2));
        }
        return random.nextInt(4) == 0
                ? new Expression.Unary(
                        UnaryOperator.values()[random.nextInt(UnaryOperator.values().length)],
                        formula(random, depth - 1))
                : new Expression.Binary(
                        BinaryOperator.values()[random.nextInt(BinaryOperator.values().length)],
                        formula(random, random.nextInt(depth)),
                        formula(random, depth - 1));
    }

    private static Expression layer(int layer) {
        return new Expression.Value("a", Expression.Value.DRIVER, layer);
    }

    private static double number(Random random) {
        return NUMBERS[random.nextInt(NUMBERS.length)];
    }
}
