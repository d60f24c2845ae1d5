package org.trixel.piece.codec.value;

import org.trixel.piece.codec.bitmap.BitStreams;
import org.trixel.piece.codec.bitmap.PlainPlanes;

/**
 * The frames of a block by their visible steps, for the fast paths that take many steps at a time.
 *
 * @param frameOfStep has at most 32 steps
 */
public record StoredFrames(FrameReader frames, int[] frameOfStep) {
    public FrameReader at(int step) {
        return frames.at(frameOfStep[step]);
    }

    /** A frame with few values may happen to fit a narrower coding than its field has, but never a wider one. */
    ValueCoding widestCoding(int from, int to) {
        int found = 1;
        for (int step = from; step < to; step++) {
            found |= 1 << frames.codingNumberOf(frameOfStep[step]);
        }
        return ValueCoding.numbered(Integer.SIZE - 1 - Integer.numberOfLeadingZeros(found));
    }

    /**
     * At each of some steps, sets the cells whose value is in a set of the whole numbers from 0 to 15, and the missing ones
     * if {@code whenMissing} is all ones. Returns a bit for each step that is not stored as such classes, and is left alone.
     *
     * @param steps a bit for each
     * @param passing a bitmap for each step, where step 0 has, or would have, index {@code at}. The cells must be clear.
     */
    public int addClasses(int steps, int classes, long whenMissing, PlainPlanes plain, long[] passing, int at) {
        boolean isThin = frames.cells().count() <= PlainPlanes.MAX_CELLS;
        int tested = 0;
        int declined = 0;
        for (int left = steps; left != 0; left &= left - 1) {
            int step = Integer.numberOfTrailingZeros(left);
            if (isThin && frames.testPlain(frameOfStep[step], classes, whenMissing, plain, step)) {
                tested |= 1 << step;
            } else if (!at(step).addClasses(classes, whenMissing, passing, at + step * BitStreams.WORDS)) {
                declined |= 1 << step;
            }
        }
        if (tested != 0) {
            plain.spread(tested, frames.cells(), passing, at);
        }
        return declined;
    }
}
