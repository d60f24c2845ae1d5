package org.trixel.compute.dense;

import org.trixel.compute.eval.RowBitmaps;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Layer;

/**
 * A selection vector at the grain of SIMD: lists the <i>strips</i>, of 16 neighbouring cells each, that hold any cell
 * that a step's filter has kept. An array of values has 16 elements for each listed strip in turn, and the elements of
 * cells that were not kept are undefined. Expressions thus skip most of what a filter drops, and nothing is done cell
 * by cell.
 *
 * <p>Strips need the Vector API. They have no scalar fallback of their own: until they {@link #areReady}, the scan
 * visits single cells instead.
 */
public final class CellStrips {
    /** The length of an array for {@link #spread}. */
    public static final int LIST_LENGTH = GridPatch.MAX_CELLS + 16;

    static final int WIDTH = 16;
    static final int MAX_STRIPS = GridPatch.MAX_CELLS / WIDTH;
    /** So many rows have 64 strips. */
    static final int ROWS_IN_A_WORD = Long.SIZE * WIDTH / GridPatch.COLUMNS;

    /** For each strip, the place of its first cell. */
    final int[] places = new int[MAX_STRIPS];
    /** A bit for each kept cell. */
    final int[] masks = new int[MAX_STRIPS];

    int count;

    /** Whether strips may be used yet. Asking often enough makes it so, if the processor has wide vectors. */
    public static boolean areReady() {
        return StripWarmUp.IS_DONE.best();
    }

    /** Lists the strips that hold a kept cell, and returns how many elements their arrays of values have. */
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

    /** Fills an array of values from a list that has those of the kept cells alone. */
    public void spread(double[] ofKept, double[] values) {
        StripLoads.spread(this, ofKept, values);
    }
}
