package org.trixel.compute.point;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.trixel.compute.eval.ExpressionInputs;
import org.trixel.compute.eval.ExpressionProgram;
import org.trixel.compute.eval.LayerCondition;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.job.expression.BinaryOperator;
import org.trixel.job.expression.Expression;
import org.trixel.piece.codec.bitmap.BitStreams;

/**
 * The filter operator of a {@link PointScanner}: tests a job's {@code where}, taken apart at {@code and}. A part that
 * reads one layer alone is pushed down to where that layer is stored, so it is tested once for each partner. The other
 * parts are then evaluated for the cells that remain.
 */
final class PointFilter {
    private record Test(int join, LayerCondition test) {}

    private final List<Test> tests = new ArrayList<>();
    private final List<ExpressionProgram> rest = new ArrayList<>();
    private final int[] listed = new int[RowBitmaps.LIST_LENGTH];
    private final long[] truths = CellBitmaps.empty();
    private final long[] tested = CellBitmaps.empty();

    PointFilter(Optional<Expression> where) {
        where.ifPresent(this::add);
    }

    private void add(Expression condition) {
        Set<Expression.Input> inputs = ExpressionInputs.of(condition).inputs();
        if (inputs.size() == 1 && inputs.iterator().next() instanceof Expression.Value value) {
            tests.add(new Test(value.join(), new LayerCondition(condition, value)));
        } else if (condition instanceof Expression.Binary(var operator, var x, var y)
                && operator == BinaryOperator.AND) {
            add(x);
            add(y);
        } else {
            rest.add(ExpressionProgram.withPositionalInputs(List.of(condition)));
        }
    }

    /** Clears the cells for which the condition is false or missing. */
    void narrow(PointStep at, long[] cells) {
        for (Test test : tests) {
            if (!RowBitmaps.isEmpty(cells)) {
                at.narrow(test.join, test.test, cells);
            }
        }
        for (ExpressionProgram program : rest) {
            if (!RowBitmaps.isEmpty(cells)) {
                narrowCellByCell(program, at, cells);
            }
        }
    }

    private void narrowCellByCell(ExpressionProgram program, PointStep at, long[] cells) {
        int count = RowBitmaps.count(cells);
        RowBitmaps.listPlaces(cells, listed, 0);
        at.evaluate(program, listed, count);
        for (int from = 0; from < count; from += Long.SIZE) {
            truths[from / Long.SIZE] =
                    LayerCondition.truths(program.output(0), from, Math.min(count, from + Long.SIZE));
        }
        System.arraycopy(cells, 0, tested, 0, tested.length);
        BitStreams.deposit(truths, tested, cells);
    }
}
