package org.trixel.catalog.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.trixel.catalog.state.CatalogReplica;
import org.trixel.catalog.v1.Bootstrap;

/**
 * Recovery of a replica that has lost writes, from this voter's own Raft log. Ratis applies only the entries after the
 * {@link RaftCheckpoint}, so {@code VoterSupervisor} has any missing ones before that replayed here, before it starts
 * Ratis.
 */
public final class LogReplay {
    private LogReplay() {}

    /** Returns whether the replica is there now. If not, the log is purged or corrupt, and only a peer can help. */
    public static boolean reachCheckpoint(Bootstrap bootstrap, Path folder, CatalogReplica replica) {
        Optional<TermIndex> place = new RaftCheckpoint(folder).place();
        if (place.isEmpty() || replica.index() >= place.get().getIndex()) {
            return true;
        }
        try {
            List<LogSegmentPath> segments =
                    segmentsIn(folder.resolve(bootstrap.getId()).resolve("current"));
            // What a log has before a committed entry is committed too. Without that entry, it may be a deposed
            // leader's.
            if (beginBy(segments, replica.index() + 1) && holds(segments, place.get())) {
                LogFiles.read(segments, place.get().getIndex(), entry -> feed(replica, entry, place.get()));
            }
        } catch (IOException _) {
            // Whatever was fed is sound, as far as it goes.
        }
        return replica.index() >= place.get().getIndex();
    }

    static List<LogSegmentPath> segmentsIn(Path folder) throws IOException {
        try (var files = Files.list(folder)) {
            return files.flatMap(file -> Optional.ofNullable(LogSegmentPath.matchLogSegment(file)).stream())
                    .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
                    .toList();
        }
    }

    /** By the files' names alone, since this is asked again and again while a peer's copy is on its way. */
    private static boolean beginBy(List<LogSegmentPath> segments, long index) {
        return segments.stream().anyMatch(segment -> LogFiles.firstIndexOf(segment) <= index);
    }

    private static boolean holds(List<LogSegmentPath> segments, TermIndex place) throws IOException {
        AtomicBoolean found = new AtomicBoolean();
        LogFiles.read(
                segments,
                place.getIndex(),
                entry -> found.compareAndSet(false, TermIndex.valueOf(entry).equals(place)));
        return found.get();
    }

    static void feed(CatalogReplica replica, LogEntryProto entry, TermIndex last) {
        if (entry.getIndex() == replica.index() + 1 && entry.getIndex() <= last.getIndex()) {
            replica.apply(RatisStateMachine.decode(entry));
        }
    }
}
