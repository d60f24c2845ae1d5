package org.trixel.compute.stencil;

import java.util.Arrays;
import org.trixel.compute.cell.PartnerGrid;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Layer;
import org.trixel.piece.codec.value.FrameReader;

/**
 * One step's values of all the partners of a {@link Stencil}, side by side in one array, whichever patches and halos they came from.
 * It also knows how large they can be and what divides them, which shows whether their sums can round. Not thread-safe.
 */
final class Canvas implements PartnerGrid.Taker {
    private static final long[] NO_CELLS = new long[GridPatch.ROWS];
    private static final int BYTES_PER_CELL = 3 * Double.BYTES + Integer.BYTES;

    /** As the {@link CanvasLayout} has them. Missing cells, and elements that are no partner's, are zero. */
    double[] values = {};
    /** Two more arrays of that length, for a reducer's own use. */
    double[] spare = {};

    double[] prefixSums = {};
    /** No value is larger in size. */
    double largest;
    /** A power of two that divides every value. */
    double quantum;

    private int[] missing = {};
    private int missingCount;

    private final long[] open = new long[GridPatch.ROWS];
    private final long[] found = new long[GridPatch.ROWS];
    private final long[] chosen = new long[GridPatch.ROWS];
    private final int[] places = new int[RowBitmaps.LIST_LENGTH];
    private final double[] picked = new double[GridPatch.MAX_CELLS];
    private final double[] bounds = new double[2];
    private int[] rowStarts = {};
    private int openCount;

    void load(Stencil stencil, PartnerGrid partner, int step, int layer) {
        int size = (int) stencil.layout.size();
        if (values.length < size) {
            grow(size + size / 8);
        }
        Arrays.fill(values, 0, size, 0);
        largest = 0;
        quantum = Double.POSITIVE_INFINITY;
        missingCount = 0;
        for (CanvasLayout.Source source : stencil.sources) {
            openCount = RowBitmaps.intersect(source.cells(), source.cells(), open);
            rowStarts = source.rowStarts();
            partner.offer(source.block(), step, layer, this);
        }
    }

    private void grow(int size) {
        MemoryAccount.current().add(MemoryUse.FORMULAS, (long) BYTES_PER_CELL * (size - values.length));
        values = new double[size];
        spare = new double[size];
        prefixSums = new double[size];
        missing = new int[size];
    }

    boolean hasMissing() {
        return missingCount > 0;
    }

    /** Sets the elements of the missing cells. */
    void markMissing(double[] array, double mark) {
        for (int i = 0; i < missingCount; i++) {
            array[missing[i]] = mark;
        }
    }

    @Override
    public boolean wantsMore() {
        return openCount > 0;
    }

    @Override
    public boolean wantsAnyOf(long[] cells) {
        int count = RowBitmaps.intersect(open, cells, found);
        openCount -= count;
        if (count > 0 && openCount > 0) {
            RowBitmaps.subtract(open, found, NO_CELLS, open, 0);
        }
        return count > 0;
    }

    @Override
    public boolean take(Layer layer, int step) {
        int count = layer.hasNonZeros(step) ? RowBitmaps.intersect(found, layer.nonZero(step), chosen) : 0;
        if (count > 0) {
            layer.pick(step, chosen, places, picked, 0);
            for (int i = 0; i < count; i++) {
                values[indexOf(places[i])] = picked[i];
            }
            examine(layer, step, count);
        }
        count = layer.hasMissing(step) ? RowBitmaps.intersect(found, layer.missing(step), chosen) : 0;
        if (count > 0) {
            RowBitmaps.listPlaces(chosen, places, 0);
            for (int i = 0; i < count; i++) {
                missing[missingCount++] = indexOf(places[i]);
            }
        }
        return true;
    }

    private int indexOf(int place) {
        return rowStarts[place >> 6] + (place & GridPatch.COLUMNS - 1);
    }

    private void examine(Layer layer, int step, int count) {
        FrameReader frame = layer.frame(step);
        double known = frame == null ? 0 : frame.quantum(bounds);
        if (known > 0 && bounds[0] <= bounds[1]) {
            include(Math.max(-bounds[0], bounds[1]), known);
            return;
        }
        for (int i = 0; i < count; i++) {
            include(Math.abs(picked[i]), FrameReader.lowestBit(picked[i]));
        }
    }

    private void include(double size, double divisor) {
        largest = size > largest ? size : largest;
        quantum = divisor < quantum ? divisor : quantum;
    }
}
