package org.trixel.storage.piece;

import java.util.List;

/**
 * A patch, ready to be written into a piece.
 *
 * @param blocks its positions, if it is made of points; then one block for each layer
 */
public record EncodedPatch(boolean isOwned, Shape shape, Steps steps, List<byte[]> blocks) {
    /** Of its blocks. */
    public int size() {
        int size = 0;
        for (byte[] block : blocks) {
            size += block.length;
        }
        return size;
    }
}
