package org.trixel.formats.write;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.trixel.model.file.DirectIo;

/**
 * Direct I/O for the whole pages of each large write, so that gigabytes do not pass through the page cache. On a virtual
 * machine, filling that takes several times as long as the disk does (journal/decisions/direct-result-files.md). The rest
 * goes through the cache, and so does everything once the file system has refused a direct write. For one thread at a time, since
 * the two ways are coherent only if they take turns.
 */
final class DirectFile implements Closeable {
    static final int PAGE_BYTES = 4096;

    /** A direct write waits for the disk, which a small one does not repay. */
    private static final int MIN_DIRECT_BYTES = 256 << 10;

    /** Left to itself, the system may keep gigabytes unwritten until the sync at the end, and the disk would idle. */
    private static final long BYTES_BETWEEN_SYNCS = 64 << 20;

    private final Path path;
    private final FileChannel cached;
    private @Nullable FileChannel direct;
    private long bytesLeftToCache;
    private long unsyncedBytes;
    private CompletableFuture<Void> syncs = CompletableFuture.completedFuture(null);

    /** @param cachedBytes how many go through the cache first, so that a small file is still there for its reader */
    DirectFile(Path path, long cachedBytes) throws IOException {
        this.path = path;
        bytesLeftToCache = cachedBytes;
        cached = FileChannel.open(path, StandardOpenOption.WRITE);
    }

    /** Writes the remaining bytes. The buffer's index 0 stands for {@code base}, and both must begin a page. */
    void write(ByteBuffer bytes, long base) throws IOException {
        int end = bytes.limit();
        int firstPage = Math.ceilDiv(bytes.position(), PAGE_BYTES) * PAGE_BYTES;
        int lastPage = end / PAGE_BYTES * PAGE_BYTES;
        if (bytesLeftToCache <= 0 && lastPage - firstPage >= MIN_DIRECT_BYTES) {
            writeCached(bytes.limit(firstPage), base);
            writeDirect(bytes.limit(lastPage), base);
        }
        writeCached(bytes.limit(end), base);
    }

    /** What it leaves is written through the cache, which then reports any fault that is the disk's. */
    private void writeDirect(ByteBuffer pages, long base) {
        try {
            if (direct == null) {
                direct = FileChannel.open(path, StandardOpenOption.WRITE, DirectIo.OPTION);
            }
            direct.write(pages, base + pages.position());
        } catch (IOException | UnsupportedOperationException _) {
            bytesLeftToCache = Long.MAX_VALUE;
        }
    }

    private void writeCached(ByteBuffer bytes, long base) throws IOException {
        bytesLeftToCache -= bytes.remaining();
        unsyncedBytes += bytes.remaining();
        while (bytes.hasRemaining()) {
            cached.write(bytes, base + bytes.position());
        }
        if (unsyncedBytes >= BYTES_BETWEEN_SYNCS && syncs.isDone()) {
            unsyncedBytes = 0;
            syncs = syncs.thenRunAsync(this::sync, Thread::startVirtualThread);
        }
    }

    private void sync() {
        try {
            cached.force(false);
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    /** The syncs begun so far. The system reports a failed write only once, so a later sync would not. */
    Future<?> syncs() {
        return syncs;
    }

    @Override
    public void close() throws IOException {
        try (cached;
                FileChannel _ = direct) {
            direct = null;
        }
    }
}
