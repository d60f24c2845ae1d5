package org.trixel.piece.codec.value;

import org.trixel.piece.codec.BlockBounds;
import org.trixel.piece.codec.BlockBuffer;
import org.trixel.piece.codec.Corruption;
import org.trixel.piece.codec.bitmap.BitStreams;
import org.trixel.piece.codec.bitmap.CellMask;

/** Finds {@link BlockBounds} from the bitmaps and headers of frames. It decodes no value. */
public final class FrameBounds {
    private FrameBounds() {}

    public static BlockBounds ofBlock(byte[] block, int frameCount, CellMask cells) {
        return new ValueBlock(new BlockBuffer(block), frameCount, cells).bounds();
    }

    static BlockBounds ofAll(FrameReader frames, int frameCount, CellMask cells) {
        BlockBounds bounds = BlockBounds.EMPTY;
        for (int frame = 0; frame < frameCount; frame++) {
            bounds = bounds.span(of(frames.at(frame), cells));
        }
        return bounds;
    }

    /** Checks that a frame lies within the bounds that its block's index gives. */
    public static void verify(FrameReader frame, CellMask cells, BlockBounds ofBlock) {
        Corruption.check(ofBlock.covers(of(frame, cells)), "a frame lies outside the bounds of its block");
    }

    private static BlockBounds of(FrameReader frame, CellMask cells) {
        if (frame.hasPlanes()) {
            return new BlockBounds(1, frame.maxClass(), frame.hasMissing(), true);
        }
        int missing = frame.hasMissing() ? BitStreams.count(frame.missing()) : 0;
        boolean hasZero = missing + frame.nonZeroCount() < cells.count();
        double[] range = {Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY};
        if (frame.hasNonZeros()) {
            frame.bound(range);
        }
        return BlockBounds.around(range[0], range[1], missing > 0, hasZero);
    }
}
