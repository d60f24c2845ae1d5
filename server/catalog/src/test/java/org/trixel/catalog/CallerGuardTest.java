package org.trixel.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trixel.catalog.FakeLeader.TERM;

import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.GroupListReplyProto;
import org.apache.ratis.proto.RaftProtos.GroupListRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftClientReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftClientRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.grpc.AdminProtocolServiceGrpc;
import org.apache.ratis.proto.grpc.RaftClientProtocolServiceGrpc;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.FakeLeader.Reply;
import org.trixel.catalog.placement.VoterSeat;

/** Who may say what at a voter's Raft port. */
class CallerGuardTest {
    @TempDir
    Path root;

    private FakeLeader leader;

    @BeforeEach
    void start() throws Exception {
        leader = new FakeLeader(root, new VoterSeat("a1", UUID.randomUUID().toString()));
    }

    @AfterEach
    void stop() {
        leader.close();
    }

    @Test
    void notEvenAMemberReachesRatisOtherServices() {
        Reply<GroupListReplyProto> groups = new Reply<>();
        AdminProtocolServiceGrpc.newStub(leader.channelOf("a2"))
                .groupList(GroupListRequestProto.getDefaultInstance(), groups);
        Reply<RaftClientReplyProto> write = new Reply<>();
        RaftClientProtocolServiceGrpc.newStub(leader.channelOf("a2"))
                .unordered(write)
                .onNext(RaftClientRequestProto.getDefaultInstance());

        assertThat(outcomeOf(groups)).isEqualTo(Status.Code.PERMISSION_DENIED);
        assertThat(outcomeOf(write)).isEqualTo(Status.Code.PERMISSION_DENIED);
    }

    @Test
    void aMemberSpeaksOnlyForItsOwnSeats() {
        assertThat(heartbeat("a3", "a2")).isEqualTo(Status.Code.PERMISSION_DENIED);
        assertThat(heartbeat("a3", "a3_a2")).isEqualTo(Status.Code.PERMISSION_DENIED);
        assertThat(preVote("a3", "a2")).isEqualTo(Status.Code.PERMISSION_DENIED);
        assertThat(preVote("a3", "a3")).isEqualTo(Status.Code.OK);
        assertThat(heartbeat("a2", "a2")).isEqualTo(Status.Code.OK);
    }

    @Test
    void aNodeThatHasLeftIsRefusedEvenWithoutALeader() {
        assertThat(heartbeat(FakeLeader.GONE, FakeLeader.GONE)).isNotEqualTo(Status.Code.OK);
        assertThat(preVote(FakeLeader.GONE, FakeLeader.GONE)).isNotEqualTo(Status.Code.OK);
        assertThat(leader.isFollowed()).isFalse();
    }

    @Test
    void aRevokedNodeIsRefusedThoughTheReplicaHasItAndItsConnectionIsOpen() {
        assertThat(heartbeat("a2", "a2")).isEqualTo(Status.Code.OK);

        leader.revoke("a2");

        assertThat(heartbeat("a2", "a2")).isEqualTo(Status.Code.UNAVAILABLE);
        assertThat(preVote("a2", "a2")).isEqualTo(Status.Code.UNAVAILABLE);
        assertThat(preVote("a3", "a3")).isEqualTo(Status.Code.OK);
    }

    @Test
    void anUnknownNodeIsHeardOnlyWhileNoKnownOneLeads() throws InterruptedException {
        TestFederation.await(
                "it is refused beside a leader",
                () -> heartbeat("a2", "a2") == Status.Code.OK && preVote("new", "new") == Status.Code.UNAVAILABLE);

        TestFederation.await("it may ask for votes", () -> preVote("new", "new") == Status.Code.OK);
        assertThat(heartbeat("new", "new", TERM + 1)).isEqualTo(Status.Code.OK);
        // The deposed leader does not know that yet.
        assertThat(heartbeat("a2", "a2")).isEqualTo(Status.Code.OK);
        assertThat(heartbeat("new", "new", TERM + 1)).isEqualTo(Status.Code.OK);
    }

    private Status.Code heartbeat(String caller, String sender) {
        return heartbeat(caller, sender, TERM);
    }

    private Status.Code heartbeat(String caller, String sender, long term) {
        Reply<AppendEntriesReplyProto> reply = new Reply<>();
        RaftServerProtocolServiceGrpc.newStub(leader.channelOf(caller))
                .appendEntries(reply)
                .onNext(AppendEntriesRequestProto.newBuilder()
                        .setServerRequest(leader.from(new VoterSeat(sender, "disk")))
                        .setLeaderTerm(term)
                        .setLeaderCommit(-1)
                        .build());
        return outcomeOf(reply);
    }

    private Status.Code preVote(String caller, String sender) {
        Reply<RequestVoteReplyProto> reply = new Reply<>();
        RaftServerProtocolServiceGrpc.newStub(leader.channelOf(caller))
                .requestVote(
                        RequestVoteRequestProto.newBuilder()
                                .setServerRequest(leader.from(new VoterSeat(sender, "disk")))
                                .setPreVote(true)
                                .setCandidateTerm(TERM)
                                .build(),
                        reply);
        return outcomeOf(reply);
    }

    private static Status.Code outcomeOf(CompletableFuture<?> reply) {
        return reply.handle((_, failure) -> failure == null
                        ? Status.Code.OK
                        : Status.fromThrowable(failure).getCode())
                .orTimeout(TestFederation.TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .join();
    }
}
