package org.trixel.storage.disk;

import com.google.common.io.Closer;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.PieceKey;
import org.trixel.storage.piece.PieceBytes;

/**
 * Keeps pieces in append-only segment files, which alone are the truth, with an index beside them. {@code
 * docs/storage-format.md} describes the files.
 */
public final class DiskPieceStore implements PieceStore {
    /** Also about the most that a start after a crash has to read again. */
    private static final long SEGMENT_BYTES = 256 << 20;

    private static final int MAX_OPEN_SEGMENTS = 256;

    private final Path folder;
    private final long segmentBytes;
    private final Closer resources;
    private final Segments segments;
    private final PieceIndex index;
    private final SegmentWriter writer;
    private final PutQueue puts;

    /** Creates the folder if need be, and finds every piece that was synced there. */
    public static DiskPieceStore open(Path folder) {
        return open(folder, SegmentWriter.Disk.REAL, SEGMENT_BYTES, MAX_OPEN_SEGMENTS);
    }

    static DiskPieceStore open(Path folder, SegmentWriter.Disk disk, long segmentBytes, int maxOpenSegments) {
        Closer resources = Closer.create();
        try {
            return new DiskPieceStore(folder, disk, segmentBytes, maxOpenSegments, resources);
        } catch (IOException | RuntimeException e) {
            try {
                resources.close();
            } catch (IOException also) {
                e.addSuppressed(also);
            }
            throw failure("open", folder, e);
        }
    }

    private DiskPieceStore(
            Path folder, SegmentWriter.Disk disk, long segmentBytes, int maxOpenSegments, Closer resources)
            throws IOException {
        this.folder = folder;
        this.segmentBytes = segmentBytes;
        this.resources = resources;
        Folders.create(folder);
        lock(folder.resolve("lock"));
        this.segments = new Segments(folder.resolve("segments"), maxOpenSegments);
        resources.register(segments::close);
        this.index = PieceIndex.open(folder.resolve("index"));
        resources.register(index::close);
        this.writer = new SegmentWriter(segments, disk, new Recovery(segments, index).run());
        resources.register(writer::closeSegment);
        this.puts = new PutQueue(this::write);
        resources.register(puts::close);
    }

    @Override
    public void put(Map<PieceKey, byte[]> pieces) {
        try {
            if (!pieces.isEmpty()) {
                puts.put(pieces);
            }
        } catch (IOException e) {
            throw failure("write to", folder, e);
        }
    }

    @Override
    public boolean has(PieceKey key) {
        return index.find(Keys.encode(key)).filter(segments::holds).isPresent();
    }

    @Override
    public Optional<PieceBytes> open(PieceKey key) {
        byte[] name = Keys.encode(key);
        return index.find(name).filter(segments::holds).map(location -> StoredBytes.open(segments, name, location));
    }

    @Override
    public void discard(PieceKey key) {
        index.remove(Keys.encode(key));
    }

    /** The size of the segment files. */
    @Override
    public long bytesStored() {
        return segments.lengths().values().stream().mapToLong(Long::longValue).sum();
    }

    @Override
    public synchronized void close() {
        try {
            resources.close();
        } catch (IOException e) {
            throw failure("close", folder, e);
        }
    }

    static TrixelException closed() {
        return new TrixelException(ErrorCode.IO_FAILURE, "The node is shutting down, and has closed its pieces.");
    }

    private void write(List<Map.Entry<PieceKey, byte[]>> pieces) throws IOException {
        if (writer.length() >= segmentBytes) {
            writer.closeSegment();
            index.checkpoint();
        }
        index.add(writer.append(pieces));
    }

    private void lock(Path file) throws IOException {
        FileChannel channel =
                resources.register(FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE));
        try {
            if (channel.tryLock() == null) {
                throw new IOException("another process is using them");
            }
        } catch (OverlappingFileLockException e) {
            throw new IOException("they are already open", e);
        }
    }

    static TrixelException failure(String verb, Path folder, Exception cause) {
        return new TrixelException(
                        ErrorCode.IO_FAILURE,
                        "Cannot %s the pieces in %s: %s. Check that the disk works and has room, and that no other node"
                                + " has the same folder.",
                        verb,
                        folder,
                        cause.getMessage())
                .causedBy(cause);
    }
}
