package org.trixel.piece;

import org.trixel.piece.codec.BlockBounds;
import org.trixel.piece.codec.BlockBuffer;
import org.trixel.piece.codec.Corruption;

/**
 * One patch's entry in a {@link PieceHeader}: which cells and steps the patch has, and where its blocks lie.
 *
 * @param steps an index into {@link PieceHeader#stepLists}
 * @param number its place among the patches of its table
 */
record PatchEntry(boolean isOwned, PatchShape shape, int steps, BlockTable blocks, int number) {
    int blockCount() {
        return blocks.blockCount();
    }

    int start(PieceBytes bytes, int block) {
        return blocks.start(bytes, number, block);
    }

    int end(PieceBytes bytes, int block) {
        return blocks.end(bytes, number, block);
    }

    BlockBounds bounds(PieceBytes bytes, int block) {
        return blocks.bounds(bytes, number, block);
    }

    byte[] readBlock(PieceBytes bytes, int block) {
        int start = start(bytes, block);
        return bytes instanceof LazySlices slices ? slices.block(start) : bytes.read(start, end(bytes, block) - start);
    }

    void readBlock(PieceBytes bytes, int block, BlockBuffer buffer) {
        int start = start(bytes, block);
        if (bytes instanceof LazySlices slices) {
            byte[] sliced = slices.block(start);
            System.arraycopy(sliced, 0, buffer.take(sliced.length), 0, sliced.length);
            return;
        }
        int length = end(bytes, block) - start;
        bytes.read(start, length, buffer.take(length));
    }

    static void checkSuit(PatchShape shape, PatchSteps steps) {
        boolean hasTimes = shape instanceof PointShape points && points.hasTimes();
        Corruption.check(hasTimes == steps.isGranule(), "a patch's times do not suit its units");
    }
}
