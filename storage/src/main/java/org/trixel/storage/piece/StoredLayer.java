package org.trixel.storage.piece;

import java.util.Arrays;
import org.trixel.storage.codec.BlockBuffer;
import org.trixel.storage.codec.Frames;

/** A layer whose block has been read and verified. */
final class StoredLayer implements Layer {
    private final Shape shape;
    private final Frames frames;
    private final int[] frameOfStep;

    StoredLayer(Shape shape, VisibleSteps steps, BlockBuffer block) {
        this.shape = shape;
        this.frames = new Frames(block, steps.frameCount(), shape.cellCount());
        this.frameOfStep = steps.frames();
    }

    @Override
    public void decode(int step, double[] values) {
        at(step).decode(values);
    }

    @Override
    public void bitmaps(int step, long[] missing, long[] nonZero) {
        Frames frame = at(step);
        if (frame.hasMissing()) {
            layOut(frame.missing(), missing);
        } else {
            Arrays.fill(missing, 0, WORDS, 0);
        }
        if (frame.nonZeroCount() == 0) {
            Arrays.fill(nonZero, 0, WORDS, 0);
        } else if (frame.nonZeroCount() == shape.cellCount() && shape instanceof GridShape grid) {
            grid.copyRowsTo(nonZero);
        } else {
            layOut(frame.nonZero(), nonZero);
        }
    }

    @Override
    public int nonZeros(int step, double[] values) {
        return at(step).nonZeros(values);
    }

    @Override
    public void pick(int step, long[] chosen, long[] nonZero, int[] places, double[] values, int at) {
        at(step).pick(chosen, nonZero, places, values, at);
    }

    @Override
    public void bound(int step, double[] bounds) {
        at(step).bound(bounds);
    }

    @Override
    public int palette(int step, double[] values) {
        return at(step).palette(values);
    }

    @Override
    public void match(int step, int chosen, long[] stream) {
        at(step).match(chosen, stream);
    }

    @Override
    public boolean mayHideZeros(int step) {
        return at(step).mayHideZeros();
    }

    @Override
    public double floatQuantum(int step) {
        return at(step).floatQuantum();
    }

    @Override
    public int floats(int step, long[] kept, float[] values) {
        return at(step).floats(kept, values);
    }

    private Frames at(int step) {
        return frames.at(frameOfStep[step]);
    }

    private void layOut(long[] byCell, long[] bitmap) {
        if (shape instanceof GridShape grid) {
            grid.spread(byCell, bitmap);
        } else {
            System.arraycopy(byCell, 0, bitmap, 0, WORDS);
        }
    }
}
