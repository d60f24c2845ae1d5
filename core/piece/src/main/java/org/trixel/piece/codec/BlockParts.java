package org.trixel.piece.codec;

import com.google.common.primitives.Bytes;
import java.util.List;

/** A {@link ChecksummedBlock} that is these arrays, one after the other. They can be sent without ever being joined. */
public record BlockParts(List<byte[]> parts, int length) {
    public static BlockParts of(byte[] block) {
        return new BlockParts(List.of(block), block.length);
    }

    public byte[] join() {
        return parts.size() == 1 ? parts.getFirst() : Bytes.concat(parts.toArray(byte[][]::new));
    }
}
