package org.trixel.piece;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.codec.BlockBuffer;
import org.trixel.piece.codec.BlockStyle;
import org.trixel.piece.codec.ChecksummedBlock;
import org.trixel.piece.codec.bitmap.CellMask;
import org.trixel.piece.codec.value.ByteAlignedCodes;
import org.trixel.piece.codec.value.FrameReader;
import org.trixel.piece.codec.value.FrameSlicer;

/**
 * Copies a subset of a stored patch's cells and steps into a new patch, without encoding any value anew. Tile splits and
 * halo supplements are made of such slices.
 *
 * <p>It reads and verifies each block when it is first needed. It keeps the block for the next slice only if there is
 * room, since a patch may decode to thousands of times its size. Not thread-safe.
 */
public final class PatchSlicer {
    /** Room for the largest patch of an ingest, if it is not compressed. */
    private static final long MAX_KEPT_BYTES = 12 << 20;

    /** A cursor and its bitmaps. */
    private static final int BYTES_PER_OPEN_BLOCK = 1024;

    private final StoredPatch patch;
    private final FrameSlicer slicer;
    private final byte[] @Nullable [] blocks;
    private final @Nullable FrameReader[] frames;
    private long keptBytes;
    private @Nullable CellHashes hashes;

    /** The patch must be one of {@link Piece#patches}. */
    public PatchSlicer(Patch patch, FrameSlicer slicer) {
        this.patch = (StoredPatch) patch;
        this.slicer = slicer;
        this.blocks = new byte[this.patch.entry.blockCount()][];
        this.frames = new FrameReader[blocks.length];
    }

    /** Only for a {@link PointPatch}. */
    public CellPositions positions() {
        return points().positions();
    }

    /**
     * Returns some cells at some steps. The whole patch keeps its blocks as they are.
     *
     * @param cells at least one of the patch's, laid out as the bitmaps of a {@link Layer} are
     * @param steps at least one, ascending
     * @param target counts the blocks, and comes to expect the cells
     */
    public EncodedPatch slice(boolean isOwned, long[] cells, int[] steps, DerivedPiece target) {
        expect(isOwned, cells, steps, target);
        int count = countOf(cells);
        PatchShape shape = patch.entry.shape();
        List<byte[]> sliced = new ArrayList<>(blocks.length);
        if (count == shape.cellCount()) {
            for (int block = 0; block < blocks.length; block++) {
                boolean isWhole = block < shape.leadingBlocks() || steps.length == patch.steps.frameCount();
                sliced.add(target.count(isWhole ? verified(block) : someSteps(block, steps, storedStyle())));
            }
            return EncodedPatch.of(isOwned, shape, units(steps), sliced);
        }
        CellMask remaining = shape instanceof GridShape ? CellMask.of(cells) : CellMask.first(count);
        for (int block = shape.leadingBlocks(); block < blocks.length; block++) {
            sliced.add(target.count(someCells(block, steps, cells, remaining, storedStyle())));
        }
        if (shape instanceof GridShape grid) {
            GridShape part = new GridShape(grid.firstRow(), grid.firstColumn(), cells.clone());
            return EncodedPatch.of(isOwned, part, units(steps), sliced);
        }
        EncodedPatch part = somePoints(cells).toPatch(isOwned, units(steps), sliced);
        target.count(part.blocks().getFirst().join());
        return part;
    }

    /** Returns all its cells at all its steps, as halo. None of the steps may be hidden. */
    public EncodedPatch wholeAsHalo(DerivedPiece target) {
        expect(
                false,
                patch.entry.shape().cells().words(),
                IntStream.range(0, patch.stepCount()).toArray(),
                target);
        List<byte[]> all = IntStream.range(0, blocks.length)
                .mapToObj(this::verified)
                .map(target::count)
                .toList();
        return EncodedPatch.of(false, patch.entry.shape(), new PatchSteps(patch.steps.entries()), all);
    }

    /** The shape of a {@link #slice}. */
    PatchShape shapeOf(long[] cells) {
        PatchShape shape = patch.entry.shape();
        if (countOf(cells) == shape.cellCount()) {
            return shape;
        }
        return shape instanceof GridShape grid
                ? new GridShape(grid.firstRow(), grid.firstColumn(), cells.clone())
                : somePoints(cells).shape();
    }

    /** One block of a {@link #slice}, for reading at once. */
    byte[] blockOf(long[] cells, int[] steps, int block) {
        PatchShape shape = patch.entry.shape();
        boolean isLeading = block < shape.leadingBlocks();
        if (countOf(cells) == shape.cellCount()) {
            return isLeading || steps.length == patch.steps.frameCount()
                    ? verified(block)
                    : someSteps(block, steps, BlockStyle.PLAIN);
        }
        return isLeading
                ? somePoints(cells).block()
                : someCells(
                        block,
                        steps,
                        cells,
                        shape instanceof GridShape ? CellMask.of(cells) : CellMask.first(countOf(cells)),
                        BlockStyle.PLAIN);
    }

    StoredPatch patch() {
        return patch;
    }

    /** A source of format 5 shows that every node reads strips, and that they are wanted. */
    private BlockStyle storedStyle() {
        return new BlockStyle(false, patch instanceof GridPatch grid && grid.mayHaveStrips());
    }

    private static int countOf(long[] cells) {
        return Arrays.stream(cells).mapToInt(Long::bitCount).sum();
    }

    private void expect(boolean isOwned, long[] cells, int[] steps, DerivedPiece target) {
        if (hashes == null) {
            hashes = CellHashes.of(patch.bytes, patch.entry, patch.steps.frameCount());
        }
        for (int step : steps) {
            target.expect(hashes.digest(
                    isOwned,
                    cells,
                    patch.steps.frames()[step],
                    patch.steps.entries().get(step)));
        }
    }

    private PointWriter.Encoded somePoints(long[] cells) {
        PointPatch points = points();
        int[] indexes = IntStream.range(0, patch.cellCount())
                .filter(cell -> (cells[cell >> 6] >>> cell & 1) != 0)
                .toArray();
        return PointWriter.encode(points.positions(), indexes, points::indexInFile);
    }

    private byte[] someSteps(int block, int[] steps, BlockStyle style) {
        FrameReader open = open(block);
        return ByteAlignedCodes.toBlock(
                        Arrays.stream(steps)
                                .mapToObj(step -> ByteAlignedCodes.narrowed(frame(open, step)))
                                .toList(),
                        patch.entry.shape().cells(),
                        style)
                .join();
    }

    private byte[] someCells(int block, int[] steps, long[] cells, CellMask remaining, BlockStyle style) {
        FrameReader open = open(block);
        return ByteAlignedCodes.toBlock(
                        Arrays.stream(steps)
                                .mapToObj(step -> slicer.slice(frame(open, step), cells, remaining))
                                .toList(),
                        remaining,
                        style)
                .join();
    }

    PatchSteps units(int[] steps) {
        return new PatchSteps(
                Arrays.stream(steps).mapToObj(patch.steps.entries()::get).toList());
    }

    private PointPatch points() {
        return (PointPatch) patch;
    }

    private FrameReader frame(FrameReader open, int step) {
        return open.at(patch.steps.frames()[step]);
    }

    private FrameReader open(int block) {
        if (frames[block] != null) {
            return frames[block];
        }
        byte[] bytes = verified(block);
        BlockBuffer buffer = new BlockBuffer(bytes);
        FrameReader open = new FrameReader(
                buffer, patch.steps.frameCount(), patch.entry.shape().cells());
        if (blocks[block] != null && mayKeep(buffer.capacity() - bytes.length + BYTES_PER_OPEN_BLOCK)) {
            frames[block] = open;
        }
        return open;
    }

    private byte[] verified(int block) {
        if (blocks[block] != null) {
            return blocks[block];
        }
        byte[] bytes = patch.entry.readBlock(patch.bytes, block);
        ChecksummedBlock.verify(bytes);
        if (mayKeep(bytes.length)) {
            blocks[block] = bytes;
        }
        return bytes;
    }

    private boolean mayKeep(long bytes) {
        if (keptBytes + bytes > MAX_KEPT_BYTES) {
            return false;
        }
        keptBytes += bytes;
        MemoryAccount.current().raiseTo(MemoryUse.OPEN_BLOCKS, keptBytes);
        return true;
    }
}
