package org.trixel.piece.codec.value;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trixel.piece.codec.BlockBounds;
import org.trixel.piece.codec.BlockBuffer;
import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.ChecksummedBlock;
import org.trixel.piece.codec.Corruption;
import org.trixel.piece.codec.bitmap.CellMask;

/**
 * A layer's block, opened and checksummed, for whoever reads it as frames. If it has strips, it expands only the first
 * frame that is asked for, which is all that a join from a swath wants, and the rest at the second. Not thread-safe.
 */
public final class ValueBlock {
    private final BlockBuffer buffer;
    private final ByteReader content;
    private final int length;
    private final int frameCount;
    private final CellMask cells;
    private final boolean hasStrips;
    private @Nullable FrameReader frames;

    /** A bit for each frame that {@link #frames} has. */
    private int available;

    private boolean areStripsVerified;

    public ValueBlock(BlockBuffer buffer, int frameCount, CellMask cells) {
        this.buffer = buffer;
        this.frameCount = frameCount;
        this.cells = cells;
        content = ChecksummedBlock.open(buffer);
        length = content.remaining();
        hasStrips = BlockRows.reads(content);
        if (!hasStrips) {
            frames();
        }
    }

    /** Whether the bytes of a layer's block, which is never compressed then, are strips. */
    public static boolean hasStrips(byte[] block) {
        return StripHeader.begins(block, 0, block.length);
    }

    /** The same values, for a reader that knows only piece format 4. */
    public static byte[] withoutStrips(byte[] block, int frameCount, CellMask cells) {
        if (!hasStrips(block)) {
            return block;
        }
        FrameReader frames = new FrameReader(block, frameCount, cells);
        List<byte[]> all = IntStream.range(0, frameCount)
                .mapToObj(frame -> frames.at(frame).toBytes())
                .toList();
        return FrameEncoder.toBlock(all);
    }

    /** For reading any of them. */
    public FrameReader frames() {
        return having(-1);
    }

    /** Valid until another frame is asked for. */
    public FrameReader at(int frame) {
        return having(1 << frame).at(frame);
    }

    private FrameReader having(int wanted) {
        if (frames == null || (wanted & ~available) != 0) {
            int next = frames == null ? wanted : -1;
            frames = new FrameReader(content, buffer, frameCount, cells, next);
            available = next;
        }
        return frames;
    }

    /** Roughly its size in the heap, once every frame has been read. */
    public int bytesHeld() {
        return buffer.capacity() + (hasStrips ? frameCount * cells.count() * Integer.BYTES : 0);
    }

    /** From headers and bitmaps. It decodes no value. */
    public BlockBounds bounds() {
        return hasStrips ? BlockRows.boundsOf(content, frameCount) : FrameBounds.ofAll(frames(), frameCount, cells);
    }

    /** Checks that every frame can be read. */
    public void verify() {
        if (hasStrips) {
            StripExpander.verify(content, frameCount, cells);
        } else {
            IntStream.range(0, frameCount).forEach(frame -> at(frame).verify());
        }
    }

    /**
     * Checks all that scans assume of a frame, whoever wrote it, and returns its share of the bytes.
     *
     * @param bounds those that the piece's index gives the block
     */
    public int verifyValues(int frame, BlockBounds bounds) {
        if (!hasStrips) {
            int bytes = at(frame).verifyValues();
            FrameBounds.verify(at(frame), cells, bounds);
            return bytes;
        }
        if (!areStripsVerified) {
            Corruption.check(
                    bounds.covers(StripExpander.verify(content, frameCount, cells)),
                    "strips lie outside the bounds of their block");
            areStripsVerified = true;
        }
        return length / frameCount;
    }
}
