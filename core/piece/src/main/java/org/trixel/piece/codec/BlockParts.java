package org.trixel.piece.codec;

import com.google.common.primitives.Bytes;
import java.util.List;

/**
 * The bytes of a {@link ChecksummedBlock} as a list of arrays, for gathering writes: an ingest can send the arrays one
 * after the other, without ever copying them into one.
 */
public record BlockParts(List<byte[]> parts, int length) {
    public static BlockParts of(byte[] block) {
        return new BlockParts(List.of(block), block.length);
    }

    public byte[] join() {
        return parts.size() == 1 ? parts.getFirst() : Bytes.concat(parts.toArray(byte[][]::new));
    }
}
