package org.trixel.piece.codec;

import java.util.Arrays;

/**
 * A reusable buffer for reading and decompressing one block after another. It stays in the processor's cache, as fresh
 * arrays would not. Any reader of the buffer becomes invalid once the buffer takes the next block. Not thread-safe.
 */
public final class BlockBuffer {
    /** Padding after a block, so that vectors can be loaded from anywhere in it. */
    public static final int SPARE_BYTES = 320;

    private byte[] stored;
    private int length;
    private byte[] content = {};
    private byte[] expanded = {};
    private int[] scratch = {};

    public BlockBuffer() {
        this(new byte[0]);
    }

    /** Takes ownership of a block. */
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
        return stored.length + content.length + expanded.length + Integer.BYTES * scratch.length;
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

    /** An array into which to expand a content that has differences. */
    public byte[] expanded(int length) {
        expanded = withRoom(expanded, length);
        return expanded;
    }

    /** For use while a content is expanded. */
    public int[] scratch(int length) {
        scratch = scratch.length < length ? new int[length] : scratch;
        return scratch;
    }

    /** Returns the array if vectors can be loaded from anywhere before {@code end}, and otherwise a longer copy. */
    public static byte[] withSpareBytes(byte[] bytes, int end) {
        return bytes.length >= end + SPARE_BYTES ? bytes : Arrays.copyOf(bytes, end + SPARE_BYTES);
    }

    private static byte[] withRoom(byte[] bytes, int length) {
        return bytes.length >= length + SPARE_BYTES
                ? bytes
                : new byte[Math.max(length + SPARE_BYTES, 2 * bytes.length)];
    }
}
