package org.trixel.piece;

import java.util.ArrayList;
import java.util.List;
import org.trixel.model.error.TrixelException;
import org.trixel.piece.codec.BlockBounds;
import org.trixel.piece.codec.BlockParts;
import org.trixel.piece.codec.value.FrameBounds;
import org.trixel.piece.codec.value.ValueBlock;

/**
 * A patch whose blocks are encoded, ready for a {@link PieceWriter} to add to a piece.
 *
 * @param isOwned whether the tile owns the cells, rather than having them in its halo
 * @param blocks its positions, if it is made of points; then one block for each layer
 */
public record EncodedPatch(boolean isOwned, PatchShape shape, PatchSteps steps, List<BlockParts> blocks) {
    public static EncodedPatch of(boolean isOwned, PatchShape shape, PatchSteps steps, List<byte[]> blocks) {
        return new EncodedPatch(
                isOwned, shape, steps, blocks.stream().map(BlockParts::of).toList());
    }

    /** Its blocks, with the bounds of each layer found if they were not known. */
    List<BlockParts> blocksWithBounds() {
        List<BlockParts> bounded = new ArrayList<>(blocks);
        for (int index = shape.leadingBlocks(); index < blocks.size(); index++) {
            BlockParts block = blocks.get(index);
            if (block.bounds().equals(BlockBounds.UNKNOWN) && !block.isPlaceholder()) {
                bounded.set(index, block.withBounds(boundsOf(block)));
            }
        }
        return bounded;
    }

    private BlockBounds boundsOf(BlockParts block) {
        try {
            return FrameBounds.ofBlock(block.join(), steps.entries().size(), shape.cells());
        } catch (TrixelException _) {
            // Every new piece is verified, which blames its maker. From here, the error would blame its sources.
            return BlockBounds.UNKNOWN;
        }
    }

    boolean hasStrips() {
        return shape instanceof GridShape
                && blocks.stream()
                        .anyMatch(block -> ValueBlock.hasStrips(block.parts().getFirst()));
    }

    /** The bytes of all its blocks. */
    public int size() {
        int size = 0;
        for (BlockParts block : blocks) {
            size += block.length();
        }
        return size;
    }
}
