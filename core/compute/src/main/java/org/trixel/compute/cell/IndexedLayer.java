package org.trixel.compute.cell;

import org.jspecify.annotations.Nullable;
import org.trixel.piece.Layer;
import org.trixel.piece.Patch;

/** A layer of a partner's patch that keeps the {@link IndexedFrame} of each step that has been asked for. Not thread-safe. */
public final class IndexedLayer {
    private final Layer layer;
    private final @Nullable IndexedFrame[] frames;

    IndexedLayer(Patch patch, int layer) {
        this.layer = patch.layer(layer);
        frames = new IndexedFrame[patch.stepCount()];
    }

    public Layer layer() {
        return layer;
    }

    public IndexedFrame frame(int step) {
        IndexedFrame frame = frames[step];
        if (frame == null) {
            frame = frames[step] = IndexedFrame.of(layer, step);
        }
        return frame;
    }

    public long bytesHeld() {
        return layer.bytesHeld() + (long) IndexedFrame.BYTES * frames.length;
    }
}
