package org.trixel.compute.stencil;

import org.jspecify.annotations.Nullable;
import org.trixel.compute.cell.PartnerGrid;
import org.trixel.job.join.Match;
import org.trixel.job.join.Reduce;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;

/**
 * A fast path before {@link StencilReducer}, for one layer of one join: an {@code offset}, or the sum or mean of a {@code window}, at one
 * step of plain float32. One loop goes from a {@link FloatCanvas} to the join's values. Not thread-safe.
 */
public final class BoxReducer implements StripSource {
    private static final int MAX_WIDTH = 33;

    private final FloatCanvas canvas;
    private final double[] scratch = new double[BoxLoops.SCRATCH_LENGTH];

    @SuppressWarnings("NullAway.Init") // Set by tryToMoveTo().
    private BoxStencil box;
    /** Null for an offset. */
    private BoxLoops.@Nullable Window window;

    public BoxReducer(int layer) {
        MemoryAccount.current().add(MemoryUse.FORMULAS, (long) Double.BYTES * scratch.length);
        canvas = new FloatCanvas(layer);
    }

    public static boolean suits(Stencil stencil, Match match) {
        return stencil instanceof BoxStencil box
                && box.layout().rows() <= FloatCanvas.MAX_ROWS
                && box.width() <= MAX_WIDTH
                && !(match instanceof Match.Reducing reducing
                        && reducing.reduce() != Reduce.SUM
                        && reducing.reduce() != Reduce.MEAN);
    }

    /** To be called before the partners change. */
    public void leaveTile() {
        canvas.leaveTile();
    }

    /** For a stencil that it {@link #suits}, and a step of the partner. Returns false if the values do not suit. */
    public boolean tryToMoveTo(Stencil stencil, PartnerGrid partner, int step) {
        if (stencil != box) {
            box = (BoxStencil) stencil;
            window = partner.match() instanceof Match.Reducing match
                    ? new BoxLoops.Window(
                            box.layout().start(1),
                            box.height(),
                            box.width(),
                            match.reduce() == Reduce.SUM ? 1 : box.maxTerms())
                    : null;
        }
        return canvas.tryToLoad(box, partner, step);
    }

    @Override
    public int rowsNotZero(int strip) {
        return box.rowsReaching(canvas.marked[strip]);
    }

    @Override
    public void write(int strip, int rows, double[] out, int at) {
        BoxLoops loops = BoxLoops.best();
        int column = strip * STRIP_WIDTH;
        if (window == null) {
            loops.widen(canvas.values, box.layout().start(1), column, rows, out, at);
            return;
        }
        for (; rows != 0; rows &= rows + Integer.lowestOneBit(rows)) {
            int first = Integer.numberOfTrailingZeros(rows);
            int count = Integer.numberOfTrailingZeros(~(rows >>> first));
            int corner = FloatCanvas.MARGIN + first * window.pitch() + column;
            if (canvas.mayHaveGaps) {
                loops.sweep(canvas.values, window, corner, count, scratch, out, at);
            } else {
                loops.sweepWithoutGaps(canvas.values, window, corner, count, scratch, out, at);
            }
            at += count * STRIP_WIDTH;
        }
    }
}
