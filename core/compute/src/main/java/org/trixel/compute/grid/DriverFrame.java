package org.trixel.compute.grid;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Layer;
import org.trixel.piece.Patch;
import org.trixel.piece.codec.BlockBuffer;

/**
 * A cursor on one layer of the current driving patch, at one step. The layer is read from storage when it is first
 * needed, so a layer that the filter makes unnecessary is never read.
 */
final class DriverFrame {

    private final BlockBuffer buffer = new BlockBuffer();
    private final long[] chosen = new long[GridPatch.ROWS];
    private final int[] ranks;
    private final double[] decoded;
    private @Nullable Patch patch;

    @SuppressWarnings("NullAway.Init") // Set by at().
    private Layer layer;

    private int number;
    private int step;

    /** The arrays are scratch space, which the frames of all layers share. */
    DriverFrame(int[] ranks, double[] decoded) {
        this.ranks = ranks;
        this.decoded = decoded;
    }

    @SuppressWarnings("ReferenceEquality") // The layer belongs to this very patch.
    DriverFrame at(Patch patch, int number, int step) {
        if (patch != this.patch || number != this.number) {
            this.number = number;
            layer = patch.layer(number, buffer);
            this.patch = patch;
        }
        this.step = step;
        return this;
    }

    Layer layer() {
        return layer;
    }

    int step() {
        return step;
    }

    long[] missing() {
        return layer.missing(step);
    }

    long[] nonZero() {
        return layer.nonZero(step);
    }

    /**
     * Writes the places and values of the {@code count} cells of a row bitmap, in order and from index {@code at} on.
     */
    void read(long[] cells, int count, int[] places, double[] values, int at) {
        int nonZeros = RowBitmaps.intersect(cells, nonZero(), chosen);
        if (nonZeros == count) {
            layer.pick(step, chosen, places, values, at);
            return;
        }
        RowBitmaps.listPlaces(cells, places, at);
        Arrays.fill(values, at, at + count, 0);
        layer.pick(step, chosen, ranks, decoded, 0);
        RowBitmaps.listRanks(chosen, cells, ranks);
        for (int i = 0; i < nonZeros; i++) {
            values[at + ranks[i]] = decoded[i];
        }
        int missings = RowBitmaps.intersect(cells, missing(), chosen);
        if (missings > 0) {
            RowBitmaps.listRanks(chosen, cells, ranks);
            for (int i = 0; i < missings; i++) {
                values[at + ranks[i]] = Double.NaN;
            }
        }
    }
}
