package org.trixel.catalog.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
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
    public static boolean reachCheckpoint(Bootstrap bootstrap, Path folder, CatalogReplica replica) throws IOException {
        Optional<TermIndex> place = new RaftCheckpoint(folder).place();
        if (place.isEmpty() || replica.index() >= place.get().getIndex()) {
            return true;
        }
        try {
            List<LogSegmentFile> segments =
                    LogSegmentFile.in(folder.resolve(bootstrap.getId()).resolve("current"));
            // What a log has before a committed entry is committed too. Without that entry, it may be a deposed
            // leader's.
            if (beginBy(segments, replica.index() + 1) && holds(segments, place.get())) {
                LogFiles.read(segments, place.get().getIndex(), entry -> feed(replica, entry, place.get()));
            }
        } catch (LogFiles.Damage _) {
            // Whatever was fed is sound, as far as it goes.
        }
        return replica.index() >= place.get().getIndex();
    }

    /** By the files' names alone, since this is asked again and again while a peer's copy is on its way. */
    private static boolean beginBy(List<LogSegmentFile> segments, long index) {
        return segments.stream().anyMatch(segment -> segment.first() <= index);
    }

    private static boolean holds(List<LogSegmentFile> segments, TermIndex place) throws IOException {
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
