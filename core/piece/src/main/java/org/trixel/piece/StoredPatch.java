package org.trixel.piece;

import org.trixel.model.cells.IngestUnit;
import org.trixel.piece.codec.BlockBounds;
import org.trixel.piece.codec.BlockBuffer;

/**
 * The part of a {@link Patch} that grids and points have in common: its header entry, its visible steps, and the
 * reading of a layer's block.
 */
abstract class StoredPatch {
    final PieceBytes bytes;
    final PatchEntry entry;
    final VisibleSteps steps;

    StoredPatch(PieceBytes bytes, PatchEntry entry, VisibleSteps steps) {
        this.bytes = bytes;
        this.entry = entry;
        this.steps = steps;
    }

    public boolean isOwned() {
        return entry.isOwned();
    }

    public int cellCount() {
        return entry.shape().cellCount();
    }

    public int stepCount() {
        return steps.frames().length;
    }

    public IngestUnit unit(int step) {
        return steps.entries().get(step).unit();
    }

    public int unitIndex(int step) {
        return steps.entries().get(step).index();
    }

    public Layer layer(int layer, BlockBuffer buffer) {
        readLayer(layer, buffer);
        return new StoredLayer(entry.shape(), steps, buffer, bounds(layer));
    }

    void readLayer(int layer, BlockBuffer buffer) {
        int block = entry.shape().leadingBlocks() + layer;
        if (bytes instanceof PlannedBytes planned) {
            planned.plan(block);
        }
        entry.readBlock(bytes, block, buffer);
    }

    public BlockBounds bounds(int layer) {
        return entry.bounds(bytes, entry.shape().leadingBlocks() + layer);
    }
}
