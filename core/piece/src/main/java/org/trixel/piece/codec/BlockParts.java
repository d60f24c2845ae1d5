package org.trixel.piece.codec;

import com.google.common.primitives.Bytes;
import java.util.List;

/**
 * The bytes of a {@link ChecksummedBlock} as a list of arrays, for gathering writes: an ingest can send the arrays one
 * after the other, without ever copying them into one.
 *
 * @param bounds of a layer's values, if its maker knew them
 */
public record BlockParts(List<byte[]> parts, int length, BlockBounds bounds) {
    public BlockParts(List<byte[]> parts, int length) {
        this(parts, length, BlockBounds.UNKNOWN);
    }

    public static BlockParts of(byte[] block) {
        return new BlockParts(List.of(block), block.length);
    }

    public BlockParts withBounds(BlockBounds found) {
        return new BlockParts(parts, length, found);
    }

    /** Stands for a block that will be copied into its place: its only part is an empty array, of its own. */
    public static BlockParts placeholder(int length, BlockBounds bounds) {
        return new BlockParts(List.of(new byte[0]), length, bounds);
    }

    public boolean isPlaceholder() {
        return parts.getFirst().length == 0;
    }

    public byte[] join() {
        return parts.size() == 1 ? parts.getFirst() : Bytes.concat(parts.toArray(byte[][]::new));
    }
}
