package org.trixel.compute.stencil;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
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
    /** Each rectangle of each tile begins by reducing a whole window, so with more steps than these the general path is quicker. */
    private static final int MAX_SUMMED_STEPS = 400;

    /** The extremes of each are kept, and compared again at every driving step. */
    private static final int MAX_COMPARED_STEPS = 64;

    private static final int CELLS_PER_PAUSE = 1 << 17;

    private final Canvas canvas = new Canvas();
    private final StencilSums sums = new StencilSums(canvas);
    private int cellsSincePause;

    public StencilReducer() {
        MemoryAccount.current().add(MemoryUse.FORMULAS, 5L * Double.BYTES * GridPatch.MAX_CELLS);
    }

    /** To be called before the partners change. */
    public void leaveTile() {
        canvas.forgetPlans();
    }

    /** How many of its partner's steps a match may reduce. */
    public static int maxSteps(Match.Reducing match) {
        return match.reduce() == Reduce.MIN || match.reduce() == Reduce.MAX ? MAX_COMPARED_STEPS : MAX_SUMMED_STEPS;
    }

    /** @param steps the partner's that count: all that are eligible if the match reduces, and otherwise at most one */
    public void reduce(Stencil stencil, PartnerGrid partner, int[] steps, int layer, PlacedValues out) {
        Reduce reduce = partner.match() instanceof Match.Reducing match ? match.reduce() : null;
        if (steps.length == 1) {
            load(stencil, partner, steps[0], layer);
            reduceCanvas(stencil, reduce, out);
            return;
        }
        out.clearAllBut(stencil.rows());
        if (reduce == null || steps.length == 0) {
            PlacedValues.fill(out.values, stencil.rows(), reduce == Reduce.COUNT ? 0 : Double.NaN);
            return;
        }
        MovingWindow window = out.window();
        MovingWindow.Move move = window.moveTo(stencil, layer, steps);
        if (reduce == Reduce.MIN || reduce == Reduce.MAX) {
            move.leaving().stream().forEach(window::dropExtremesAt);
            move.entering().stream().forEach(step -> {
                load(stencil, partner, step, layer);
                findGreatest(stencil, stencil.rows(), reduce, window.extremesAt(step));
            });
            compare(window, steps, stencil.rows(), out.values);
            finishExtremes(stencil.rows(), reduce, out.values);
            return;
        }
        for (int sign = -1; sign <= 1; sign += 2) {
            BitSet some = sign < 0 ? move.leaving() : move.entering();
            for (int step = some.nextSetBit(0); step >= 0; step = some.nextSetBit(step + 1)) {
                load(stencil, partner, step, layer);
                sums.add(stencil, reduce, sign, window);
            }
        }
        sums.finish(stencil, reduce, steps.length, window, out.values);
    }

    private void reduceCanvas(Stencil stencil, @Nullable Reduce reduce, PlacedValues out) {
        int rows = reduce == Reduce.COUNT ? stencil.rows() : rowsNotAllZero(stencil);
        out.clearAllBut(rows);
        if (rows == 0) {
            return;
        }
        switch (reduce) {
            case null -> copy(stencil, rows, out.values);
            case COUNT, SUM, MEAN -> sums.reduce(stencil, rows, reduce, out.values);
            case MIN, MAX -> {
                findGreatest(stencil, rows, reduce, out.values);
                finishExtremes(rows, reduce, out.values);
            }
        }
    }

    private void load(Stencil stencil, PartnerGrid partner, int step, int layer) {
        pauseIfLong(stencil);
        canvas.load(stencil, partner, step, layer);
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

    /** The least value is the greatest of the negated ones, negated. */
    private void findGreatest(Stencil stencil, int rows, Reduce reduce, double[] out) {
        double[] values = canvas.values;
        CanvasLayout layout = stencil.layout();
        for (int index = layout.start(0), end = reduce == Reduce.MIN ? layout.start(layout.rows()) : 0;
                index < end;
                index++) {
            values[index] = -values[index];
        }
        canvas.markMissing(values, Double.NEGATIVE_INFINITY);
        stencil.greatest(values, rows, canvas.scratch, out);
        canvas.noteSpoilt();
    }

    private static void compare(MovingWindow window, int[] steps, int rows, double[] out) {
        PlacedValues.fill(out, rows, Double.NEGATIVE_INFINITY);
        for (int step : steps) {
            PlacedValues.forEachStretch(rows, (from, to) -> raise(window.extremesAt(step), from, to, out));
        }
    }

    private static void raise(double[] values, int from, int to, double[] greatest) {
        for (int place = from; place < to; place++) {
            greatest[place] = Math.max(greatest[place], values[place]);
        }
    }

    private static void finishExtremes(int rows, Reduce reduce, double[] out) {
        double sign = reduce == Reduce.MIN ? -1 : 1;
        PlacedValues.forEachStretch(rows, (from, to) -> {
            // What is added is +0, which mends a minus zero; or NaN, if there was no value.
            for (int place = from; place < to; place++) {
                out[place] = sign * out[place] + 0 * Math.abs(out[place]);
            }
        });
    }
}
