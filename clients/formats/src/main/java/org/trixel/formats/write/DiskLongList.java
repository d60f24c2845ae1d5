package org.trixel.formats.write;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A list of longs in a scratch file, for data that may outgrow the heap. Values are appended; then {@link #seal} maps
 * the file into memory, after which they can be read by index.
 */
final class DiskLongList implements Closeable {
    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG.withOrder(ByteOrder.BIG_ENDIAN);

    private final Path path;
    private final DataOutputStream out;
    private final Arena arena = Arena.ofShared();
    private MemorySegment mapped = MemorySegment.NULL;
    private long size;

    DiskLongList(Path path) throws IOException {
        this.path = path;
        this.out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(path), 1 << 16));
    }

    void add(long value) throws IOException {
        out.writeLong(value);
        size++;
    }

    long size() {
        return size;
    }

    void seal() throws IOException {
        out.close();
        try (FileChannel channel = FileChannel.open(path)) {
            mapped = channel.map(FileChannel.MapMode.READ_ONLY, 0, size * Long.BYTES, arena);
        }
    }

    long get(long index) {
        return mapped.getAtIndex(LONG, index);
    }

    @Override
    public void close() throws IOException {
        try (arena) {
            out.close();
        }
    }
}
