package org.trixel.catalog;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc.RaftServerProtocolServiceImplBase;
import org.apache.ratis.thirdparty.io.grpc.Server;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;

/** The third voter beside a {@link FakeLeader}. It elects the real voter, and acknowledges whatever that sends. */
final class FakeFollower extends RaftServerProtocolServiceImplBase implements AutoCloseable {
    private final AtomicLong acknowledged = new AtomicLong(-1);
    private final AtomicInteger heartbeats = new AtomicInteger();
    private final AtomicInteger votesToIgnore;
    private final Server server;

    FakeFollower(FakeLeader beside) throws IOException {
        this(beside, 0);
    }

    /** @param ignored how many requests for its vote it leaves unanswered at first */
    FakeFollower(FakeLeader beside, int ignored) throws IOException {
        votesToIgnore = new AtomicInteger(ignored);
        server = beside.listenAsRival(this);
    }

    void awaitIgnored() throws InterruptedException {
        TestFederation.await("it is asked for its vote", () -> votesToIgnore.get() <= 0);
    }

    /** Returns once the leader has had a heartbeat's time to count this copy of the entry. */
    void awaitCounted(long index) throws InterruptedException {
        TestFederation.await("the follower has the entry", () -> acknowledged.get() >= index);
        int before = heartbeats.get();
        TestFederation.await("the leader has called again", () -> heartbeats.get() >= before + 2);
    }

    @Override
    public void requestVote(RequestVoteRequestProto request, StreamObserver<RequestVoteReplyProto> reply) {
        if (votesToIgnore.getAndDecrement() > 0) {
            return;
        }
        reply.onNext(RequestVoteReplyProto.newBuilder()
                .setServerReply(success(request.getServerRequest()))
                .setTerm(request.getCandidateTerm())
                .build());
        reply.onCompleted();
    }

    @Override
    public StreamObserver<AppendEntriesRequestProto> appendEntries(StreamObserver<AppendEntriesReplyProto> replies) {
        return new StreamObserver<>() {
            @Override
            public void onNext(AppendEntriesRequestProto request) {
                replies.onNext(acknowledge(request));
            }

            @Override
            public void onError(Throwable failure) {}

            @Override
            public void onCompleted() {
                replies.onCompleted();
            }
        };
    }

    private AppendEntriesReplyProto acknowledge(AppendEntriesRequestProto request) {
        boolean isHeartbeat = request.getEntriesCount() == 0;
        long last = isHeartbeat ? -1 : request.getEntriesList().getLast().getIndex();
        if (isHeartbeat) {
            heartbeats.incrementAndGet();
        }
        return AppendEntriesReplyProto.newBuilder()
                .setServerReply(success(request.getServerRequest()))
                .setTerm(request.getLeaderTerm())
                .setIsHearbeat(isHeartbeat)
                .setMatchIndex(last)
                .setNextIndex(acknowledged.accumulateAndGet(last, Math::max) + 1)
                .setFollowerCommit(request.getLeaderCommit())
                .build();
    }

    private static RaftRpcReplyProto.Builder success(RaftRpcRequestProto request) {
        return RaftRpcReplyProto.newBuilder()
                .setRequestorId(request.getRequestorId())
                .setReplyId(request.getReplyId())
                .setCallId(request.getCallId())
                .setSuccess(true);
    }

    @Override
    public void close() {
        server.shutdownNow();
    }
}
