package org.trixel.piece;

import java.util.List;
import org.trixel.piece.codec.BlockParts;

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

    /** The bytes of all its blocks. */
    public int size() {
        int size = 0;
        for (BlockParts block : blocks) {
            size += block.length();
        }
        return size;
    }
}
