package org.trixel.compute.rows;

import static org.trixel.piece.GridPatch.COLUMNS;
import static org.trixel.piece.rows.Sheet.LANES;

import java.util.List;
import java.util.function.Supplier;
import org.trixel.compute.eval.ExpressionInputs;
import org.trixel.compute.rows.loops.WordLoops;
import org.trixel.job.expression.BinaryOperator;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.UnaryOperator;

/**
 * The row engine's filter. A condition is taken apart at {@code and}, {@code or} and {@code not}, until each part reads one
 * stored value or cannot be split further. Only that last kind needs a value for every driving cell.
 */
interface Condition {
    /** The words of the current line's cells for which it is true. Those of cells that are not kept are undefined. */
    int[] passing();

    /** One that is the same for the current walk, and may be quicker. */
    default Condition forWalk() {
        return this;
    }

    static Condition of(Expression condition, Walk walk, Formula.Leaves leaves, List<Partner> partners) {
        ExpressionInputs inputs = ExpressionInputs.of(condition);
        if (inputs.inputs().size() == 1 && inputs.values().size() == 1) {
            Expression.Value value = inputs.values().getFirst();
            Supplier<Operand> operand = leaves.operandOf(value);
            Condition own = new ValueCondition(condition, walk.line, leaves);
            if (value.join() == Expression.Value.DRIVER) {
                return own;
            }
            Condition carried = new PartnerCondition(condition, value, walk, partners.get(value.join()));
            return new Condition() {
                @Override
                public int[] passing() {
                    return forWalk().passing();
                }

                @Override
                public Condition forWalk() {
                    boolean isCarried = operand.get() instanceof JoinedValues
                            && walk.layout.reaches.get(value.join()).points != null;
                    return isCarried ? carried : own;
                }
            };
        }
        if (withoutLeadingNot(condition) instanceof Expression.Binary(var operator, var x, var y)
                && (operator == BinaryOperator.AND || operator == BinaryOperator.OR)) {
            return combine(of(x, walk, leaves, partners), operator == BinaryOperator.OR, of(y, walk, leaves, partners));
        }
        return byFormula(condition, walk.line, leaves);
    }

    static Condition byFormula(Expression condition, Line line, Formula.Leaves leaves) {
        Formula formula = new Formula(List.of(condition), true, line, leaves);
        int[] words = new int[COLUMNS];
        return () -> {
            formula.run();
            int rest = Math.abs(formula.restValue(0)) > 0 ? -1 : 0;
            for (int x = 0; x < COLUMNS; x++) {
                words[x] = formula.rest[x] & ~formula.entries[x / LANES] & rest;
            }
            WordLoops.best().selectTrue(formula.register(0), formula.entries, words);
            return words;
        };
    }

    private static Condition combine(Condition first, boolean needsEither, Condition second) {
        int[] words = new int[COLUMNS];
        return () -> {
            int[] some = first.passing();
            int[] others = second.passing();
            for (int x = 0; x < COLUMNS; x++) {
                words[x] = needsEither ? some[x] | others[x] : some[x] & others[x];
            }
            return words;
        };
    }

    /** De Morgan's laws hold with missing values too. */
    private static Expression withoutLeadingNot(Expression condition) {
        if (condition instanceof Expression.Unary(var outer, var inner)
                && outer == UnaryOperator.NOT
                && withoutLeadingNot(inner) instanceof Expression.Binary(var operator, var x, var y)
                && (operator == BinaryOperator.AND || operator == BinaryOperator.OR)) {
            return new Expression.Binary(
                    operator == BinaryOperator.AND ? BinaryOperator.OR : BinaryOperator.AND,
                    new Expression.Unary(UnaryOperator.NOT, x),
                    new Expression.Unary(UnaryOperator.NOT, y));
        }
        return condition;
    }
}
