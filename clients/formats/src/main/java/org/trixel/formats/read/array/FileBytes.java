package org.trixel.formats.read.array;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;

/**
 * Bounds-checked positional reads of a file. A read past the end is refused as a truncated file, and never padded with
 * zeros.
 */
public final class FileBytes implements Closeable {
    /** The JDK reads through a native buffer as large as the request, which should stay in the processor's cache. */
    private static final int SLICE_BYTES = 128 << 10;

    private final FileChannel channel;
    private final long size;
    private final String identity;

    public FileBytes(Path file) throws IOException {
        identity = identityOf(file);
        channel = FileChannel.open(file);
        size = channel.size();
    }

    /** For a reader that opens the path a second time, by when another file may have been renamed to it. */
    public void checkStillAt(Path file) throws IOException {
        if (!identityOf(file).equals(identity)) {
            throw UnreadableFile.changed();
        }
    }

    private static String identityOf(Path file) throws IOException {
        return String.valueOf(
                Files.readAttributes(file, BasicFileAttributes.class).fileKey());
    }

    public long size() {
        return size;
    }

    public void require(long offset, long length) {
        if (offset < 0 || length < 0) {
            throw UnreadableFile.damaged("it refers to %d bytes at %d".formatted(length, offset));
        }
        if (length > size - offset) {
            throw UnreadableFile.truncated(offset + length, size);
        }
    }

    public byte[] read(long offset, long length) throws IOException {
        require(offset, length);
        byte[] bytes = new byte[Math.toIntExact(length)];
        read(offset, bytes, bytes.length);
        return bytes;
    }

    public void read(long offset, byte[] into, int length) throws IOException {
        require(offset, length);
        for (int done = 0; done < length; ) {
            int count = channel.read(ByteBuffer.wrap(into, done, Math.min(SLICE_BYTES, length - done)), offset + done);
            if (count < 0) {
                throw UnreadableFile.truncated(offset + length, offset + done);
            }
            done += count;
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
