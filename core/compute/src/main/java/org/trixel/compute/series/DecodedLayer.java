package org.trixel.compute.series;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.model.cells.Packing;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Layer;
import org.trixel.piece.codec.BlockBuffer;

/** A cursor on one of the driver's values, which decodes a step at a time. */
final class DecodedLayer {
    /** Vector loops read and write past the last cell. */
    static final int SLACK = 16;

    static final int LENGTH = GridPatch.MAX_CELLS + SLACK;

    private final BlockBuffer buffer = new BlockBuffer();
    private final double[] values;
    private @Nullable GridPatch patch;

    @SuppressWarnings("NullAway.Init") // Set with the patch.
    private Layer layer;

    private int number;
    private int step;

    DecodedLayer() {
        MemoryAccount.current().add(MemoryUse.FORMULAS, Double.BYTES * LENGTH);
        values = new double[LENGTH];
    }

    /**
     * By cell, and valid until the next call.
     *
     * @param numbers scratch space
     */
    @SuppressWarnings("ReferenceEquality") // The layer belongs to this very patch.
    double[] valuesAt(GridPatch patch, int number, int step, float[] numbers) {
        boolean isOpen = patch == this.patch && number == this.number;
        if (!isOpen) {
            layer = patch.layer(number, buffer);
            this.patch = patch;
            this.number = number;
        }
        if (!isOpen || step != this.step) {
            this.step = step;
            decode(patch.rowMasks(), numbers);
        }
        return values;
    }

    private void decode(long[] cells, float[] numbers) {
        if (!layer.givesFloats(step)) {
            layer.decode(step, values);
            return;
        }
        if (layer.hasNonZeros(step)) {
            layer.floats(step, numbers, 0);
        }
        spread(numbers, layer.packing(step), cells, layer.nonZero(step), layer.missing(step), values);
    }

    /** Writes the value of each cell, given the numbers of the non-zero ones, which must all be among them. */
    @SuppressWarnings("ReferenceEquality") // A packing that equals none still turns minus zero into zero.
    static void spread(
            float[] numbers, Packing packing, long[] cells, long[] nonZero, long[] missing, double[] values) {
        // Minus zero is the number whose addition changes nothing.
        double offset = packing == Packing.NONE ? -0.0 : packing.offset();
        if (Arrays.equals(cells, nonZero)) {
            widen(numbers, RowBitmaps.count(cells), packing.scale(), offset, values);
        } else {
            SliceLoops.best()
                    .spread(numbers, new SliceLoops.Frame(cells, nonZero, missing, packing.scale(), offset), values);
        }
    }

    private static void widen(float[] numbers, int count, double scale, double offset, double[] values) {
        for (int i = 0; i < count; i++) {
            values[i] = numbers[i] * scale + offset;
        }
    }
}
