package org.trixel.catalog.raft;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.jspecify.annotations.Nullable;
import org.trixel.catalog.raft.workarounds.FlushIndex;
import org.trixel.catalog.raft.workarounds.LogFolderSync;
import org.trixel.catalog.raft.workarounds.ReplyInterceptor;
import org.trixel.catalog.store.StoreFailure;
import org.trixel.catalog.v1.DiskMarkRecord;
import org.trixel.catalog.v1.VoterState;

/**
 * Keeps a running voter's {@link DiskMark} current. A vote or an entry goes into the mark after it is on the disk, so
 * that a crash never looks like a rollback, and before anyone can rely on it: before a reply leaves the Raft port,
 * before a leader sends an append, and before an entry is applied. It records nothing until {@link #begin}.
 * Thread-safe.
 */
final class PromiseRecorder implements ReplyInterceptor {
    private final DiskMark mark;
    private final DiskMarkRecord blank;
    private final RaftCheckpoint checkpoint;
    private final BooleanSupplier hasPeers;
    private final FlushIndex flushIndex = new FlushIndex(this::beforeTruncation, this::folder);
    private volatile @Nullable LogFolderSync folder;
    private volatile RaftServer.@Nullable Division division;
    private final AtomicLong truncations = new AtomicLong();
    private @Nullable DiskMarkRecord recorded;

    /** @param blank what all the records have in common */
    PromiseRecorder(DiskMark mark, DiskMarkRecord blank, RaftCheckpoint checkpoint, BooleanSupplier hasPeers) {
        this.mark = mark;
        this.blank = blank;
        this.checkpoint = checkpoint;
        this.hasPeers = hasPeers;
    }

    FlushIndex flushIndex() {
        return flushIndex;
    }

    /** Before Ratis starts. */
    void watch(RaftServer.Division division, LogFolderSync folder) {
        this.folder = folder;
        this.division = division;
    }

    /** Declares that the disk, which is at least in this state, has forgotten nothing that matters. */
    synchronized void begin(VoterState state) {
        write(withoutReplaced(state).clearSeats().clearFormerSeats());
    }

    synchronized boolean hasBegun() {
        return recorded != null;
    }

    /** @throws IllegalStateException if the log is closed */
    void recordSynced() {
        folder().syncVote();
        while (true) {
            long seen = truncations.get();
            // Not under this lock, which a truncation takes while it holds the log's.
            TermIndex last = entryAt(flushIndex.get());
            synchronized (this) {
                if (seen == truncations.get()) {
                    record(last);
                    return;
                }
            }
        }
    }

    /** @param entry is on the disk */
    synchronized void record(TermIndex entry) {
        if (recorded != null) {
            VoterState.Builder state = recorded.getState().toBuilder();
            VoterStates.extend(state, entry);
            write(withVote(state));
        }
    }

    /** Adds the term and the vote that are on the disk. */
    VoterState.Builder withVote(VoterState.Builder state) {
        try {
            RaftStorageMetadata vote =
                    requireNonNull(division).getRaftStorage().getMetadataFile().getMetadata();
            RaftPeerId votedFor = vote.getVotedFor();
            return state.setTerm(vote.getTerm()).setVotedFor(votedFor == null ? "" : votedFor.toString());
        } catch (IOException e) {
            throw new StoreFailure(e);
        }
    }

    /** The checkpoint stands for the entries that the log no longer has. */
    TermIndex entryAt(long index) {
        return Optional.ofNullable(index <= checkpoint.index() ? null : log().getTermIndex(index))
                .or(checkpoint::place)
                .orElse(TermIndex.valueOf(0, -1));
    }

    @Override
    public Object beforeSending(Object reply) {
        recordSynced();
        return reply;
    }

    /** A leader has overruled these entries, so they were never committed, and may be forgotten. */
    private void beforeTruncation(long firstRemoved) {
        TermIndex last = entryAt(firstRemoved - 1);
        synchronized (this) {
            truncations.incrementAndGet();
            if (recorded != null && recorded.getState().getLastIndex() >= firstRemoved) {
                write(recorded.getState().toBuilder()
                        .setLastTerm(last.getTerm())
                        .setLastIndex(last.getIndex()));
            }
        }
    }

    /**
     * A copy has become the checkpoint, and stands for the whole log. Entries of a higher term than its were never
     * committed, and may be forgotten.
     */
    synchronized void afterCopy() {
        truncations.incrementAndGet();
        if (recorded != null) {
            write(withoutReplaced(recorded.getState()));
        }
    }

    private VoterState.Builder withoutReplaced(VoterState state) {
        return checkpoint
                .place()
                .filter(place -> place.getIndex() >= state.getLastIndex())
                .map(place -> state.toBuilder().setLastTerm(place.getTerm()).setLastIndex(place.getIndex()))
                .orElse(state.toBuilder());
    }

    private void write(VoterState.Builder state) {
        DiskMarkRecord next = blank.toBuilder()
                .setState(state)
                .setHasPeers(hasPeers.getAsBoolean())
                .build();
        if (!next.equals(recorded)) {
            mark.write(next);
            recorded = next;
        }
    }

    LogFolderSync folder() {
        return requireNonNull(folder);
    }

    private RaftLog log() {
        return requireNonNull(division).getRaftLog();
    }
}
