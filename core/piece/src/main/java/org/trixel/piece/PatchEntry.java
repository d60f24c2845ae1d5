package org.trixel.piece;

import java.util.List;
import java.util.stream.IntStream;
import org.trixel.piece.codec.BlockBuffer;
import org.trixel.piece.codec.BlockParts;
import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.codec.ChecksummedBlock;
import org.trixel.piece.codec.Corruption;

/**
 * One patch's entry in a {@link PieceHeader}: which cells and steps the patch has, and where its blocks lie.
 *
 * @param steps an index into {@link PieceHeader#stepLists}
 * @param blockStarts where each block starts in the piece, and where the last one ends
 */
record PatchEntry(boolean isOwned, PatchShape shape, int steps, int[] blockStarts) {
    private static final int OWNED = 1;
    private static final int POINTS = 2;

    int blockCount() {
        return blockStarts.length - 1;
    }

    int end() {
        return blockStarts[blockCount()];
    }

    byte[] readBlock(PieceBytes bytes, int block) {
        return bytes instanceof LazySlices slices
                ? slices.block(blockStarts[block])
                : bytes.read(blockStarts[block], blockStarts[block + 1] - blockStarts[block]);
    }

    void readBlock(PieceBytes bytes, int block, BlockBuffer buffer) {
        if (bytes instanceof LazySlices slices) {
            byte[] sliced = slices.block(blockStarts[block]);
            System.arraycopy(sliced, 0, buffer.take(sliced.length), 0, sliced.length);
            return;
        }
        int length = blockStarts[block + 1] - blockStarts[block];
        bytes.read(blockStarts[block], length, buffer.take(length));
    }

    /** Its blocks have their lengths but no bytes, so a {@link PieceWriter} puts it in the header alone. */
    EncodedPatch withoutContent(PatchSteps itsSteps) {
        List<BlockParts> blocks = IntStream.range(0, blockCount())
                .mapToObj(block -> new BlockParts(List.of(), blockStarts[block + 1] - blockStarts[block]))
                .toList();
        return new EncodedPatch(isOwned, shape, itsSteps, blocks);
    }

    static void write(EncodedPatch patch, int steps, ByteWriter out) {
        out.writeVarint((patch.isOwned() ? OWNED : 0) | (patch.shape() instanceof PointShape ? POINTS : 0));
        out.writeVarint(steps);
        switch (patch.shape()) {
            case GridShape grid -> grid.write(out);
            case PointShape points -> points.write(out);
        }
        out.writeVarint(patch.blocks().size());
        patch.blocks().forEach(block -> out.writeVarint(block.length()));
    }

    /** Reads the entry of a patch whose blocks begin at {@code start}. */
    static PatchEntry read(ByteReader in, List<PatchSteps> stepLists, int start, int pieceLength) {
        int flags = in.readBetween(0, OWNED | POINTS);
        int steps = in.readBetween(0, stepLists.size() - 1);
        PatchShape shape = (flags & POINTS) == 0 ? GridShape.read(in) : PointShape.read(in);
        boolean hasTimes = shape instanceof PointShape points && points.hasTimes();
        Corruption.check(hasTimes == stepLists.get(steps).isGranule(), "a patch's times do not suit its units");
        int[] starts = new int[in.readBetween(shape.leadingBlocks(), in.remaining()) + 1];
        starts[0] = start;
        for (int block = 1; block < starts.length; block++) {
            int length = in.readBetween(ChecksummedBlock.TRAILER_BYTES, ChecksummedBlock.MAX_BYTES);
            Corruption.check(length <= pieceLength - starts[block - 1], "it is cut short");
            starts[block] = starts[block - 1] + length;
        }
        return new PatchEntry((flags & OWNED) != 0, shape, steps, starts);
    }
}
