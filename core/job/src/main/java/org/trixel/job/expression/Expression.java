package org.trixel.job.expression;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * The syntax tree of a formula, with its names resolved. Values are finite, or NaN for missing. Equal formulas are
 * equal records, and a chain such as {@code a < b < c} has become {@code a < b and b < c}. Trees are shallow enough to
 * walk by recursion.
 */
public sealed interface Expression {
    /**
     * Evaluates it for one cell or group, asking {@code inputs} for the values of its leaves. This defines the result
     * that the faster kernels must give.
     */
    default double evaluate(ToDoubleFunction<Input> inputs) {
        return switch (this) {
            case Constant(double value) -> value;
            case Input input -> inputs.applyAsDouble(input);
            case Unary(var operator, var x) -> operator.apply(x.evaluate(inputs));
            case Binary(var operator, var x, var y) -> operator.apply(x.evaluate(inputs), y.evaluate(inputs));
            case If(var test, var a, var b) -> If.apply(test.evaluate(inputs), a.evaluate(inputs), b.evaluate(inputs));
            case Bits(var x, var first, var count) ->
                Bits.apply(x.evaluate(inputs), first.evaluate(inputs), count.evaluate(inputs));
        };
    }

    default List<Expression> operands() {
        return switch (this) {
            case Constant _, Input _ -> List.of();
            case Unary(var _, var x) -> List.of(x);
            case Binary(var _, var x, var y) -> List.of(x, y);
            case If(var test, var a, var b) -> List.of(test, a, b);
            case Bits(var x, var first, var count) -> List.of(x, first, count);
        };
    }

    /** Whether it, or any part of it, passes a test. */
    default boolean contains(Predicate<Expression> test) {
        if (test.test(this)) {
            return true;
        }
        for (Expression operand : operands()) {
            if (operand.contains(test)) {
                return true;
            }
        }
        return false;
    }

    /** Whether it is the same for all cells that have one time, at one visit. */
    default boolean isUniform() {
        return !contains(part -> part instanceof Input && !(part instanceof Uniform));
    }

    /** True only if it is missing wherever a value is. */
    default boolean isMissingWith(Value value) {
        return switch (this) {
            case Unary(var operator, var _) when operator == UnaryOperator.MISSING -> false;
            case Binary(var operator, var _, var _)
            when operator == BinaryOperator.AND || operator == BinaryOperator.OR -> false;
            case If(var condition, var _, var _) -> condition.isMissingWith(value);
            default -> equals(value) || operands().stream().anyMatch(operand -> operand.isMissingWith(value));
        };
    }

    /** The parts of a condition that must all hold. */
    default List<Expression> conjuncts() {
        return this instanceof Binary(var operator, var x, var y) && operator == BinaryOperator.AND
                ? Stream.concat(x.conjuncts().stream(), y.conjuncts().stream()).toList()
                : List.of(this);
    }

    /** A leaf that varies from cell to cell, or from group to group. */
    sealed interface Input extends Expression {}

    record Constant(double value) implements Expression {}

    /** Of the driving centre: microdegrees / 1e6. */
    record Latitude() implements Input {}

    record Longitude() implements Input {}

    /**
     * A partner's own position or time, or the driving cell's stamp.
     *
     * @param join as in {@link Value}
     */
    record OfCell(int join, CellCoordinate coordinate) implements Input {}

    /** Under {@code regrid}, the cell's weight in the group that it is being added to. */
    record Weight() implements Input {}

    /** An index into the job's {@link RunningValue}s. */
    record Running(int index) implements Input {}

    /** An input that does not depend on where a cell is, or on what it holds. */
    sealed interface Uniform extends Input {}

    record OfTime(TimeField field) implements Uniform {}

    /** An index into the job's {@link Loops}. */
    record LoopVariable(int index) implements Uniform {}

    /**
     * A layer of the driving cell, or of its partner.
     *
     * @param join an index into the job's joins, or {@link #DRIVER}
     * @param layer as the dataset's schema numbers them. If each visit chooses its own, it is negative instead: the
     *     complement of an index into the job's {@link LayerSelection}s.
     */
    record Value(String alias, int join, int layer) implements Input {
        public static final int DRIVER = -1;

        public boolean isSelectedPerVisit() {
            return layer < 0;
        }

        public int selection() {
            return ~layer;
        }
    }

    /** An index into the job's aggregates. The only input that a {@link ComputeEntry} has, and found nowhere else. */
    record Aggregated(int index) implements Input {}

    record Unary(UnaryOperator operator, Expression operand) implements Expression {}

    record Binary(BinaryOperator operator, Expression left, Expression right) implements Expression {}

    record If(Expression condition, Expression then, Expression otherwise) implements Expression {
        public static double apply(double condition, double then, double otherwise) {
            if (Double.isNaN(condition)) {
                return Double.NaN;
            }
            return condition != 0 ? then : otherwise;
        }
    }

    record Bits(Expression value, Expression first, Expression count) implements Expression {
        /** The field is read as unsigned, and rounded to the nearest double if it is wider than 53 bits. */
        public static double apply(double value, double first, double count) {
            if (!isWhole(value) || !isWhole(first) || !isWhole(count) || first < 0 || count < 1 || first + count > 64) {
                return Double.NaN;
            }
            long field = (lowBits(value) >>> (int) first) & (-1L >>> (64 - (int) count));
            // Halving keeps a sticky last bit, so that the conversion still rounds once.
            return field >= 0 ? (double) field : (double) (field >>> 1 | field & 1) * 2;
        }

        private static boolean isWhole(double value) {
            return value == Math.rint(value);
        }

        private static long lowBits(double whole) {
            return Math.abs(whole) < 0x1p63 ? (long) whole : (long) (whole % 0x1p64 / 2) << 1;
        }
    }
}
