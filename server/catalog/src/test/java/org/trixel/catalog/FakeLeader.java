package org.trixel.catalog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.MetadataProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.io.grpc.BindableService;
import org.apache.ratis.thirdparty.io.grpc.ChannelCredentials;
import org.apache.ratis.thirdparty.io.grpc.Grpc;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.Server;
import org.apache.ratis.thirdparty.io.grpc.TlsChannelCredentials;
import org.apache.ratis.thirdparty.io.grpc.TlsServerCredentials;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyServerBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.catalog.raft.DiskMark;
import org.trixel.catalog.raft.LogRetention;
import org.trixel.catalog.raft.RaftSettings;
import org.trixel.catalog.raft.RaftVoter;
import org.trixel.catalog.raft.SeedMembers;
import org.trixel.catalog.raft.VoterStart;
import org.trixel.catalog.raft.VoterStates;
import org.trixel.catalog.state.CatalogReplica;
import org.trixel.catalog.v1.Bootstrap;
import org.trixel.catalog.v1.Entry;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.protocol.rpc.LocalHealth;
import org.trixel.protocol.security.NodeCredentials;
import org.trixel.protocol.security.Revocations;

/** Starts one real voter of three, and speaks Raft to it in the name of the other two. */
final class FakeLeader implements AutoCloseable {
    static final long TERM = 5;

    /** A node that the voter knows to have left. */
    static final String GONE = "gone";

    static final VoterSeat LEADER = new VoterSeat("a2", "disk");
    static final VoterSeat RIVAL = new VoterSeat("a3", "disk");

    final LocalHealth health = new LocalHealth();

    private final UUID group = UUID.randomUUID();
    private final VoterSeat seat;
    private final CatalogReplica replica;
    private final RaftSettings settings;
    private final Bootstrap bootstrap;
    private volatile RaftVoter voter;
    private final TestFederation nodes;
    private final Map<String, ManagedChannel> channels = new ConcurrentHashMap<>();

    FakeLeader(Path root, VoterSeat seat) throws IOException, InterruptedException {
        this(root, seat, VoterStart.FRESH);
    }

    FakeLeader(Path root, VoterSeat seat, VoterStart start) throws IOException, InterruptedException {
        nodes = new TestFederation(root, 3);
        Federation federation = nodes.federation;
        Member member = federation.member(seat.node());
        NodeCredentials keys = nodes.certify(seat.node());
        bootstrap = Bootstrap.newBuilder()
                .setId(group.toString())
                .addSeats(seat.id())
                .addSeats(LEADER.id())
                .addSeats(RIVAL.id())
                .build();
        settings = new RaftSettings(
                SeedMembers.of(federation),
                member,
                keys,
                Revocations.beside(keys),
                TestNode.LOOPBACK,
                LogRetention.DEFAULT,
                RaftSettings.MAX_SILENCE,
                health);
        this.seat = seat;
        this.replica = new CatalogReplica(
                root.resolve("replica"),
                federation.without(new Member(GONE, member.site(), TestNode.LOOPBACK, 1, 2)),
                100,
                () -> {});
        this.voter = RaftVoter.start(settings, bootstrap, seat, root.resolve("raft"), replica, start);
    }

    void revoke(String node) {
        settings.revocations().addAll(TestFederation.revocationOf(node));
    }

    /** Returns the term with which it starts. */
    long restartVoter() throws IOException, InterruptedException {
        voter.close();
        Path folder = nodes.folder("raft");
        VoterStart start = new VoterStart(VoterStates.read(bootstrap, folder, List.of()), -1, VoterStates.EMPTY);
        voter = RaftVoter.start(settings, bootstrap, seat, folder, replica, start);
        return voter.testimony().orElseThrow().getState().getTerm();
    }

    /** A folder in the place of a file makes writes fail, also for root. Returns that folder. */
    Path failWritesOfTheTerm() throws IOException {
        return Files.createDirectory(logFile("raft-meta.tmp"));
    }

    Path logFile(String name) {
        return nodes.folder("raft").resolve(group.toString()).resolve("current").resolve(name);
    }

    /** To the voter's Raft port, with the certificate of a node of this name. */
    ManagedChannel channelOf(String caller) {
        return channels.computeIfAbsent(caller, _ -> {
            try {
                return channel(nodes.certify(caller), nodes.federation.member(seat.node()));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    static ManagedChannel channel(NodeCredentials keys, Member voter) throws IOException {
        ChannelCredentials tls = TlsChannelCredentials.newBuilder()
                .keyManager(keys.certificate().toFile(), keys.key().toFile())
                .trustManager(keys.authority().toFile())
                .build();
        return Grpc.newChannelBuilderForAddress(voter.host(), voter.raftPort(), tls)
                .build();
    }

    /** Sends the entries from {@code first} to {@code last}, of the given term, on a stream of their own. */
    CompletableFuture<AppendEntriesReplyProto> append(long first, long last, long term) {
        return append(first, last, term, 0);
    }

    /** @param bytes of data in each entry */
    CompletableFuture<AppendEntriesReplyProto> append(long first, long last, long term, int bytes) {
        return send(entries(first, last, term, bytes));
    }

    /** As a leader whose log begins with the first of them, so that it cannot name the one before. */
    CompletableFuture<AppendEntriesReplyProto> appendAfterPurge(long first, long last) {
        return send(entries(first, last, TERM, 0).clearPreviousLog());
    }

    /** As a leader whose entry before them is of an earlier term. */
    CompletableFuture<AppendEntriesReplyProto> appendAfter(long previousTerm, long first, long last) {
        return appendAfter(previousTerm, first, last, TERM);
    }

    CompletableFuture<AppendEntriesReplyProto> appendAfter(long previousTerm, long first, long last, long term) {
        AppendEntriesRequestProto.Builder request = entries(first, last, term, 0);
        request.getPreviousLogBuilder().setTerm(previousTerm);
        return send(request);
    }

    CompletableFuture<AppendEntriesReplyProto> appendSeats(long index, List<VoterSeat> seats) {
        return send(entries(index, index, TERM, 0)
                .setEntries(0, seatsEntry(index, seats).setTerm(TERM)));
    }

    private LogEntryProto.Builder seatsEntry(long index, List<VoterSeat> seats) {
        LogEntryProto.Builder entry = LogEntryProto.newBuilder().setIndex(index);
        for (VoterSeat each : seats) {
            Member member = nodes.federation.member(each.node());
            entry.getConfigurationEntryBuilder()
                    .addPeersBuilder()
                    .setId(ByteString.copyFromUtf8(each.id()))
                    .setAddress(member.host() + ":" + member.raftPort())
                    .setStartupRole(RaftPeerRole.FOLLOWER);
        }
        return entry;
    }

    private AppendEntriesRequestProto.Builder entries(long first, long last, long term, int bytes) {
        AppendEntriesRequestProto.Builder request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(from(LEADER))
                .setLeaderTerm(TERM)
                .setLeaderCommit(-1);
        if (first > 0) {
            request.setPreviousLog(TermIndexProto.newBuilder().setTerm(TERM).setIndex(first - 1));
        }
        LogEntryProto.Builder entry = LogEntryProto.newBuilder().setTerm(term);
        if (bytes == 0) {
            entry.setMetadataEntry(MetadataProto.getDefaultInstance());
        } else {
            entry.getStateMachineLogEntryBuilder().setLogData(ByteString.copyFrom(new byte[bytes]));
        }
        for (long index = first; index <= last; index++) {
            request.addEntries(entry.setIndex(index));
        }
        return request;
    }

    /** As a leader sends while it knows of no entry that the voter shares with it. */
    CompletableFuture<AppendEntriesReplyProto> heartbeatFromTheStart(long committed) {
        return send(AppendEntriesRequestProto.newBuilder()
                .setServerRequest(from(LEADER))
                .setLeaderTerm(TERM)
                .setLeaderCommit(committed));
    }

    /** Commits the entries up to {@code last} by a heartbeat, as if the third voter had them. Waits until they apply. */
    void commit(long last) throws InterruptedException {
        var _ = heartbeat(last);
        TestFederation.await("they are applied", () -> replica.index() == last);
    }

    CompletableFuture<AppendEntriesReplyProto> heartbeat(long committed) {
        return send(AppendEntriesRequestProto.newBuilder()
                .setServerRequest(from(LEADER))
                .setLeaderTerm(TERM)
                .setPreviousLog(TermIndexProto.newBuilder().setTerm(TERM).setIndex(committed))
                .setLeaderCommit(committed));
    }

    /** Whether the voter would trust its disk if it were killed now. */
    boolean diskCoversMark() throws IOException {
        return VoterStates.covers(
                VoterStates.read(bootstrap, nodes.folder("raft"), List.of()),
                new DiskMark(seat.disk()).read().orElseThrow().getState());
    }

    private CompletableFuture<AppendEntriesReplyProto> send(AppendEntriesRequestProto.Builder request) {
        Reply<AppendEntriesReplyProto> reply = new Reply<>();
        RaftServerProtocolServiceGrpc.newStub(channelOf(LEADER.node()))
                .appendEntries(reply)
                .onNext(request.build());
        return reply.orTimeout(TestFederation.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }

    /** Says where the leader's log begins, and repeats that while the voter is installing a snapshot. */
    InstallSnapshotReplyProto askToInstallSnapshot(long firstInLog) throws InterruptedException {
        AtomicReference<InstallSnapshotReplyProto> latest = new AtomicReference<>();
        TestFederation.await("the installation has ended", () -> {
            latest.set(sayWhereTheLogBegins(firstInLog));
            return requireNonNull(latest.get()).getResult() != InstallSnapshotResult.IN_PROGRESS;
        });
        return requireNonNull(latest.get());
    }

    InstallSnapshotReplyProto sayWhereTheLogBegins(long firstInLog) {
        return sendNotice(firstInLog, InstallSnapshotRequestProto.newBuilder());
    }

    /** With the latest seats that the leader's log has, at an index. */
    void sayWhereTheLogBegins(long firstInLog, long index, List<VoterSeat> seats) {
        var _ = sendNotice(
                firstInLog,
                InstallSnapshotRequestProto.newBuilder()
                        .setLastRaftConfigurationLogEntryProto(seatsEntry(index, seats)));
    }

    private InstallSnapshotReplyProto sendNotice(long firstInLog, InstallSnapshotRequestProto.Builder request) {
        request.setServerRequest(from(LEADER)).setLeaderTerm(TERM);
        request.getNotificationBuilder()
                .getFirstAvailableTermIndexBuilder()
                .setTerm(TERM)
                .setIndex(firstInLog);
        Reply<InstallSnapshotReplyProto> reply = new Reply<>();
        RaftServerProtocolServiceGrpc.newStub(channelOf(LEADER.node()))
                .installSnapshot(reply)
                .onNext(request.build());
        return reply.join();
    }

    /** The late notice of a deposed leader, which knows of no seat but its own. Returns the seats that the voter then has. */
    List<String> seatsAfterStaleNotice() {
        InstallSnapshotRequestProto.Builder request = InstallSnapshotRequestProto.newBuilder()
                .setServerRequest(from(RIVAL))
                .setLeaderTerm(TERM - 1);
        request.getNotificationBuilder()
                .getFirstAvailableTermIndexBuilder()
                .setTerm(TERM - 1)
                .setIndex(1);
        request.getLastRaftConfigurationLogEntryProtoBuilder()
                .setTerm(TERM - 1)
                .setIndex(2)
                .getConfigurationEntryBuilder()
                .addPeersBuilder()
                .setId(ByteString.copyFromUtf8(RIVAL.id()));
        Reply<InstallSnapshotReplyProto> reply = new Reply<>();
        RaftServerProtocolServiceGrpc.newStub(channelOf(RIVAL.node()))
                .installSnapshot(reply)
                .onNext(request.build());
        assertThat(reply.join().getResult()).isEqualTo(InstallSnapshotResult.NOT_LEADER);
        return voter.testimony().orElseThrow().getState().getSeatsList();
    }

    /** Brings the replica up to {@code last} past Raft, as when a node fetches the committed log from a peer. */
    void feedReplica(long last) {
        feedReplica(last, TERM);
    }

    void feedReplica(long last, long term) {
        while (replica.index() < last) {
            replica.apply(Entry.newBuilder()
                    .setTerm(term)
                    .setIndex(replica.index() + 1)
                    .build());
        }
    }

    /** Asks for a vote in the next term, for a rival whose log ends at {@code last}. */
    CompletableFuture<RequestVoteReplyProto> askForVote(long last) {
        return ask(RIVAL, last, false);
    }

    boolean grantsPreVote(long last) {
        return ask(RIVAL, last, true).join().getServerReply().getSuccess();
    }

    /** As a leader that has stepped down would ask. Ratis need not have missed it for long to grant that. */
    void askForOwnPreVote(long last) {
        var _ = ask(LEADER, last, true).join();
    }

    /** The second round of {@link #askForVote}, as ConfirmedVotes marks it. */
    CompletableFuture<RequestVoteReplyProto> confirmVote(long last) {
        return ask(from(RIVAL).setCallId(-1), RIVAL, last, false);
    }

    /** Answers at the Raft port of one of the other two. */
    Server listenAsRival(BindableService service) throws IOException {
        NodeCredentials keys = nodes.certify(RIVAL.node());
        Member member = nodes.federation.member(RIVAL.node());
        return NettyServerBuilder.forAddress(
                        new InetSocketAddress(member.host(), member.raftPort()),
                        TlsServerCredentials.create(
                                keys.certificate().toFile(), keys.key().toFile()))
                .addService(service)
                .build()
                .start();
    }

    RaftVoter voter() {
        return voter;
    }

    boolean isFollowed() {
        return voter.expectsEntries();
    }

    private CompletableFuture<RequestVoteReplyProto> ask(VoterSeat candidate, long last, boolean preVote) {
        return ask(from(candidate), candidate, last, preVote);
    }

    private CompletableFuture<RequestVoteReplyProto> ask(
            RaftRpcRequestProto.Builder header, VoterSeat candidate, long last, boolean preVote) {
        Reply<RequestVoteReplyProto> reply = new Reply<>();
        RaftServerProtocolServiceGrpc.newStub(channelOf(candidate.node()))
                .requestVote(
                        RequestVoteRequestProto.newBuilder()
                                .setServerRequest(header)
                                .setPreVote(preVote)
                                .setCandidateTerm(preVote ? TERM : TERM + 1)
                                .setCandidateLastEntry(TermIndexProto.newBuilder()
                                        .setTerm(TERM)
                                        .setIndex(last))
                                .build(),
                        reply);
        return reply.orTimeout(TestFederation.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }

    /** Checks that the append succeeded, and that its entries were on the disk when it was answered. */
    void assertAcknowledged(CompletableFuture<AppendEntriesReplyProto> reply) {
        long synced = reply.thenApply(_ -> lastSynced()).join();
        assertThat(reply.join().getResult()).isEqualTo(AppendResult.SUCCESS);
        assertThat(synced).isGreaterThanOrEqualTo(reply.join().getMatchIndex());
    }

    long lastSynced() {
        return voter.progress().synced();
    }

    @Override
    public void close() {
        channels.values().forEach(ManagedChannel::shutdownNow);
        voter.close();
        replica.close();
    }

    RaftRpcRequestProto.Builder from(VoterSeat sender) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(ByteString.copyFromUtf8(sender.id()))
                .setReplyId(ByteString.copyFromUtf8(seat.id()))
                .setRaftGroupId(RaftGroupIdProto.newBuilder()
                        .setId(RaftGroupId.valueOf(group).toByteString()));
    }

    static final class Reply<T> extends CompletableFuture<T> implements StreamObserver<T> {
        @Override
        public void onNext(T reply) {
            complete(reply);
        }

        @Override
        public void onError(Throwable failure) {
            completeExceptionally(failure);
        }

        @Override
        public void onCompleted() {}
    }
}
