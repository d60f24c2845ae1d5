package org.trixel.compute.grid;

import java.util.Arrays;
import java.util.List;
import org.trixel.compute.eval.ExpressionInputs;
import org.trixel.compute.eval.LayerCondition;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.job.expression.BinaryOperator;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.UnaryOperator;
import org.trixel.piece.GridPatch;
import org.trixel.piece.codec.bitmap.BitStreams;

/**
 * The filter operator of a {@link GridScanner}: tests a job's {@code where} on row bitmaps, 64 cells at a time. The
 * condition is taken apart at {@code and}, {@code or} and {@code not}, until each part depends on the position alone,
 * depends on one layer alone, or cannot be split further. Only that last kind needs a value for every driving cell.
 */
interface GridFilter {
    /** Clears the cells of a row bitmap for which the condition is false or missing. */
    void narrow(GridStep at, long[] cells);

    /** Writes the cells of the current section that pass, and returns whether there are any. */
    default boolean select(GridStep at, long[] cells) {
        System.arraycopy(at.section(), 0, cells, 0, cells.length);
        narrow(at, cells);
        return !RowBitmaps.isEmpty(cells);
    }

    /**
     * As {@link #select}, for a run of steps. Returns the array given, or one of its own that is good until the next
     * call, with a row bitmap for each step of the patch. It may move the cursor within the run.
     */
    default long[] selectSteps(GridStep at, int from, int to, long[] bySteps) {
        long[] cells = new long[GridPatch.ROWS];
        for (int step = from; step < to; step++) {
            at.moveTo(step);
            select(at, cells);
            System.arraycopy(cells, 0, bySteps, step * GridPatch.ROWS, GridPatch.ROWS);
        }
        return bySteps;
    }

    /** For conditions that must all hold. */
    static GridFilter ofAll(List<Expression> conditions) {
        return conditions.stream().map(GridFilter::of).reduce(GridFilter::both).orElse((_, _) -> {});
    }

    static GridFilter of(Expression condition) {
        ExpressionInputs expressionInputs = ExpressionInputs.of(condition);
        if (expressionInputs.isConstant() || expressionInputs.isPositional()) {
            return (at, cells) -> RowBitmaps.select(cells, at.layout().cellsWhere(condition), 0, cells);
        }
        if (expressionInputs.isUniform()) {
            return (at, cells) -> {
                if (!(Math.abs(at.valueOf(condition)) > 0)) {
                    Arrays.fill(cells, 0);
                }
            };
        }
        // A partner is tested for many steps at once, which must all read the same layer.
        if (expressionInputs.inputs().size() == 1
                && expressionInputs.inputs().iterator().next() instanceof Expression.Value value
                && (value.join() == Expression.Value.DRIVER || !value.isSelectedPerVisit())) {
            LayerCondition test = new LayerCondition(condition, value);
            return value.join() == Expression.Value.DRIVER
                    ? new DriverFilter(test)
                    : new PartnerFilter(value.join(), test);
        }
        return switch (withoutLeadingNot(condition)) {
            case Expression.Binary(var operator, var x, var y)
            when operator == BinaryOperator.AND -> both(of(x), of(y));
            case Expression.Binary(var operator, var x, var y)
            when operator == BinaryOperator.OR -> either(of(x), of(y));
            default -> cellByCell(condition);
        };
    }

    /** De Morgan's laws hold with missing values too. */
    private static Expression withoutLeadingNot(Expression condition) {
        if (!(condition instanceof Expression.Unary(var outer, var inner)) || outer != UnaryOperator.NOT) {
            return condition;
        }
        return switch (withoutLeadingNot(inner)) {
            case Expression.Binary(var operator, var x, var y)
            when operator == BinaryOperator.AND -> new Expression.Binary(BinaryOperator.OR, not(x), not(y));
            case Expression.Binary(var operator, var x, var y)
            when operator == BinaryOperator.OR -> new Expression.Binary(BinaryOperator.AND, not(x), not(y));
            default -> condition;
        };
    }

    private static Expression not(Expression condition) {
        return new Expression.Unary(UnaryOperator.NOT, condition);
    }

    private static GridFilter both(GridFilter first, GridFilter second) {
        return (at, cells) -> {
            first.narrow(at, cells);
            if (!RowBitmaps.isEmpty(cells)) {
                second.narrow(at, cells);
            }
        };
    }

    private static GridFilter either(GridFilter first, GridFilter second) {
        long[] rest = new long[GridPatch.ROWS];
        return (at, cells) -> {
            System.arraycopy(cells, 0, rest, 0, rest.length);
            first.narrow(at, cells);
            Arrays.setAll(rest, row -> rest[row] & ~cells[row]);
            if (!RowBitmaps.isEmpty(rest)) {
                second.narrow(at, rest);
                Arrays.setAll(cells, row -> cells[row] | rest[row]);
            }
        };
    }

    private static GridFilter cellByCell(Expression condition) {
        CellBatch batch = new CellBatch(List.of(condition));
        long[] truths = new long[GridPatch.ROWS];
        long[] tested = new long[GridPatch.ROWS];
        return (at, cells) -> {
            batch.add(at, cells, RowBitmaps.count(cells));
            int count = batch.evaluate(at.layout());
            for (int from = 0; from < count; from += Long.SIZE) {
                truths[from / Long.SIZE] =
                        LayerCondition.truths(batch.program().output(0), from, Math.min(count, from + Long.SIZE));
            }
            System.arraycopy(cells, 0, tested, 0, tested.length);
            BitStreams.deposit(truths, tested, cells);
        };
    }
}
