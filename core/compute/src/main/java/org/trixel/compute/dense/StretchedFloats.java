package org.trixel.compute.dense;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.trixel.model.cells.Packing;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Layer;

/**
 * A partner's float32 numbers, upsampled (<i>stretched</i>) to the places of a driving patch, so that
 * {@link CellStrips} can load them as vectors. They may come from any number of the partner's patches, but its grid
 * must be no finer than the driver's. Driving rows that lie in the same row of the partner share the numbers of the
 * first such row, their <i>leader</i>.
 */
public final class StretchedFloats {
    final float[] numbers = new float[GridPatch.MAX_CELLS];
    final int[] rowStarts = new int[GridPatch.ROWS];
    final long[] nonZero = new long[GridPatch.ROWS];
    final long[] missing = new long[GridPatch.ROWS];
    final PlacedFloats source = new PlacedFloats();
    /** By leader, for the source in hand: its row, and the driving columns to fill from it. */
    final int[] sourceRows = new int[GridPatch.ROWS];

    final long[] taken = new long[GridPatch.ROWS];
    /** A bit for each leader that takes any. */
    int takers;

    private @Nullable Packing packing;

    public void clear() {
        Arrays.fill(nonZero, 0);
        Arrays.fill(missing, 0);
        packing = null;
        takers = 0;
    }

    public void addMissing(int leader, long columns) {
        missing[leader] |= columns;
    }

    /** Notes some columns whose partners are non-zero, for the next {@link #take}. */
    public void want(int leader, long columns, int sourceRow) {
        nonZero[leader] |= columns;
        taken[leader] = columns;
        sourceRows[leader] = sourceRow;
        takers |= (columns == 0 ? 0 : 1) << leader;
    }

    /**
     * Returns false if the numbers are no floats, or are packed otherwise than those before.
     *
     * @param sourceColumns by driving column; among {@code columns}, which are a run, each is the last or the next
     */
    public boolean take(Layer layer, int step, int[] sourceColumns, long columns) {
        if (takers == 0) {
            return true;
        }
        if (!layer.givesFloats(step) || (packing != null && !packing.equals(layer.packing(step)))) {
            return false;
        }
        packing = layer.packing(step);
        source.read(layer, step);
        StripLoads.stretch(this, sourceColumns, columns);
        takers = 0;
        return true;
    }

    /** Makes a row share its leader's numbers. To be called after the last {@link #take}. */
    public void follow(int row, int leader) {
        rowStarts[row] = leader * GridPatch.COLUMNS;
        nonZero[row] = nonZero[leader];
        missing[row] = missing[leader];
    }

    Packing packing() {
        return packing == null ? Packing.NONE : packing;
    }
}
