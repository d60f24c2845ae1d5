package org.trixel.compute.stencil;

import java.util.Optional;
import org.trixel.compute.cell.RankIndex;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Layer;
import org.trixel.piece.codec.value.FrameReader;

/**
 * The decoded values of the cells along a patch's outline, at all its steps. Those are all that the windows of neighbouring patches
 * want of it. Taking them in one go, while the block is in the processor's cache, is far quicker than looking into the block from each
 * of eight sides. Immutable.
 */
final class PatchRim {
    /** The rim's cells. */
    final RankIndex cells;

    final int count;
    /** By step and rank, with NaN for missing. */
    final float[] values;
    /** By rank, a bit for each step at which the cell may be other than +0. */
    final int[] marks;
    /** By step, for the whole patch: no value is larger in size. */
    final double[] largest;
    /** Likewise, a power of two that divides every value. */
    final double[] quanta;

    /** A bit for each step at which the patch has a missing cell. */
    int stepsWithMissing;

    private final int[] places;
    /** Of each, among all the patch's cells. */
    private final int[] ranksInPatch;

    private final long[] chosen = new long[GridPatch.ROWS];
    private int fullSteps;

    /**
     * Empty unless all of the layer's values are plain float32.
     *
     * @param cells the rim's
     * @param numbers scratch space for a frame's floats
     */
    static Optional<PatchRim> of(GridPatch patch, Layer layer, long[] cells, float[] numbers) {
        PatchRim rim = new PatchRim(patch.rowMasks(), patch.stepCount(), cells);
        double[] bounds = new double[2];
        for (int step = 0; step < patch.stepCount(); step++) {
            FrameReader frame = layer.frame(step);
            if (frame == null || !rim.tryToBound(frame, step, bounds)) {
                return Optional.empty();
            }
            rim.take(frame, step, numbers);
        }
        for (int rank = 0; rank < rim.count; rank++) {
            rim.marks[rank] |= rim.fullSteps;
        }
        return Optional.of(rim);
    }

    private PatchRim(long[] all, int steps, long[] outline) {
        cells = new RankIndex(outline);
        count = RowBitmaps.count(cells.bitmap());
        values = new float[steps * count];
        marks = new int[count];
        largest = new double[steps];
        quanta = new double[steps];
        places = new int[count + RowBitmaps.LIST_LENGTH - GridPatch.MAX_CELLS];
        ranksInPatch = new int[places.length];
        RowBitmaps.listRanks(cells.bitmap(), all, ranksInPatch);
    }

    private boolean tryToBound(FrameReader frame, int step, double[] bounds) {
        quanta[step] = Double.POSITIVE_INFINITY;
        if (!frame.hasNonZeros()) {
            return true;
        }
        quanta[step] = frame.quantum(bounds);
        largest[step] = Math.max(-bounds[0], bounds[1]);
        return frame.packing() == null && frame.givesFloats();
    }

    private void take(FrameReader frame, int step, float[] numbers) {
        int at = step * count;
        if (frame.hasOnlyNonZeros()) {
            frame.floats(numbers, 0);
            for (int rank = 0; rank < count; rank++) {
                values[at + rank] = numbers[ranksInPatch[rank]];
            }
            fullSteps |= 1 << step;
            return;
        }
        if (frame.hasNonZeros()) {
            takeNonZeros(frame, step, numbers);
        }
        stepsWithMissing |= frame.hasMissing() ? 1 << step : 0;
        int missing = frame.hasMissing() ? RowBitmaps.intersect(cells.bitmap(), frame.missing(), chosen) : 0;
        if (missing > 0) {
            RowBitmaps.listPlaces(chosen, places, 0);
            for (int i = 0; i < missing; i++) {
                set(places[i] / GridPatch.COLUMNS, places[i], step, Float.NaN);
            }
        }
    }

    private void takeNonZeros(FrameReader frame, int step, float[] numbers) {
        long[] nonZero = frame.nonZero();
        int found = RowBitmaps.intersect(cells.bitmap(), nonZero, chosen);
        if (found == 0) {
            return;
        }
        frame.floats(numbers, 0);
        RowBitmaps.listPlaces(chosen, places, 0);
        long[] firstRanks = chosen;
        for (int row = 0, rank = 0; row < GridPatch.ROWS; rank += Long.bitCount(nonZero[row++])) {
            firstRanks[row] = rank;
        }
        for (int i = 0; i < found; i++) {
            int row = places[i] >> 6;
            set(
                    row,
                    places[i],
                    step,
                    numbers[(int) firstRanks[row] + Long.bitCount(nonZero[row] & (1L << places[i]) - 1)]);
        }
    }

    private void set(int row, int place, int step, float value) {
        int rank = cells.rankOf(row, place & GridPatch.COLUMNS - 1);
        values[step * count + rank] = value;
        marks[rank] |= 1 << step;
    }

    long bytesHeld() {
        return 1500 + (long) Float.BYTES * (values.length + 3 * count);
    }
}
