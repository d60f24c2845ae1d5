package org.trixel.piece.codec.value;

import org.jspecify.annotations.Nullable;
import org.trixel.model.cells.Packing;

/**
 * The non-zero values of one frame, by rank, still encoded. Unlike a {@link FrameReader} it does not move, and so is valid for as long as
 * the frame's block. Immutable.
 */
public final class RankedValues {
    private final ValueCoding coding;
    private final PackedCodes codes;
    private final @Nullable Packing packing;
    private final int count;

    public RankedValues(FrameReader frame) {
        coding = frame.coding();
        PackedCodes read = frame.codes();
        // The codes of planes are made in a buffer that the next frame uses again.
        codes = frame.hasPlanes()
                ? new PackedCodes(
                        read.bytes().clone(), read.start(), read.base(), read.shift(), read.width(), read.largest())
                : read;
        packing = frame.packing();
        count = frame.nonZeroCount();
    }

    public int count() {
        return count;
    }

    public double get(int rank) {
        double number = ValueLoops.numberOf(coding, codes, rank);
        return packing == null ? number : number * packing.scale() + packing.offset();
    }

    /** As {@link FrameReader#floats}. */
    public void floats(float[] numbers) {
        CodeUnpacker.KERNELS.best().unpack(coding, codes, count, numbers, 0);
    }
}
