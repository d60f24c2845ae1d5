package org.trixel.catalog.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.trixel.catalog.raft.LogSegmentFile.Extent;

/**
 * Crash recovery of a voter's Raft log, before Ratis opens it. A torn write at the very end is cut off. Any other
 * corruption, or a log that ends before an entry that this voter acknowledged, fails the start, so that the disk does not
 * vote. Ratis is handed only whole, closed segments, which leaves it nothing to repair.
 */
final class LogFiles {
    /** The log was read, and is not what was written. Any other IOException says nothing of what the disk holds. */
    static final class Damage extends IOException {
        Damage(String message) {
            super(message);
        }
    }

    private LogFiles() {}

    /**
     * Changes nothing unless all the log could be read, and is sound.
     *
     * @param place of the checkpoint, with an index of -1 if there is none
     * @param acknowledged the index up to which this seat is known to have held the log
     * @throws Damage if the log is corrupt, or has lost entries that were acknowledged
     */
    static void prepare(Path folder, TermIndex place, long acknowledged) throws IOException {
        long checkpoint = place.getIndex();
        AtomicBoolean isOverruled = new AtomicBoolean();
        List<Extent> all = read(LogSegmentFile.in(folder), checkpoint, entry -> {
            if (entry.getIndex() == checkpoint && entry.getTerm() != place.getTerm()) {
                isOverruled.set(true);
            }
        });
        List<Extent> kept = lastUnbrokenRun(all);
        long last = kept.isEmpty() ? -1 : kept.getLast().next() - 1;
        // Ratis would start, and give up when it came to apply the first entry.
        if (!kept.isEmpty() && kept.getFirst().file().first() > checkpoint + 1) {
            throw new Damage("Its log begins at entry %d, and its checkpoint is lost"
                    .formatted(kept.getFirst().file().first()));
        }
        if (Math.max(last, checkpoint) < acknowledged) {
            throw new Damage(
                    "Its log ends at entry %d, but it has acknowledged entry %d".formatted(last, acknowledged));
        }

        for (Extent segment : all) {
            // A crash just after copying the state leaves a log that ends before it. Ratis would fail at every append.
            // Or it leaves a deposed leader's entries up to the copy, which would pass for committed ones.
            boolean isReplaced = last < checkpoint || (isOverruled.get() && segment.next() <= checkpoint + 1);
            if (!isReplaced && kept.contains(segment)) {
                segment.file().seal(segment);
            } else {
                Files.delete(segment.file().path());
            }
        }
    }

    /** Ratis ignores a failure to delete a purged segment, so later purges leave a gap after that one. */
    private static List<Extent> lastUnbrokenRun(List<Extent> segments) throws Damage {
        List<Extent> run = new ArrayList<>();
        for (Extent segment : segments.stream().filter(each -> !each.isEmpty()).toList()) {
            long gap =
                    run.isEmpty() ? 0 : segment.file().first() - run.getLast().next();
            if (gap < 0) {
                throw new Damage(segment.file().path() + " overlaps the segment before it");
            }
            if (gap > 0) {
                run.clear();
            }
            run.add(segment);
        }
        return run;
    }

    /**
     * Visits the entries of some segments. Only an open segment at the end can have a write that a crash tore, and only past
     * the checkpoint.
     *
     * @throws Damage at any other corruption: it hides the entries after it, which a leader may have counted although no
     *     peer remembers that
     */
    static List<Extent> read(List<LogSegmentFile> segments, long checkpoint, Consumer<LogEntryProto> visitor)
            throws IOException {
        List<Extent> extents = new ArrayList<>();
        for (LogSegmentFile segment : segments) {
            Extent extent = segment.read(visitor);
            boolean mayBeTorn = segment.isOpen() && segment.equals(segments.getLast()) && extent.next() > checkpoint;
            if (extent.hasDebris() && !mayBeTorn) {
                throw new Damage("%s is corrupt at entry %d".formatted(segment.path(), extent.next()));
            }
            extents.add(extent);
        }
        return extents;
    }
}
