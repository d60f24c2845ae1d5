package org.trixel.compute.cell;

import org.jspecify.annotations.Nullable;
import org.trixel.model.cells.Packing;
import org.trixel.piece.Layer;
import org.trixel.piece.codec.value.FrameReader;
import org.trixel.piece.codec.value.RankedValues;

/**
 * One step of a partner's patch, with its header and bitmaps decoded, so that any value can be read at once. Nine driving rectangles
 * may look into a frame, and all but one want only its edge.
 *
 * @param floats null unless the frame {@link Layer#givesFloats gives floats}, and its header gives the two numbers below
 * @param largest no value is larger in size
 * @param quantum a power of two that divides every value
 */
public record IndexedFrame(
        RankIndex nonZero,
        RankIndex missing,
        @Nullable RankedValues floats,
        Packing packing,
        double largest,
        double quantum) {
    static final int BYTES = 1500;

    static IndexedFrame of(Layer layer, int step) {
        RankIndex nonZero = layer.hasNonZeros(step) ? new RankIndex(layer.nonZero(step)) : RankIndex.EMPTY;
        RankIndex missing = layer.hasMissing(step) ? new RankIndex(layer.missing(step)) : RankIndex.EMPTY;
        FrameReader frame = nonZero.rows() == 0 ? null : layer.frame(step);
        double[] bounds = new double[2];
        double quantum = frame != null && frame.givesFloats() ? frame.quantum(bounds) : 0;
        return frame != null && quantum > 0 && bounds[0] <= bounds[1]
                ? new IndexedFrame(
                        nonZero,
                        missing,
                        new RankedValues(frame),
                        frame.packingOrNone(),
                        Math.max(-bounds[0], bounds[1]),
                        quantum)
                : new IndexedFrame(nonZero, missing, null, Packing.NONE, 0, 0);
    }
}
