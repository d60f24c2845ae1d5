package org.trixel.compute.eval;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.trixel.job.expression.Expression;

/**
 * The leaves of an expression: the stored values and coordinates on which it may depend. Scanners use them to choose a
 * fast path, such as one for a condition that reads a single layer.
 */
public record ExpressionInputs(Set<Expression.Input> inputs) {

    public static ExpressionInputs of(Expression expression) {
        return of(List.of(expression));
    }

    public static ExpressionInputs of(List<Expression> expressions) {
        Set<Expression.Input> inputs = new LinkedHashSet<>();
        expressions.forEach(expression -> collect(expression, inputs));
        return new ExpressionInputs(inputs);
    }

    private static void collect(Expression expression, Set<Expression.Input> inputs) {
        if (expression instanceof Expression.Input input) {
            inputs.add(input);
        }
        expression.operands().forEach(operand -> collect(operand, inputs));
    }

    /** The stored values among them. */
    public List<Expression.Value> values() {
        return inputs.stream()
                .filter(Expression.Value.class::isInstance)
                .map(Expression.Value.class::cast)
                .toList();
    }

    public boolean isConstant() {
        return inputs.isEmpty();
    }

    /** Whether it depends on the driving cell's position, and on nothing else. */
    public boolean isPositional() {
        return !isConstant() && inputs.stream().allMatch(ExpressionInputs::isCoordinate);
    }

    /** Whether it depends on the time or the loop variables, and on nothing else. */
    public boolean isUniform() {
        return !isConstant() && inputs.stream().allMatch(Expression.Uniform.class::isInstance);
    }

    /** Whether stored values and the position are all that it depends on. */
    public boolean areStoredOrPositional() {
        return inputs.stream().allMatch(input -> input instanceof Expression.Value || isCoordinate(input));
    }

    private static boolean isCoordinate(Expression.Input input) {
        return input instanceof Expression.Latitude || input instanceof Expression.Longitude;
    }
}
