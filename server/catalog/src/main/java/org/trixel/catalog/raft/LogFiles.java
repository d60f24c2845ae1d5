package org.trixel.catalog.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.storage.RaftStorage;

/**
 * Crash recovery checks on a voter's Raft log, which read the segment files before Ratis opens them. A torn write at
 * the very end is tolerated. Any other corruption, or a log that ends before an entry that this voter acknowledged,
 * fails the start, so that the disk does not vote.
 */
final class LogFiles {
    private LogFiles() {}

    /**
     * @param acknowledged the index up to which this seat is remembered to hold the log
     * @throws IOException if the log is corrupt, or has lost entries that were acknowledged
     */
    static void prepare(RaftStorage storage, long checkpoint, long acknowledged) throws IOException {
        List<LogSegmentPath> segments = LogSegmentPath.getLogSegmentPaths(storage);
        LongSummaryStatistics indices = read(segments, checkpoint, _ -> {});
        long last = Math.max(-1, indices.getMax());
        // Ratis would start, and give up when it came to apply the first entry.
        if (indices.getCount() > 0 && indices.getMin() > checkpoint + 1) {
            throw new IOException("Its log begins at entry %d, and its checkpoint is lost".formatted(indices.getMin()));
        }
        if (Math.max(last, checkpoint) < acknowledged) {
            throw new IOException(
                    "Its log ends at entry %d, but it has acknowledged entry %d".formatted(last, acknowledged));
        }
        // A crash just after copying the state leaves this gap. Ratis would start, and then fail at every append.
        if (last < checkpoint) {
            for (LogSegmentPath segment : segments) {
                Files.delete(segment.getPath());
            }
        }
    }

    /** The index of a segment's first entry, by the file's name. */
    static long firstIndexOf(LogSegmentPath segment) {
        return Long.parseLong(segment.getPath().getFileName().toString().replaceFirst("\\D+(\\d+).*", "$1"));
    }

    /**
     * Visits the entries of some segments. Only the last segment can end in a write that a crash tore, and only past
     * the checkpoint. Any other corruption is thrown: it hides the entries after it, which a leader may have counted
     * although no peer remembers that.
     *
     * @return statistics of the entries' indices
     */
    static LongSummaryStatistics read(List<LogSegmentPath> segments, long checkpoint, Consumer<LogEntryProto> visitor)
            throws IOException {
        LongSummaryStatistics indices = new LongSummaryStatistics();
        for (LogSegmentPath segment : segments) {
            try {
                LogSegment.readSegmentFile(
                        segment.getPath().toFile(),
                        segment.getStartEnd(),
                        RaftSettings.MAX_ENTRY,
                        CorruptionPolicy.EXCEPTION,
                        null,
                        visitor.andThen(entry -> indices.accept(entry.getIndex())));
            } catch (IOException corruption) {
                if (!segment.equals(segments.getLast()) || Math.max(-1, indices.getMax()) < checkpoint) {
                    throw corruption;
                }
            }
        }
        return indices;
    }
}
