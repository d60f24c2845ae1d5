package org.trixel.catalog.raft;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Comparators;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.CommitInfoProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.ExitUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.catalog.raft.workarounds.EarlyElections;
import org.trixel.catalog.raft.workarounds.EndedThreads;
import org.trixel.catalog.raft.workarounds.FailedApplier;
import org.trixel.catalog.raft.workarounds.FailedTransfers;
import org.trixel.catalog.raft.workarounds.JointElections;
import org.trixel.catalog.raft.workarounds.RestartedAppenders;
import org.trixel.catalog.raft.workarounds.StaleConnectionReset;
import org.trixel.catalog.state.CatalogReplica;
import org.trixel.catalog.state.limits.ProposalCodec;
import org.trixel.catalog.v1.Bootstrap;
import org.trixel.catalog.v1.DiskMarkRecord;
import org.trixel.catalog.v1.Entry;
import org.trixel.catalog.v1.Head;
import org.trixel.catalog.v1.LogTail;
import org.trixel.catalog.v1.Proposal;
import org.trixel.catalog.v1.Testimony;
import org.trixel.catalog.v1.VoterState;
import org.trixel.protocol.rpc.LocalHealth;

/**
 * One running Ratis server, for one seat. The rest of the catalog uses Raft only through this class: to append
 * proposals, to learn who leads and how far the voters have come, and to change the configuration or transfer
 * leadership. {@code VoterSupervisor} starts and closes it. The server may not have been added to the Raft group yet.
 * Thread-safe.
 */
public final class RaftVoter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RaftVoter.class);

    /** Writes wait meanwhile. */
    private static final long TRANSFER_TIMEOUT_MILLIS = 2000;

    static {
        // Ratis would end the whole process for a port that is taken.
        ExitUtils.disableSystemExit();
    }

    /** The indices up to which a voter's own log is on its disk, and known by it to be committed. */
    public record Progress(long synced, long committed) {}

    private final CatalogReplica replica;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final RatisStateMachine stateMachine;
    private final StaleConnectionReset staleConnectionReset;
    private final EndedThreads endedThreads;
    private final AdaptiveTimeouts timeouts;
    private final ClientId client = ClientId.randomId();
    private final AtomicLong calls = new AtomicLong();

    private RaftVoter(
            CatalogReplica replica,
            RaftServer server,
            RaftGroupId group,
            RatisStateMachine stateMachine,
            LocalHealth health)
            throws IOException {
        this.replica = replica;
        this.server = server;
        this.division = server.getDivision(group);
        this.stateMachine = stateMachine;
        this.timeouts = AdaptiveTimeouts.install(division, health);
        this.staleConnectionReset = new StaleConnectionReset(division, health);
        this.endedThreads = new EndedThreads(division, health);
    }

    /**
     * Starts Ratis on the log in a folder.
     *
     * @throws IOException also if the log is corrupt, or lacks entries that it has acknowledged
     */
    public static RaftVoter start(
            RaftSettings settings,
            Bootstrap bootstrap,
            VoterSeat seat,
            Path folder,
            CatalogReplica replica,
            VoterStart start)
            throws IOException, InterruptedException {
        Files.createDirectories(folder);
        VoterStates.removeEmptiedSeats(bootstrap, folder);
        VoterStates.removeOverruledSeats(bootstrap, folder);
        RaftGroupId group = RaftGroupId.valueOf(UUID.fromString(bootstrap.getId()));
        RaftCheckpoint checkpoint = new RaftCheckpoint(folder);
        PromiseRecorder promises = new PromiseRecorder(
                new DiskMark(seat.disk()),
                DiskMarkRecord.newBuilder()
                        .setFolder(folder.toAbsolutePath().toString())
                        .setBootstrapId(bootstrap.getId())
                        .build(),
                checkpoint,
                () -> replica.view().federation().members().size() > 1);
        RatisStateMachine stateMachine =
                new RatisStateMachine(replica, checkpoint, settings.retention(), start, promises);
        // Ratis wants a newcomer to start knowing nobody. A leader will find it.
        List<String> firstSeats = bootstrap.getSeatsList().contains(seat.id()) ? bootstrap.getSeatsList() : List.of();
        // After a recovery they may be with nodes that joined later, which only the replica knows.
        List<RaftPeer> initialMembers = firstSeats.stream()
                .map(VoterSeat::parse)
                .map(first -> RaftSettings.peer(first, replica.view().federation()))
                .toList();
        RaftServer server = RaftServer.newBuilder()
                .setServerId(RaftPeerId.valueOf(seat.id()))
                .setGroup(RaftGroup.valueOf(group, initialMembers))
                .setProperties(settings.properties(folder, group))
                .setParameters(settings.parameters(seat, stateMachine))
                .setStateMachine(stateMachine)
                .setOption(RaftStorage.StartupOption.RECOVER)
                .build();
        try {
            server.start();
            return new RaftVoter(replica, server, group, stateMachine, settings.health());
        } catch (IOException | RuntimeException e) {
            // Ratis would leave its port and its lock behind if it were closed by an interrupted thread.
            boolean interrupted = Thread.interrupted();
            stateMachine.division().ifPresent(FailedApplier::letStop);
            server.close();
            if (interrupted) {
                throw new InterruptedException();
            }
            throw new IOException(e.getMessage(), e);
        }
    }

    /** False once Ratis has given up, as it does after a failed write. A new start may succeed. */
    public boolean isAlive() {
        return division.getInfo().isAlive() && !stateMachine.logFailed();
    }

    /** To be called about twice a second, by one thread. It may wait for the disk. See {@link EndedThreads}. */
    public boolean hasLostAThread() {
        return endedThreads.findsAny();
    }

    /** The node that leads, if this one has a seat, hears from that leader, and gets its entries through Raft. */
    public Optional<String> leader() {
        boolean fed = isAlive()
                && !stateMachine.awaitsCopy()
                // One whose elections are paused never forgets its last leader.
                && !division.getInfo().isCandidate()
                && division.getRaftConf().getPeer(division.getId()) != null;
        return Optional.ofNullable(division.getInfo().getLeaderId())
                .filter(_ -> fed)
                .map(id -> VoterSeat.parse(id.toString()).node());
    }

    /** Whether it follows a leader, which should bring its log up to date. It need not have its seat yet. */
    public boolean expectsEntries() {
        return division.getInfo().isFollower()
                && division.getInfo().getLeaderId() != null
                && !stateMachine.awaitsCopy();
    }

    /** Empty if Ratis has closed its log. */
    public Optional<Testimony> testimony() {
        PromiseRecorder promises = stateMachine.promises();
        Testimony.Standing standing = isProven() ? Testimony.Standing.PROVEN : Testimony.Standing.UNPROVEN;
        try {
            VoterState.Builder state =
                    promises.withVote(logUpTo(division.getRaftLog().getNextIndex() - 1).toBuilder());
            RaftConfiguration seats = division.getRaftConf();
            seats.getCurrentPeers().forEach(peer -> state.addSeats(peer.getId().toString()));
            seats.getPreviousPeers()
                    .forEach(peer -> state.addFormerSeats(peer.getId().toString()));
            return Optional.of(Testimony.newBuilder()
                    .setDisk(VoterSeat.parse(division.getId().toString()).disk())
                    .setStanding(standing)
                    .setState(state)
                    .build());
        } catch (IllegalStateException | IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    /**
     * For a quorum read. Empty unless this disk has forgotten nothing, and the log's latest configuration is just those seats:
     * during and after a change, a majority of them no longer has every committed entry.
     */
    public Optional<LogTail> tailAmong(List<String> seats) {
        RaftConfiguration latest = division.getRaftConf();
        if (!isAlive()
                || !isProven()
                || !latest.getPreviousPeers().isEmpty()
                || !Set.copyOf(seats)
                        .equals(latest.getCurrentPeers().stream()
                                .map(peer -> peer.getId().toString())
                                .collect(Collectors.toSet()))) {
            return Optional.empty();
        }
        return LogTails.of(replica, division.getRaftLog().getNextIndex() - 1, this::entryAt)
                .map(tail -> tail.setSeat(division.getId().toString()).build());
    }

    private Optional<Entry> entryAt(long index) {
        try {
            return Optional.ofNullable(division.getRaftLog().get(index)).map(RatisStateMachine::decode);
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    /** False while its log is short of its {@link VoteFloor}. */
    public boolean isProven() {
        return stateMachine.promises().hasBegun();
    }

    public void replaceFloor(VoterState floor) {
        stateMachine.floor().replace(floor);
    }

    /**
     * Makes this an ordinary voter if its log has reached the floor.
     *
     * @return whether Ratis must be started again, since it will not resume an election that it has skipped
     */
    public boolean leaveFloorIfReached() {
        VoterState log = logUpTo(progress().synced());
        if (!stateMachine.floor().isReachedBy(log)) {
            return false;
        }
        stateMachine
                .promises()
                .begin(stateMachine.promises().withVote(log.toBuilder()).build());
        stateMachine.promises().recordSynced();
        stateMachine.floor().replace(VoterStates.EMPTY);
        VoteFloor.pauseElections(division, false);
        return division.getInfo().isCandidate();
    }

    private VoterState logUpTo(long index) {
        VoterState.Builder state = VoterStates.EMPTY.toBuilder();
        VoterStates.extend(state, stateMachine.promises().entryAt(index));
        return state.build();
    }

    public Progress progress() {
        RaftLog log = division.getRaftLog();
        return new Progress(log.getFlushIndex(), log.getLastCommittedIndex());
    }

    /** The index of the last entry in its log, synced or not, if it has won an election. Otherwise -1. */
    public long leadersLastIndex() {
        return division.getInfo().isLeader() ? division.getRaftLog().getNextIndex() - 1 : -1;
    }

    public boolean leads() {
        return division.getInfo().isLeaderReady();
    }

    public List<VoterSeat> seats() {
        return division.getRaftConf().getCurrentPeers().stream()
                .map(peer -> VoterSeat.parse(peer.getId().toString()))
                .toList();
    }

    /** For the leader: how long ago each of the others last answered it, or else how long it has led. */
    public Map<VoterSeat, Duration> silences() {
        return division.getInfo().getRoleInfoProto().getLeaderInfo().getFollowerInfoList().stream()
                .collect(Collectors.toMap(
                        follower -> VoterSeat.parse(follower.getId().getId().toStringUtf8()),
                        follower -> Duration.ofMillis(follower.getLastRpcElapsedTimeMs()),
                        Comparators::min));
    }

    /** For the leader: whether a majority has answered within this time. During a change of seats it takes two. */
    public boolean hearsMajority(Duration within) {
        Map<VoterSeat, Duration> silences = silences();
        RaftConfiguration seats = division.getRaftConf();
        return Stream.of(seats.getCurrentPeers(), seats.getPreviousPeers()).allMatch(voters -> {
            long silent = voters.stream()
                    .map(peer ->
                            silences.getOrDefault(VoterSeat.parse(peer.getId().toString()), Duration.ZERO))
                    .filter(silence -> silence.compareTo(within) > 0)
                    .count();
            return voters.isEmpty() || 2 * silent < voters.size();
        });
    }

    /** By seat id, the index up to which each voter is known to have synced the committed log. */
    public Map<String, Long> acknowledged() {
        Map<String, Long> indices = new HashMap<>();
        for (CommitInfoProto info : division.getCommitInfos()) {
            // Ratis says 0 of a voter that it has not heard from, too.
            if (info.getCommitIndex() > 0) {
                indices.put(info.getServer().getId().toStringUtf8(), info.getCommitIndex());
            }
        }
        return indices;
    }

    /** Completes with the index at which the proposal was committed, or with none if this voter does not lead. */
    public CompletableFuture<OptionalLong> append(Proposal proposal) throws IOException {
        checkArgument(proposal.getCommand().size() <= ProposalCodec.MAX_PACKED_BYTES, "The proposal is too large");
        Head head = replica.head();
        Proposal stamped = proposal.toBuilder()
                .setLeaderIndex(head.getIndex())
                .setLeaderHistory(head.getHistory())
                .setTimeMillis(Duration.ofNanos(System.nanoTime()).toMillis())
                .putAllAcknowledged(acknowledged())
                .build();
        RaftClientRequest request = RaftClientRequest.newBuilder()
                .setClientId(client)
                .setCallId(calls.incrementAndGet())
                .setServerId(division.getId())
                .setGroupId(division.getMemberId().getGroupId())
                .setType(RaftClientRequest.writeRequestType())
                .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(stamped.toByteArray())))
                .build();
        return server.submitClientRequestAsync(request)
                .thenApply(reply -> reply.isSuccess() ? OptionalLong.of(reply.getLogIndex()) : OptionalLong.empty());
    }

    /** For the leader. Ratis lets the new seats catch up first. */
    public CompletableFuture<Boolean> changeSeats(List<VoterSeat> seats) throws IOException {
        return server.setConfigurationAsync(new SetConfigurationRequest(
                        client,
                        division.getId(),
                        division.getMemberId().getGroupId(),
                        calls.incrementAndGet(),
                        seats.stream()
                                .map(seat ->
                                        RaftSettings.peer(seat, replica.view().federation()))
                                .toList()))
                .thenApply(RaftClientReply::isSuccess);
    }

    /** For the leader. */
    public CompletableFuture<Boolean> transferLeadership(VoterSeat successor) throws IOException {
        return requestTransfer(RaftPeerId.valueOf(successor.id()));
    }

    /** For the leader. An election follows, unless it fails. It may be asked for again at any time. */
    public void stepDown() throws IOException {
        var _ = requestTransfer(null);
    }

    private CompletableFuture<Boolean> requestTransfer(@Nullable RaftPeerId successor) throws IOException {
        var request = new TransferLeadershipRequest(
                client,
                division.getId(),
                division.getMemberId().getGroupId(),
                calls.incrementAndGet(),
                successor,
                TRANSFER_TIMEOUT_MILLIS);
        return server.transferLeadershipAsync(request)
                .whenComplete((_, _) -> FailedTransfers.end(division, request))
                .thenApply(RaftClientReply::isSuccess);
    }

    /** See {@link EarlyElections#silence}. */
    public Duration silence() {
        return EarlyElections.silence(division);
    }

    /** See {@link EarlyElections#forgetLeader}. */
    public void forgetLeader(Duration minSilence) {
        EarlyElections.forgetLeader(division, minSilence);
    }

    /** See {@link EarlyElections#stand}. */
    public void stand(Duration minSilence) {
        EarlyElections.stand(division, minSilence);
    }

    /** To be called about once a second, by one thread. See {@link JointElections#letStand}. */
    public void takePartInElections() {
        timeouts.countFailedElections();
        JointElections.letStand(division);
    }

    /** To be called about once a second. See {@link RestartedAppenders}. */
    public void reinstateVoters() {
        RestartedAppenders.reinstateVoters(division);
    }

    /** To be called about once a second, by one thread. */
    public void resetStaleConnections() {
        staleConnectionReset.check();
    }

    /** Falls silent at once, and then waits for the disk. So does a second caller, who may want to start Ratis again. */
    @Override
    public synchronized void close() {
        FailedApplier.letStop(division);
        try {
            server.close();
        } catch (IOException e) {
            LOG.warn("Ratis did not close cleanly.", e);
        }
    }
}
