package org.trixel.piece.codec;

/**
 * Memory for one block after another, which stays in the processor's cache as fresh arrays would not. Whatever was read
 * from it is void once it takes the next block. Not thread-safe.
 */
public final class BlockBuffer {
    /** After a block, so that vectors can be loaded from anywhere in it. */
    public static final int SPARE_BYTES = 320;

    private byte[] stored;
    private int length;
    private byte[] content = {};

    public BlockBuffer() {
        this(new byte[0]);
    }

    /** Takes a block over. */
    public BlockBuffer(byte[] block) {
        stored = block;
        length = block.length;
    }

    /** Returns the array whose start the caller is to fill with the next block. */
    public byte[] take(int length) {
        this.length = length;
        stored = withRoom(stored, length);
        return stored;
    }

    /** The bytes that it holds on to. */
    public int capacity() {
        return stored.length + content.length;
    }

    byte[] stored() {
        return stored;
    }

    int length() {
        return length;
    }

    /** An array to decompress into. */
    byte[] content(int length) {
        content = withRoom(content, length);
        return content;
    }

    private static byte[] withRoom(byte[] bytes, int length) {
        return bytes.length >= length + SPARE_BYTES
                ? bytes
                : new byte[Math.max(length + SPARE_BYTES, 2 * bytes.length)];
    }
}
