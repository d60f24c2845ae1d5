package org.trixel.disk;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.trixel.model.tile.PieceKey;

/**
 * One folder of segments, for as long as it is in use: the store's own, or that of a listed disk. A disk that is lost and
 * returns gets a new one, so whoever still holds the old one can do nothing to it. Equal only to itself.
 */
final class Volume {
    private final SegmentFiles files;
    private final SegmentWriter writer;
    private final DiskRoom room;
    private final long segmentBytes;
    private final DiskCalls.Action afterWrite;

    /** @param afterWrite runs on the thread that wrote */
    Volume(SegmentFiles files, SegmentWriter writer, DiskRoom room, long segmentBytes, DiskCalls.Action afterWrite) {
        this.files = files;
        this.writer = writer;
        this.room = room;
        this.segmentBytes = segmentBytes;
        this.afterWrite = afterWrite;
    }

    SegmentFiles files() {
        return files;
    }

    /** That of its folder, which on a listed disk has the disk's id. */
    String name() {
        return String.valueOf(files.folder().getFileName());
    }

    DiskRoom room() {
        return room;
    }

    /** Like the other methods for writing, this is for the thread of the {@link GroupCommitQueue}. */
    CompletableFuture<List<RecordHeader>> beginAppending(List<Map.Entry<PieceKey, byte[]>> pieces) {
        return files.threads().beginWriting(() -> {
            List<RecordHeader> records = writer.append(pieces);
            afterWrite.run();
            return records;
        });
    }

    /** The number of the segment that is being written, or was last. */
    int segment() {
        return writer.segment();
    }

    boolean hasFilledSegment() {
        return writer.length() >= segmentBytes;
    }

    /** Even if it throws, nothing more is written to the segment. */
    void closeSegment() throws IOException {
        var _ = DiskThreads.await(files.threads().beginWriting(() -> {
            writer.closeSegment();
            return true;
        }));
    }

    long bytesStored() {
        return files.lengths().values().stream().mapToLong(Long::longValue).sum();
    }

    boolean isLost() {
        return files.threads().isAbandoned();
    }

    /** Waits for the last calls of a lost disk, which may never return. */
    void close() throws IOException {
        files.threads().awaitIdle();
        try (files) {
            writer.closeSegment();
        }
    }
}
