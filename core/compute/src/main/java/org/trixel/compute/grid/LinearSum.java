package org.trixel.compute.grid;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.trixel.compute.eval.ExpressionInputs;
import org.trixel.job.Job;
import org.trixel.job.expression.BinaryOperator;
import org.trixel.job.expression.Expression;

/**
 * An expression that is a driver's stored value; or that, plus or minus a constant or another value on the same grid. Where
 * that one addition does not round, the expression's sum is made of its terms' sums, and it need not be evaluated.
 *
 * @param terms one or two
 */
record LinearSum(List<Term> terms, double constant) {
    /** @param sign 1 or -1 */
    record Term(Expression.Value value, double sign) {}

    /** Empty if the expression has another shape. */
    static Optional<LinearSum> of(Expression expression, Job job) {
        List<Term> terms = new ArrayList<>();
        double constant;
        if (expression instanceof Expression.Binary(var operator, var x, var y)
                && (operator == BinaryOperator.ADD || operator == BinaryOperator.SUBTRACT)) {
            constant = take(x, 1, job, terms) + take(y, operator == BinaryOperator.ADD ? 1 : -1, job, terms);
        } else {
            constant = take(expression, 1, job, terms);
        }
        boolean readsDriver = terms.stream().anyMatch(term -> term.value.join() == Expression.Value.DRIVER);
        return readsDriver && Double.isFinite(constant)
                ? Optional.of(new LinearSum(List.copyOf(terms), constant))
                : Optional.empty();
    }

    /** Lists an operand that is a term. Returns what it adds to the constant, or NaN if it is neither. */
    private static double take(Expression operand, double sign, Job job, List<Term> terms) {
        if (operand instanceof Expression.Value value && isOnDriversGrid(value, job)) {
            terms.add(new Term(value, sign));
            return 0;
        }
        return ExpressionInputs.of(operand).isConstant() ? sign * operand.evaluate(_ -> Double.NaN) : Double.NaN;
    }

    private static boolean isOnDriversGrid(Expression.Value value, Job job) {
        return value.join() == Expression.Value.DRIVER
                || job.joins()
                        .get(value.join())
                        .dataset()
                        .schema()
                        .geometry()
                        .equals(job.driver().schema().geometry());
    }

    /** Whether there is no addition that could round. */
    boolean isOneValue() {
        return terms.size() == 1 && constant == 0;
    }
}
