package org.trixel.compute.stencil;

import static org.trixel.compute.stencil.StripSource.STRIP_WIDTH;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.GridPatch;

/** A join's value for each cell of a driving rectangle at one step, which a {@link StencilReducer} writes. */
public final class PlacedValues {
    final double[] values = new double[GridPatch.MAX_CELLS];
    private final double[] column = new double[GridPatch.ROWS * STRIP_WIDTH];
    private final long[] notZero = new long[GridPatch.ROWS];
    /** All other rows are zeros. */
    private int rowsWritten;

    private boolean knowsZeros;
    private @Nullable MovingWindow window;

    public PlacedValues() {
        MemoryAccount.current().add(MemoryUse.FORMULAS, Double.BYTES * GridPatch.MAX_CELLS);
    }

    /** By place, with NaN for missing. A place that is no cell may have any value. */
    public double[] values() {
        return values;
    }

    /** The row bitmap of the places whose values are not +0. */
    public long[] notZero() {
        if (!knowsZeros) {
            Arrays.fill(notZero, 0);
            StencilLoops.best().findNotZero(values, rowsWritten, notZero);
            knowsZeros = true;
        }
        return notZero;
    }

    /** Takes all the values of a source. */
    public void fill(StripSource source) {
        int rows = 0;
        for (int strip = 0; strip < StripSource.STRIPS; strip++) {
            rows |= source.rowsNotZero(strip);
        }
        clearAllBut(rows);
        for (int strip = 0; strip < StripSource.STRIPS; strip++) {
            source.write(strip, rows, column, 0);
            for (int left = rows, at = 0; left != 0; left &= left - 1, at += STRIP_WIDTH) {
                System.arraycopy(
                        column,
                        at,
                        values,
                        Integer.numberOfTrailingZeros(left) * GridPatch.COLUMNS + strip * STRIP_WIDTH,
                        STRIP_WIDTH);
            }
        }
    }

    /** The totals behind the values, if those are of several steps. */
    MovingWindow window() {
        if (window == null) {
            window = new MovingWindow();
        }
        return window;
    }

    /** To be called before the partners change. */
    public void leaveTile() {
        if (window != null) {
            window.forget();
        }
    }

    /** Makes all rows zeros, but for some that are about to be written. */
    void clearAllBut(int rows) {
        fill(values, rowsWritten & ~rows, 0);
        knowsZeros = false;
        rowsWritten = rows;
    }

    /** Takes the places from one up to another. */
    interface StretchConsumer {
        void accept(int from, int to);
    }

    static void fill(double[] byPlace, int rows, double value) {
        forEachStretch(rows, (from, to) -> Arrays.fill(byPlace, from, to, value));
    }

    /** Gives the places of each run of neighbouring rows. */
    static void forEachStretch(int rows, StretchConsumer action) {
        for (; rows != 0; rows &= rows + Integer.lowestOneBit(rows)) {
            int first = Integer.numberOfTrailingZeros(rows);
            int end = first + Integer.numberOfTrailingZeros(~(rows >>> first));
            action.accept(first * GridPatch.COLUMNS, end * GridPatch.COLUMNS);
        }
    }
}
