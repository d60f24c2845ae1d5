package org.trixel.piece;

import org.trixel.model.cells.Packing;
import org.trixel.piece.codec.BlockBounds;
import org.trixel.piece.codec.BlockBuffer;
import org.trixel.piece.codec.value.FrameReader;
import org.trixel.piece.codec.value.StoredFrames;
import org.trixel.piece.codec.value.ValueBlock;

/**
 * Implements {@link Layer} over a block that has been read and checksummed. It maps each visible step to its frame, and
 * leaves the decoding to a {@link FrameReader}.
 */
final class StoredLayer implements Layer {
    private final ValueBlock block;
    private final int[] frameOfStep;
    private final int bytesHeld;
    private final BlockBounds blockBounds;

    StoredLayer(PatchShape shape, VisibleSteps steps, BlockBuffer buffer, BlockBounds bounds) {
        this.blockBounds = bounds;
        this.block = new ValueBlock(buffer, steps.frameCount(), shape.cells());
        this.frameOfStep = steps.frames();
        this.bytesHeld = 2048 + block.bytesHeld();
    }

    @Override
    public int bytesHeld() {
        return bytesHeld;
    }

    @Override
    public int verify(int step) {
        return block.verifyValues(frameOfStep[step], blockBounds);
    }

    @Override
    public void decode(int step, double[] values) {
        at(step).decode(values);
    }

    @Override
    public long[] missing(int step) {
        return at(step).missing();
    }

    @Override
    public long[] nonZero(int step) {
        return at(step).nonZero();
    }

    @Override
    public boolean hasMissing(int step) {
        return at(step).hasMissing();
    }

    @Override
    public boolean hasNonZeros(int step) {
        return at(step).hasNonZeros();
    }

    @Override
    public boolean hasOnlyNonZeros(int step) {
        return at(step).hasOnlyNonZeros();
    }

    @Override
    public int nonZeros(int step, double[] values) {
        return at(step).nonZeros(values);
    }

    @Override
    public void pick(int step, long[] chosen, int[] places, double[] values, int at) {
        at(step).pick(chosen, places, values, at);
    }

    @Override
    public FrameReader frame(int step) {
        return at(step);
    }

    @Override
    public void retainFloats(int step, double limit, boolean keepsBelow, long[] cells) {
        at(step).retainFloats(limit, keepsBelow, cells);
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
    public boolean retainClasses(int step, int classes, long whenMissing, long[] cells) {
        return at(step).retainClasses(classes, whenMissing, cells);
    }

    @Override
    public StoredFrames frames() {
        return new StoredFrames(block.frames(), frameOfStep);
    }

    @Override
    public boolean hasOnlyWholeNumbers(int step) {
        return block.frames().hasOnlyWholeNumbers(frameOfStep[step]);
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
    public boolean givesFloats(int step) {
        return at(step).givesFloats();
    }

    @Override
    public Packing packing(int step) {
        return at(step).packingOrNone();
    }

    @Override
    public int floats(int step, float[] numbers, int at) {
        return at(step).floats(numbers, at);
    }

    private FrameReader at(int step) {
        return block.at(frameOfStep[step]);
    }
}
