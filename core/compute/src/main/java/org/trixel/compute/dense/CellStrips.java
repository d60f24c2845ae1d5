package org.trixel.compute.dense;

import org.trixel.compute.eval.RowBitmaps;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Layer;

/**
 * The <i>strips</i>, of 16 neighbouring cells each, that hold any of a step's kept cells. Arrays of values have 16 elements
 * for each in turn, of which those of other cells are undefined. So expressions skip most of what a mask drops, and
 * nothing need be done cell by cell. There is no plain form of this: its twin is the scan of single cells.
 */
public final class CellStrips {
    /** Of an array for {@link #spread}. */
    public static final int LIST_LENGTH = GridPatch.MAX_CELLS + 16;

    static final int WIDTH = 16;
    static final int MAX_STRIPS = GridPatch.MAX_CELLS / WIDTH;
    /** So many rows have 64 strips. */
    static final int ROWS_IN_A_WORD = Long.SIZE * WIDTH / GridPatch.COLUMNS;

    /** Of each one's first cell. */
    final int[] places = new int[MAX_STRIPS];
    /** A bit for each kept cell. */
    final int[] masks = new int[MAX_STRIPS];

    int count;

    /** Whether strips may be used yet. Asking often enough makes it so, if the processor has wide vectors. */
    public static boolean areReady() {
        return StripWarmUp.IS_DONE.best();
    }

    /** Returns how many elements their arrays of values have. */
    public int list(long[] kept) {
        int found = 0;
        for (int first = 0; first < GridPatch.ROWS; first += ROWS_IN_A_WORD) {
            for (long strips = StripLoads.inUse(kept, first); strips != 0; strips &= strips - 1, found++) {
                int place = first * GridPatch.COLUMNS + Long.numberOfTrailingZeros(strips) * WIDTH;
                places[found] = place;
                masks[found] = (int) (kept[place >> 6] >>> place) & (1 << WIDTH) - 1;
            }
        }
        count = found;
        return found * WIDTH;
    }

    /** Writes a step's values, which must {@link Layer#givesFloats give floats}. {@code floats} is scratch space. */
    public void read(Layer layer, int step, PlacedFloats floats, double[] values) {
        floats.read(layer, step);
        StripLoads.widen(this, floats.numbers, floats.rowStarts, floats.cells, layer.packing(step), values);
        if (layer.hasMissing(step)) {
            StripLoads.markMissing(this, layer.missing(step), values);
        }
    }

    public void read(StretchedFloats floats, double[] values) {
        StripLoads.widen(this, floats.numbers, floats.rowStarts, floats.nonZero, floats.packing(), values);
        if (!RowBitmaps.isEmpty(floats.missing)) {
            StripLoads.markMissing(this, floats.missing, values);
        }
    }

    public void copy(double[] byPlace, double[] values) {
        StripLoads.copy(this, byPlace, values);
    }

    /** From the values of the kept cells alone. */
    public void spread(double[] ofKept, double[] values) {
        StripLoads.spread(this, ofKept, values);
    }
}
