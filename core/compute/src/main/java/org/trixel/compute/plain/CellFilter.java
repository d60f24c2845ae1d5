package org.trixel.compute.plain;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.eval.ExpressionProgram;
import org.trixel.compute.scan.GroupRouter;
import org.trixel.compute.scan.LocalGroups;
import org.trixel.compute.scan.VisitCursor;
import org.trixel.job.Job;
import org.trixel.job.expression.Expression;
import org.trixel.job.group.Chunk;
import org.trixel.job.group.ValueAxis;
import org.trixel.job.group.ValueGroups;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.Patch;

/**
 * The filter operator of the general path: of some cells at the current visit, it keeps those that pass {@code where}
 * and fall in one of the chunk's categories.
 */
final class CellFilter {
    private static final long INFINITY_BITS = Double.doubleToRawLongBits(Double.POSITIVE_INFINITY);

    private final Chunk chunk;
    private final VisitCursor visit;
    private final CellInputs inputs;
    private final @Nullable ExpressionProgram where;

    /** The formulas of the groups by value, if cells of one step may differ in them. */
    private final @Nullable ExpressionProgram keys;

    private final int[] keptCells = new int[Patch.MAX_CELLS];
    private final int[] categories = new int[Patch.MAX_CELLS];

    /**
     * The cells that passed at one visit, in arrays that are used again for the next.
     *
     * @param category that of them all, or 0 if each has its own
     * @param categories those of each, if they may differ
     */
    record Kept(int[] cells, int count, int category, int @Nullable [] categories) {
        void addTo(GroupRouter router, LocalGroups groups, int period, List<GroupRouter.Inflow> inflows) {
            router.enterIfNew(groups, period, category);
            if (categories == null) {
                router.add(cells, count, inflows);
            } else {
                router.addByCategory(cells, categories, count, inflows);
            }
        }
    }

    CellFilter(Job job, Chunk chunk, VisitCursor visit, CellInputs inputs) {
        this.chunk = chunk;
        this.visit = visit;
        this.inputs = inputs;
        where = job.where()
                .map(condition -> ExpressionProgram.withPositionalInputs(List.of(condition)))
                .orElse(null);
        List<Expression> formulas = job.grouping().by().keys();
        keys = inputs.areSameForAllCells(formulas) ? null : ExpressionProgram.withPositionalInputs(formulas);
    }

    /** Moves through all visits of some cells, and gives those that pass at each, if any do. */
    void forEachVisit(int[] cells, Consumer<Kept> action) {
        for (int number = 0; number < visit.visits(); number++) {
            int category = !visit.moveToVisit(number) ? ValueAxis.NONE : keys == null ? visit.category() : 0;
            if (category != ValueAxis.NONE) {
                YieldPoint.offer();
                int count = categorise(keep(cells));
                if (count > 0) {
                    action.accept(new Kept(keptCells, count, category, keys == null ? null : categories));
                }
            }
        }
    }

    private int keep(int[] cells) {
        if (where == null) {
            System.arraycopy(cells, 0, keptCells, 0, cells.length);
            return cells.length;
        }
        inputs.evaluate(where, cells, cells.length);
        double[] condition = where.output(0);
        int kept = 0;
        for (int place = 0; place < cells.length; place++) {
            keptCells[kept] = cells[place];
            kept += oneIfTrue(condition[place]);
        }
        return kept;
    }

    /** Neither zero nor missing. Without a branch, which noisy values would make a poor guess. */
    private static int oneIfTrue(double condition) {
        long magnitude = Double.doubleToRawLongBits(condition) & Long.MAX_VALUE;
        return (int) ((-magnitude & (magnitude - INFINITY_BITS - 1)) >>> 63);
    }

    /** Finds the categories of the kept cells, if those may differ, and keeps only the cells in the chunk's. */
    private int categorise(int count) {
        if (keys == null || count == 0) {
            return count;
        }
        inputs.evaluate(keys, keptCells, count);
        Arrays.fill(categories, 0, count, 0);
        List<ValueAxis> axes = chunk.grouping().by().axes();
        for (int number = 0; number < axes.size(); number++) {
            ValueAxis axis = axes.get(number);
            double[] values = keys.output(number);
            for (int place = 0; place < count; place++) {
                categories[place] = ValueGroups.advance(categories[place], axis, values[place]);
            }
        }
        int kept = 0;
        for (int place = 0; place < count; place++) {
            keptCells[kept] = keptCells[place];
            categories[kept] = categories[place];
            kept += chunk.holdsCategory(categories[place]) ? 1 : 0;
        }
        return kept;
    }
}
