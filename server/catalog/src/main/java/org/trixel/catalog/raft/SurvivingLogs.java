package org.trixel.catalog.raft;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.catalog.state.CatalogReplica;
import org.trixel.catalog.state.limits.ProposalCodec;
import org.trixel.catalog.v1.Entry;
import org.trixel.catalog.v1.Head;
import org.trixel.catalog.v1.LogEnd;
import org.trixel.model.file.DurableFiles;
import org.trixel.model.file.FileStatus;

/**
 * What a recovery needs of the Raft logs on a node's disk, those of its earlier seats included. A log may reach beyond the
 * replica: a voter syncs an entry before it learns that it is committed, and the leader may acknowledge an ingest and be
 * lost in between.
 *
 * @param folder has a folder for each seat, and that one for each Raft group
 */
public record SurvivingLogs(Path folder, CatalogReplica replica) {
    /** Raft's order of logs: by the last entry's term, and then by its index. */
    public static int compare(LogEnd one, LogEnd other) {
        return TermIndex.valueOf(one.getTerm(), one.getIndex())
                .compareTo(TermIndex.valueOf(other.getTerm(), other.getIndex()));
    }

    /**
     * The furthest that the replica or any log reaches.
     *
     * @param self this node. Raft sent it these entries, so it had a seat or was getting one, and its removal among them
     *     will be refused
     */
    public LogEnd end(String self) throws IOException {
        Head head = replica.head();
        LogEnd applied = LogEnd.newBuilder()
                .setTerm(head.getTerm())
                .setIndex(head.getIndex())
                .addAllSeats(head.getSeatsList())
                .build();
        LogEnd furthest = applied;
        for (Path log : logs()) {
            LogEnd.Builder end = applied.toBuilder();
            readTail(log, entry -> {
                end.setTerm(entry.getTerm()).setIndex(entry.getIndex());
                if (entry.getIndex() > head.getIndex()) {
                    entry.getConfigurationEntry()
                            .getPeersList()
                            .forEach(peer -> end.addSeats(peer.getId().toStringUtf8()));
                    ProposalCodec.leavers(RatisStateMachine.decode(entry).getProposal()).stream()
                            .filter(leaver -> !leaver.equals(self))
                            .forEach(end::addLeavers);
                }
            });
            furthest = compare(end.build(), furthest) > 0 ? end.build() : furthest;
        }
        return furthest;
    }

    /** Applies the entries up to one that a recovery has kept, if a log here has that one, and so all before it. */
    public void replayTo(long term, long index) throws IOException {
        TermIndex kept = TermIndex.valueOf(term, index);
        for (Path log : logs()) {
            AtomicBoolean holds = new AtomicBoolean();
            readTail(
                    log,
                    entry -> holds.compareAndSet(false, TermIndex.valueOf(entry).equals(kept)));
            if (holds.get()) {
                readTail(log, entry -> LogReplay.feed(replica, entry, kept));
            }
        }
    }

    /** Whether Ratis has ever run with this seat. */
    public boolean hasLog(VoterSeat seat) throws IOException {
        return !foldersIn(folder.resolve(seat.disk())).isEmpty();
    }

    /** Makes a seat's log begin after a founding entry, which the replica has applied. A repeat changes nothing. */
    public void beginAfter(Entry founding, VoterSeat seat) throws IOException {
        replica.sync();
        new RaftCheckpoint(DurableFiles.createFolder(folder.resolve(seat.disk())))
                .advanceTo(TermIndex.valueOf(founding.getTerm(), founding.getIndex()));
    }

    /** Visits at least the entries that the replica lacks, as far as they are sound. */
    private void readTail(Path log, Consumer<LogEntryProto> visitor) throws IOException {
        List<LogSegmentFile> segments = LogSegmentFile.in(log);
        while (segments.size() > 1 && segments.get(1).first() <= replica.index() + 1) {
            segments = segments.subList(1, segments.size());
        }
        try {
            LogFiles.read(segments, -1, visitor);
        } catch (LogFiles.Damage _) {
            // What comes before the damage is sound. The rest is lost, as if with its disk.
        }
    }

    private List<Path> logs() throws IOException {
        List<Path> logs = new ArrayList<>();
        for (Path seat : foldersIn(folder)) {
            for (Path group : foldersIn(seat)) {
                logs.add(group.resolve("current"));
            }
        }
        return logs;
    }

    private static List<Path> foldersIn(Path parent) throws IOException {
        List<Path> folders = new ArrayList<>();
        for (Path path : FileStatus.list(parent)) {
            if (FileStatus.isFolder(path)) {
                folders.add(path);
            }
        }
        return folders;
    }
}
