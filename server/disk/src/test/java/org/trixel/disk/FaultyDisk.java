package org.trixel.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** A real disk that can fill up or fail to sync, and that knows which bytes a power loss would spare. */
final class FaultyDisk implements SegmentWriter.Disk {
    static final long RESERVE = 1 << 20;

    private static final long CHEAP_REWRITE_BYTES = 8 << 10;

    final AtomicLong freeBytes = new AtomicLong(Long.MAX_VALUE);
    final AtomicBoolean syncFails = new AtomicBoolean();
    final AtomicInteger syncs = new AtomicInteger();
    final Map<Path, Long> syncedLengths = new ConcurrentHashMap<>();

    /**
     * What the store is told is free. It knows nothing of {@link #freeBytes}, as when another program fills the disk.
     */
    final AtomicLong reportedFreeBytes = new AtomicLong(Long.MAX_VALUE);

    /** Runs on the store's writing thread, after each sync. */
    volatile Runnable afterSync = () -> {};

    PieceStore openStore(Path folder, long segmentBytes, int maxOpenSegments) {
        return DiskPieceStore.open(
                folder,
                this,
                new FreeSpace(reportedFreeBytes::get, RESERVE, CHEAP_REWRITE_BYTES),
                segmentBytes,
                maxOpenSegments);
    }

    @Override
    public FileChannel create(Path file) throws IOException {
        return new Channel(file, REAL.create(file));
    }

    private final class Channel extends FileChannel {
        private final Path file;
        private final FileChannel real;

        Channel(Path file, FileChannel real) {
            this.file = file;
            this.real = real;
        }

        @Override
        public int write(ByteBuffer source) throws IOException {
            int count = (int) Math.min(source.remaining(), freeBytes.get());
            if (count == 0) {
                throw new IOException("No space left on device");
            }
            int written = real.write(source.slice(source.position(), count));
            source.position(source.position() + written);
            freeBytes.addAndGet(-written);
            return written;
        }

        @Override
        public void force(boolean metadata) throws IOException {
            if (syncFails.get()) {
                throw new IOException("Input/output error");
            }
            syncs.incrementAndGet();
            syncedLengths.put(file, real.size());
            afterSync.run();
        }

        @Override
        public FileChannel truncate(long size) throws IOException {
            return real.truncate(size);
        }

        @Override
        protected void implCloseChannel() throws IOException {
            real.close();
        }

        @Override
        public int read(ByteBuffer target) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long read(ByteBuffer[] targets, int offset, int length) {
            throw new UnsupportedOperationException();
        }

        @Override
        public int read(ByteBuffer target, long position) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long write(ByteBuffer[] sources, int offset, int length) {
            throw new UnsupportedOperationException();
        }

        @Override
        public int write(ByteBuffer source, long position) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long position() {
            throw new UnsupportedOperationException();
        }

        @Override
        public FileChannel position(long position) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long size() {
            throw new UnsupportedOperationException();
        }

        @Override
        public long transferTo(long position, long count, WritableByteChannel target) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long transferFrom(ReadableByteChannel source, long position, long count) {
            throw new UnsupportedOperationException();
        }

        @Override
        public MappedByteBuffer map(MapMode mode, long position, long size) {
            throw new UnsupportedOperationException();
        }

        @Override
        public FileLock lock(long position, long size, boolean shared) {
            throw new UnsupportedOperationException();
        }

        @Override
        public FileLock tryLock(long position, long size, boolean shared) {
            throw new UnsupportedOperationException();
        }
    }
}
