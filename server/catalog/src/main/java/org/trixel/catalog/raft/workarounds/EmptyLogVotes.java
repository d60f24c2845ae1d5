package org.trixel.catalog.raft.workarounds;

import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;

/**
 * A gRPC interceptor that makes the vote of a voter with an empty log count. Ratis discards it, since the disk may have
 * been wiped. Here a wiped disk has no seat, so this is a first voter that has yet to get an entry. Ratis does count a
 * vote that says nothing of its log.
 */
public final class EmptyLogVotes implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        return next.startCall(
                new SimpleForwardingServerCall<>(call) {
                    @Override
                    @SuppressWarnings("unchecked") // It stays a reply of the same kind.
                    public void sendMessage(R reply) {
                        super.sendMessage(
                                reply instanceof RequestVoteReplyProto vote
                                                && vote.getLastEntry().getTerm() <= 0
                                        ? (R) vote.toBuilder().clearLastEntry().build()
                                        : reply);
                    }
                },
                headers);
    }
}
