package org.trixel.job.group;

import com.google.common.math.LongMath;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.trixel.job.expression.Expression;

/**
 * A job's groups by value, which lie between time and space in its result. A <i>category</i> is one place along each of
 * the axes, and categories are numbered in row-major order. A job without {@code by} has one.
 */
public record ValueGroups(List<ValueAxis> axes) {
    public static final ValueGroups NONE = new ValueGroups(List.of());

    public ValueGroups {
        ResultLimits.checkCategories(axes.stream().mapToLong(ValueAxis::length).reduce(1, LongMath::saturatedMultiply));
    }

    public int count() {
        int count = 1;
        for (ValueAxis axis : axes) {
            count *= axis.length();
        }
        return count;
    }

    public List<Expression> keys() {
        return axes.stream().map(ValueAxis::key).toList();
    }

    /** Whether all cells with one time are in the same category at any one visit. */
    public boolean areUniform() {
        return keys().stream().allMatch(Expression::isUniform);
    }

    /** {@link ValueAxis#NONE} if the visit falls in no group. */
    public int categoryOf(ToDoubleFunction<Expression.Input> inputs) {
        int category = 0;
        for (ValueAxis axis : axes) {
            category = advance(category, axis, axis.key().evaluate(inputs));
        }
        return category;
    }

    /** Goes on from a category of the axes before this one, starting from 0. */
    public static int advance(int category, ValueAxis axis, double key) {
        int index = axis.indexOf(key);
        return (category | index) < 0 ? ValueAxis.NONE : category * axis.length() + index;
    }
}
