package org.trixel.catalog.raft;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.FileListSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.raft.workarounds.CacheEviction;
import org.trixel.catalog.raft.workarounds.FlushIndex;
import org.trixel.catalog.raft.workarounds.JointElections;
import org.trixel.catalog.raft.workarounds.LogFolderSync;
import org.trixel.catalog.raft.workarounds.RepeatedAppends;
import org.trixel.catalog.raft.workarounds.SerialRpcInterceptor;
import org.trixel.catalog.raft.workarounds.StorageGuard;
import org.trixel.catalog.state.CatalogReplica;
import org.trixel.catalog.store.StoreFailure;
import org.trixel.catalog.v1.Entry;
import org.trixel.catalog.v1.Head;
import org.trixel.catalog.v1.Proposal;
import org.trixel.model.federation.Federation;

/**
 * The adapter between Ratis's state machine interface and this node's {@link CatalogReplica}. It hands every committed
 * entry to the replica, Raft's own entries too, takes checkpoints and purges the log. When the leader says that this
 * voter is too far behind, it waits for {@code LogLearner} to copy the state from a peer, since no snapshot travels
 * through Raft. What the entries mean is up to {@code CatalogStateMachine}.
 */
final class RatisStateMachine extends BaseStateMachine {
    private static final Logger LOG = LoggerFactory.getLogger(RatisStateMachine.class);
    private static final Duration COPY_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration FIRST_ENTRY_TIMEOUT = Duration.ofSeconds(10);

    private final CatalogReplica replica;
    private final RaftCheckpoint checkpoint;
    private final LogRetention retention;
    private final VoterStart start;
    private final PromiseRecorder promises;
    private final VoteFloor floor;
    private final RepeatedAppends repeatedAppends = new RepeatedAppends(this::log);
    private volatile @Nullable LogPurger purger;
    private volatile boolean awaitsCopy;
    private volatile boolean logFailed;
    /**
     * The seats of configuration entries, which Ratis announces just before their term and index. It also announces some out
     * of turn, on another thread: those that come with a request to catch up.
     */
    private final NavigableMap<TermIndex, List<String>> announced = new ConcurrentSkipListMap<>();

    RatisStateMachine(
            CatalogReplica replica,
            RaftCheckpoint checkpoint,
            LogRetention retention,
            VoterStart start,
            PromiseRecorder promises) {
        this.retention = retention;
        this.replica = replica;
        this.checkpoint = checkpoint;
        this.start = start;
        this.promises = promises;
        this.floor = new VoteFloor(start.floor());
    }

    PromiseRecorder promises() {
        return promises;
    }

    RepeatedAppends repeatedAppends() {
        return repeatedAppends;
    }

    VoteFloor floor() {
        return floor;
    }

    /** Whether the leader has purged entries that this voter lacks, so that they must come from a peer. */
    boolean awaitsCopy() {
        return awaitsCopy;
    }

    boolean logFailed() {
        return logFailed;
    }

    Federation federation() {
        return replica.view().federation();
    }

    /** Empty unless Ratis has it open. */
    Optional<RaftLog> log() {
        return division().map(RaftServer.Division::getRaftLog);
    }

    Optional<RaftServer.Division> division() {
        try {
            RaftServer server = getServer().getNow(null);
            return Optional.ofNullable(server == null ? null : server.getDivision(getGroupId()))
                    .filter(division -> division.getInfo().isAlive());
        } catch (IOException | IllegalStateException e) {
            return Optional.empty();
        }
    }

    @Override
    public FlushIndex data() {
        return promises.flushIndex();
    }

    /** Ratis calls this before it listens or stands for election, so a log that has lost entries never votes. */
    @Override
    public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage) throws IOException {
        super.initialize(server, group, storage);
        RaftServer.Division division = server.getDivision(group);
        StorageGuard.checkLoaded(division, storage, start.state().getTerm());
        Path folder = storage.getStorageDir().getCurrentDir().toPath();
        // The disk was trusted for what an earlier reading found.
        LogFiles.prepare(
                folder,
                checkpoint.place().orElse(TermIndex.valueOf(0, -1)),
                Math.max(start.acknowledged(), start.state().getLastIndex()));
        // A recovered catalog's log begins at a checkpoint. Its next entries must not have lower terms.
        // And Ratis does not try again to write a term, though it goes on to acknowledge entries of it.
        long term = Math.max(
                checkpoint.place().map(TermIndex::getTerm).orElse(0L),
                start.state().getLastTerm());
        if (storage.getMetadataFile().getMetadata().getTerm() < term) {
            storage.getMetadataFile().persist(RaftStorageMetadata.valueOf(term, null));
        }
        promises.watch(division, new LogFolderSync(storage));
        floor.raiseTerm(storage, server.getId());
        if (floor.isReachedBy(start.state())) {
            promises.begin(promises.withVote(start.state().toBuilder()).build());
        } else {
            VoteFloor.pauseElections(division, true);
        }
        purger = new LogPurger(retention, folder);
        reinitialize();
        repeatedAppends.install(division);
        data().install(division);
    }

    @Override
    public void reinitialize() {
        checkpoint.place().ifPresent(this::setLastAppliedTermIndex);
        getLifeCycle().transition(LifeCycle.State.STARTING);
        getLifeCycle().transition(LifeCycle.State.RUNNING);
    }

    @Override
    public void pause() {
        if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
            getLifeCycle().transition(LifeCycle.State.PAUSED);
        }
    }

    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        LogEntryProto entry = transaction.getLogEntry();
        apply(TermIndex.valueOf(entry), () -> decode(entry), entry.getSerializedSize());
        return CompletableFuture.completedFuture(Message.EMPTY);
    }

    @Override
    public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto configuration) {
        announced.put(TermIndex.valueOf(term, index), settledSeats(configuration));
    }

    @Override
    public void notifyTermIndexUpdated(long term, long index) {
        TermIndex place = TermIndex.valueOf(term, index);
        Entry entry = at(term, index)
                .addAllSeats(announced.getOrDefault(place, List.of()))
                .build();
        announced.headMap(place, true).clear();
        apply(place, () -> entry, 0);
    }

    private void apply(TermIndex place, Supplier<Entry> entry, long bytes) {
        promises.record(place);
        replica.apply(entry.get());
        updateLastAppliedTermIndex(place.getTerm(), place.getIndex());
        purgeIfDue(bytes);
    }

    private void purgeIfDue(long entryBytes) {
        LogPurger counted = requireNonNull(purger);
        counted.countEntry(entryBytes);
        try {
            if (counted.takeCheckpointTurn() && log().isPresent()) {
                takeSnapshot();
            }
            Optional<RaftLog> log = counted.isDue() ? log() : Optional.empty();
            if (log.isPresent()) {
                counted.purge(log.get(), checkpoint.index());
            }
        } catch (IOException e) {
            LOG.warn("Could not purge the catalog's log: {}", e.getMessage());
        }
    }

    /**
     * Ratis calls this as it stops, and would repeat it without a pause for ever after any but an IOException.
     *
     * @return no index, or Ratis would purge all the log up to it
     */
    @Override
    public long takeSnapshot() throws IOException {
        TermIndex applied = getLastAppliedTermIndex();
        try {
            replica.sync();
            checkpoint.advanceTo(applied);
        } catch (StoreFailure e) {
            throw new IOException(e.getMessage(), e);
        }
        return RaftLog.INVALID_LOG_INDEX;
    }

    @Override
    public @Nullable SnapshotInfo getLatestSnapshot() {
        return checkpoint
                .place()
                .map(place -> new FileListSnapshotInfo(List.of(), place.getTerm(), place.getIndex()))
                .orElse(null);
    }

    /**
     * A snapshot must not end before the log does. Ratis would move its writer back to the snapshot but keep the later
     * entries, and then fail at the next one. {@link SerialRpcInterceptor} lets this request in only when the log is
     * synced.
     *
     * @return a future of null if no snapshot is needed
     */
    @Override
    public CompletableFuture<TermIndex> notifyInstallSnapshotFromLeader(RoleInfoProto role, TermIndex firstInLog) {
        RaftLog log = log().orElseThrow();
        if (log.contains(firstInLog)) {
            // A leader also asks this of every voter that it takes for a newcomer. If it has purged its log it will ask
            // again, and Ratis then answers with this index.
            log.updateSnapshotIndex(firstInLog.getIndex() - 1);
            return CompletableFuture.completedFuture(null);
        }
        // Any entries from there on differ from the leader's, and so were never committed.
        CompletableFuture<Long> truncated = log.truncate(firstInLog.getIndex());
        awaitsCopy = true;
        CompletableFuture<TermIndex> installed = new CompletableFuture<>();
        Thread.startVirtualThread(() -> {
            try {
                awaitTruncation(truncated);
                // Or a loss of power could keep the checkpoint, and bring the overruled entries back behind it.
                promises.folder().sync();
                awaitCopy(firstInLog.getIndex());
                Head durable = replica.sync();
                checkpoint.advanceTo(TermIndex.valueOf(durable.getTerm(), durable.getIndex()));
                promises.afterCopy();
                installed.complete(checkpoint.place().orElseThrow());
            } catch (IOException | InterruptedException | RuntimeException e) {
                installed.completeExceptionally(e);
            } finally {
                awaitsCopy = false;
            }
        });
        return installed;
    }

    /** Ratis reports some failures as successes, and none as a failure of the log. Its files are then read anew. */
    private void awaitTruncation(CompletableFuture<Long> truncated) {
        var _ = truncated.exceptionally(_ -> RaftLog.INVALID_LOG_INDEX).join();
        if (data().isTruncating()) {
            logFailed = true;
            throw new IllegalStateException("The log could not be truncated");
        }
    }

    /**
     * A leader can always go on from a copy that includes its first entry. But the log of a new voter may begin with an
     * entry that cannot be committed without this one. That leader's checkpoint is just before it, so a copy that ends
     * there will do.
     */
    private void awaitCopy(long firstInLog) throws InterruptedException {
        checkState(
                replica.await(head -> head.getIndex() >= Math.max(0, firstInLog - 1), COPY_TIMEOUT),
                "No peer has sent the state yet");
        var _ = replica.await(head -> head.getIndex() >= firstInLog, FIRST_ENTRY_TIMEOUT);
    }

    @Override
    public void notifyLeaderChanged(RaftGroupMemberId self, RaftPeerId leader) {
        if (leader.equals(self.getPeerId())) {
            division().ifPresent(JointElections::keepJoint);
        }
    }

    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
        logFailed = true;
    }

    /** Ratis calls this before it closes the log, also when it stops by itself. */
    @Override
    public void close() throws IOException {
        CacheEviction.stop(RaftGroupMemberId.valueOf(getId(), getGroupId()));
        super.close();
    }

    static Entry decode(LogEntryProto entry) {
        Entry.Builder decoded = at(entry.getTerm(), entry.getIndex());
        if (entry.hasStateMachineLogEntry()) {
            decoded.setProposal(parse(UnsafeByteOperations.unsafeWrap(
                    entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer())));
        }
        return decoded.addAllSeats(settledSeats(entry.getConfigurationEntry())).build();
    }

    /** The seats of a configuration. None for a joint configuration, half way through a change. */
    private static List<String> settledSeats(RaftConfigurationProto configuration) {
        return configuration.getOldPeersCount() > 0
                ? List.of()
                : configuration.getPeersList().stream()
                        .map(peer -> peer.getId().toStringUtf8())
                        .toList();
    }

    private static Entry.Builder at(long term, long index) {
        return Entry.newBuilder().setTerm(term).setIndex(index);
    }

    /** What cannot be read becomes an empty proposal, which the replica refuses. */
    private static Proposal parse(ByteString data) {
        try {
            return Proposal.parseFrom(data);
        } catch (IOException e) {
            return Proposal.getDefaultInstance();
        }
    }
}
