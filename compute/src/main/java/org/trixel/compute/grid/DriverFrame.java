package org.trixel.compute.grid;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.storage.piece.GridPatch;
import org.trixel.storage.piece.Layer;
import org.trixel.storage.piece.Patch;

/** One layer of the driving patch in hand, at one step. The layer is read from storage when it is first needed. */
final class DriverFrame {
    private static final int NO_STEP = -1;

    private final int number;
    private final long[] missing = new long[GridPatch.ROWS];
    private final long[] nonZero = new long[GridPatch.ROWS];
    private final long[] chosen = new long[GridPatch.ROWS];
    private final int[] ranks;
    private final double[] decoded;
    private @Nullable Patch patch;
    private Layer layer;
    private int step = NO_STEP;

    /** The arrays are scratch space, which the frames of all layers share. */
    DriverFrame(int number, int[] ranks, double[] decoded) {
        this.number = number;
        this.ranks = ranks;
        this.decoded = decoded;
    }

    DriverFrame at(Patch patch, int step) {
        if (patch != this.patch) {
            layer = patch.layer(number);
            this.patch = patch;
            this.step = NO_STEP;
        }
        if (step != this.step) {
            layer.bitmaps(step, missing, nonZero);
            this.step = step;
        }
        return this;
    }

    Layer layer() {
        return layer;
    }

    long[] missing() {
        return missing;
    }

    long[] nonZero() {
        return nonZero;
    }

    /** Writes the values of the {@code count} cells of a row bitmap, in order and from index {@code at} on. */
    void read(long[] cells, int count, double[] values, int at) {
        int nonZeros = RowBitmaps.intersect(cells, nonZero, chosen);
        if (nonZeros == count) {
            readNonZeros(count, values, at);
            return;
        }
        Arrays.fill(values, at, at + count, 0);
        readNonZeros(nonZeros, decoded, 0);
        RowBitmaps.listRanks(chosen, cells, ranks);
        for (int i = 0; i < nonZeros; i++) {
            values[at + ranks[i]] = decoded[i];
        }
        int missings = RowBitmaps.intersect(cells, missing, chosen);
        if (missings > 0) {
            RowBitmaps.listRanks(chosen, cells, ranks);
            for (int i = 0; i < missings; i++) {
                values[at + ranks[i]] = Double.NaN;
            }
        }
    }

    private void readNonZeros(int count, double[] values, int at) {
        if (Arrays.equals(chosen, nonZero)) {
            System.arraycopy(decoded, 0, values, at, layer.nonZeros(step, decoded));
        } else {
            RowBitmaps.listRanks(chosen, nonZero, ranks);
            layer.nonZeros(step, ranks, count, values, at);
        }
    }
}
