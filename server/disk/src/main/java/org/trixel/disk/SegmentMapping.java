package org.trixel.disk;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.Executor;

/**
 * A read-only memory mapping of a segment file, up to the length that the file had when it was mapped. It is only a
 * shortcut: if anything goes wrong, the caller reads the file instead, and that read reports the error. Thread-safe,
 * closing included.
 *
 * <p>Bytes are copied out rather than scanned in place, so the bytes that are checksummed are those that are used.
 * Also, a page that the disk has lost then faults in a copy, which the JVM survives, and not in the checksum, which it
 * does not.
 */
final class SegmentMapping implements AutoCloseable {
    private final Arena arena = Arena.ofShared();
    private final MemorySegment bytes;
    private final Executor adviser;

    SegmentMapping(Path file, long length, Executor adviser) throws IOException {
        this.adviser = adviser;
        try (FileChannel channel = FileChannel.open(file)) {
            bytes = channel.map(FileChannel.MapMode.READ_ONLY, 0, length, arena);
        }
    }

    long length() {
        return bytes.byteSize();
    }

    /** Whether some bytes are in the page cache. A fault on any other would read megabytes around it. */
    boolean isInMemory(long offset, long length) {
        try {
            return offset + length <= length() && bytes.asSlice(offset, length).isLoaded();
        } catch (IllegalStateException closed) {
            return false;
        }
    }

    /** Whether it is open, and has the bytes before an offset. */
    boolean reaches(long end) {
        return end <= length() && arena.scope().isAlive();
    }

    /** Returns whether some bytes are in the page cache. If not, it starts to read them. */
    boolean prefetch(long offset, long length) {
        if (isInMemory(offset, length)) {
            return true;
        }
        if (reaches(offset + length)) {
            DiskWaits.note();
            adviser.execute(() -> request(offset, length));
        }
        return false;
    }

    /** See {@link MemoryAdvice#request}. */
    void request(long offset, long length) {
        MemoryAdvice.request(bytes, offset, length);
    }

    /** Fills the start of an array, or returns false. */
    boolean copy(long offset, int length, byte[] into) {
        try {
            MemorySegment.copy(bytes, ValueLayout.JAVA_BYTE, offset, into, 0, length);
            // The JVM reports a fault some time after it, but no later than on the return from a native method.
            return Runtime.getRuntime().maxMemory() > 0;
        } catch (IllegalStateException | InternalError closedOrFaulted) {
            return false;
        }
    }

    @Override
    @SuppressWarnings("ThreadPriorityCheck") // Yielding only lets a copy end sooner. The loop is right without it.
    public void close() {
        while (true) {
            try {
                arena.close();
                return;
            } catch (IllegalStateException inUse) {
                if (!arena.scope().isAlive()) {
                    return;
                }
                Thread.yield();
            }
        }
    }
}
