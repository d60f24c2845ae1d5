package org.trixel.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.trixel.model.file.DurableFiles;
import org.trixel.model.tile.PieceKey;
import org.trixel.piece.codec.LittleEndian;

/**
 * Appends records to the current segment file and syncs them, on one thread that is never interrupted. It writes only
 * to segments that it created itself, and abandons a segment at the first error, so that nothing is ever appended
 * behind a torn record.
 */
final class SegmentWriter {
    /** Creates a segment's file. Tests put a failing disk here. */
    interface Disk {
        Disk REAL = file -> FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);

        FileChannel create(Path file) throws IOException;
    }

    /** Gives each new segment a number that is higher than any before. */
    interface Numbers {
        int next() throws IOException;
    }

    private final SegmentFiles segments;
    private final Disk disk;
    private final Numbers numbers;

    /** Allocated at the first write, since a failed disk gets a new writer at each try. */
    private ByteBuffer buffer = ByteBuffer.allocate(0);

    private @Nullable FileChannel channel;
    private int segment;
    private long syncedLength;

    SegmentWriter(SegmentFiles segments, Disk disk, Numbers numbers) {
        this.segments = segments;
        this.disk = disk;
        this.numbers = numbers;
    }

    /** The number of the segment that is being written, or was last. */
    int segment() {
        return segment;
    }

    /** The length of the segment that is being written, or 0 if there is none. */
    long length() {
        return syncedLength;
    }

    /** Returns once the records are on the disk. */
    List<RecordHeader> append(List<Map.Entry<PieceKey, byte[]>> pieces) throws IOException {
        try {
            FileChannel file = openSegment();
            List<RecordHeader> headers = write(file, pieces);
            long end = headers.getLast().location().end();
            segments.calls().run("sync", end - syncedLength, () -> file.force(false));
            syncedLength = end;
            segments.noteLength(segment, syncedLength);
            return headers;
        } catch (IOException | RuntimeException | Error e) {
            abandon(e);
            throw e;
        }
    }

    /** The next append begins a new segment. */
    void closeSegment() throws IOException {
        FileChannel file = channel;
        channel = null;
        syncedLength = 0;
        if (file != null) {
            segments.calls().run("write", 0, file::close);
        }
    }

    private FileChannel openSegment() throws IOException {
        if (channel != null && segments.measure(segment) != syncedLength) {
            // It was deleted or cut short behind our back, so what we added to it could not be found again.
            closeSegment();
        }
        if (channel == null) {
            segment = numbers.next();
            channel = segments.calls().call("write", 0, () -> disk.create(segments.path(segment)));
            segments.calls().run("sync", 0, () -> DurableFiles.sync(segments.folder()));
        }
        return channel;
    }

    private List<RecordHeader> write(FileChannel file, List<Map.Entry<PieceKey, byte[]>> pieces) throws IOException {
        List<RecordHeader> headers = new ArrayList<>(pieces.size());
        long offset = syncedLength;
        buffer = buffer.isDirect() ? buffer.clear() : ByteBuffer.allocateDirect(1 << 20);
        for (Map.Entry<PieceKey, byte[]> entry : pieces) {
            byte[] piece = entry.getValue();
            RecordLocation location = new RecordLocation(segment, offset, piece.length);
            headers.add(new RecordHeader(
                    PieceKeyCodec.encode(entry.getKey()), location, LittleEndian.checksum(piece, 0, piece.length)));
            buffer(file, headers.getLast().encode());
            buffer(file, piece);
            offset = location.end();
        }
        flush(file);
        return headers;
    }

    private void buffer(FileChannel file, byte[] bytes) throws IOException {
        for (int done = 0; done < bytes.length; ) {
            int count = Math.min(bytes.length - done, buffer.remaining());
            buffer.put(bytes, done, count);
            done += count;
            if (!buffer.hasRemaining()) {
                flush(file);
            }
        }
    }

    private void flush(FileChannel file) throws IOException {
        buffer.flip();
        while (buffer.hasRemaining()) {
            segments.calls().run("write", buffer.remaining(), () -> file.write(buffer));
        }
        buffer.clear();
    }

    /** Gives back the space of the failed write. After a failed sync, no later one could be trusted. */
    private void abandon(Throwable failure) {
        try (FileChannel file = channel) {
            if (file != null && syncedLength == 0) {
                segments.calls().run("write", 0, () -> Files.delete(segments.path(segment)));
            } else if (file != null) {
                segments.calls().run("write", 0, () -> file.truncate(syncedLength));
            }
        } catch (IOException e) {
            failure.addSuppressed(e);
        }
        channel = null;
        syncedLength = 0;
    }
}
