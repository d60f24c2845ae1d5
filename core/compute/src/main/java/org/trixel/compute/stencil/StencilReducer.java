package org.trixel.compute.stencil;

import org.trixel.compute.cell.PartnerGrid;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.job.join.Match;
import org.trixel.job.join.Reduce;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.GridPatch;

/**
 * Gives a join's value for all the cells of a driving rectangle at once: it loads the partners of a {@link Stencil} into a
 * {@link Canvas}, and sweeps the stencil over them. A driving row whose partners are all zero is not swept. Not thread-safe.
 */
public final class StencilReducer {
    /** It reduces each eligible step anew for each driving step, so with more than these the general path is quicker. */
    public static final int MAX_STEPS = 25;

    private static final int CELLS_PER_PAUSE = 1 << 17;

    private final Canvas canvas = new Canvas();
    private final StencilSums sums = new StencilSums(canvas);
    private final double[] more = new double[GridPatch.MAX_CELLS];
    private int cellsSincePause;

    public StencilReducer() {
        MemoryAccount.current().add(MemoryUse.FORMULAS, 8L * Double.BYTES * GridPatch.MAX_CELLS);
    }

    /** To be called before the partners change. */
    public void leaveTile() {
        canvas.forgetPlans();
    }

    /** @param steps the partner's that count: all that are eligible if the match reduces, and otherwise at most one */
    public void reduce(Stencil stencil, PartnerGrid partner, int[] steps, int layer, PlacedValues out) {
        Reduce reduce = partner.match() instanceof Match.Reducing match ? match.reduce() : null;
        int rows = stencil.rows();
        if (steps.length == 0) {
            out.clearAllBut(rows);
            PlacedValues.fill(out.values, rows, reduce == Reduce.COUNT ? 0 : Double.NaN);
        }
        for (int i = 0; i < steps.length; i++) {
            pauseIfLong(stencil);
            canvas.load(stencil, partner, steps[i], layer);
            rows = steps.length == 1 && reduce != Reduce.COUNT ? rowsNotAllZero(stencil) : rows;
            out.clearAllBut(rows);
            if (rows == 0) {
                return;
            }
            if (reduce == null) {
                copy(stencil, rows, out.values);
                continue;
            }
            switch (reduce) {
                case COUNT, SUM, MEAN -> sums.add(stencil, rows, reduce, i, steps.length, out.values);
                case MIN -> addExtremes(stencil, rows, -1, i, steps.length, out.values);
                case MAX -> addExtremes(stencil, rows, 1, i, steps.length, out.values);
            }
        }
    }

    private void pauseIfLong(Stencil stencil) {
        cellsSincePause += stencil.layout().size();
        if (cellsSincePause >= CELLS_PER_PAUSE) {
            cellsSincePause = 0;
            YieldPoint.offer();
        }
    }

    private int rowsNotAllZero(Stencil stencil) {
        return (canvas.hasAnyValues() ? stencil.rowsReaching(canvas.hasValues) : 0)
                | (canvas.hasAnyMissing() ? stencil.rowsReaching(canvas.hasMissing) : 0)
                | (RowBitmaps.isEmpty(stencil.unmatched()) ? 0 : RowBitmaps.rowsWithCells(stencil.unmatched()));
    }

    private void copy(Stencil stencil, int rows, double[] out) {
        canvas.markMissing(canvas.values, Double.NaN);
        stencil.copy(canvas.values, rows, out);
        for (; rows != 0; rows &= rows - 1) {
            int row = Integer.numberOfTrailingZeros(rows);
            for (long left = stencil.unmatched()[row]; left != 0; left &= left - 1) {
                out[row * GridPatch.COLUMNS + Long.numberOfTrailingZeros(left)] = Double.NaN;
            }
        }
    }

    /** For one of so many steps. The least value is the greatest of the negated ones, negated. */
    private void addExtremes(Stencil stencil, int rows, double sign, int step, int steps, double[] out) {
        double[] values = canvas.values;
        CanvasLayout layout = stencil.layout();
        for (int index = layout.start(0), end = sign < 0 ? layout.start(layout.rows()) : 0; index < end; index++) {
            values[index] = -values[index];
        }
        canvas.markMissing(values, Double.NEGATIVE_INFINITY);
        stencil.greatest(values, rows, canvas.scratch, step == 0 ? out : more);
        canvas.noteSpoilt();
        PlacedValues.forEachStretch(rows, (from, to) -> {
            for (int place = step == 0 ? to : from; place < to; place++) {
                out[place] = Math.max(out[place], more[place]);
            }
            // What is added is +0, which mends a minus zero; or NaN, if there was no value.
            for (int place = step == steps - 1 ? from : to; place < to; place++) {
                out[place] = sign * out[place] + 0 * Math.abs(out[place]);
            }
        });
    }
}
