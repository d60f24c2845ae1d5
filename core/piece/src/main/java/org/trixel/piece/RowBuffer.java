package org.trixel.piece;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.piece.codec.BlockBuffer;
import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.ChecksummedBlock;
import org.trixel.piece.codec.bitmap.CellMask;
import org.trixel.piece.codec.value.BlockRows;
import org.trixel.piece.codec.value.FrameEncoder;
import org.trixel.piece.codec.value.FrameReader;
import org.trixel.piece.codec.value.FrameRows;
import org.trixel.piece.rows.RowSource;
import org.trixel.piece.rows.Slots;

/** The memory of one open {@link RowSource}, to be reused for one patch after another. Not thread-safe. */
public final class RowBuffer {
    private final BlockBuffer block = new BlockBuffer();
    private final FrameRows frames = new FrameRows();
    private final BlockRows strips = new BlockRows();

    /** Roughly its size in the heap, which grows with the blocks that it has held. */
    public int bytesHeld() {
        return block.capacity() + frames.bytesHeld() + strips.bytesHeld();
    }

    BlockBuffer block() {
        return block;
    }

    RowSource open(Slots slots, int steps, CellMask cells) {
        ByteReader content = ChecksummedBlock.open(block);
        int stored = Integer.expand(steps, slots.visible());
        return BlockRows.reads(content)
                ? strips.open(content, cells, slots, stored)
                : frames.open(new FrameReader(content, block, slots.steps(), cells, stored), slots, stored);
    }

    /** For a patch that is not stored. */
    RowSource encode(GridPatch patch, int layer, int steps) {
        CellMask cells = CellMask.of(patch.rowMasks());
        Layer values = patch.layer(layer);
        FrameEncoder encoder = new FrameEncoder(Patch.MAX_CELLS);
        int[] inOrder = IntStream.range(0, cells.count()).toArray();
        double[] decoded = new double[Patch.MAX_CELLS + Long.SIZE];
        List<byte[]> encoded = new ArrayList<>();
        for (int step = 0; step < patch.stepCount(); step++) {
            values.decode(step, decoded);
            encoded.add(encoder.encode(new LayerValues.Doubles(decoded, Packing.NONE), inOrder, cells));
        }
        byte[] bytes = FrameEncoder.toBlock(encoded);
        System.arraycopy(bytes, 0, block.take(bytes.length), 0, bytes.length);
        return open(Slots.of(encoded.size()), steps, cells);
    }
}
