package org.trixel.catalog.raft.workarounds;

import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.trixel.catalog.placement.VoterSeat;

/**
 * A gRPC interceptor that refuses Raft messages meant for another seat. Ratis never checks which server a message is
 * for, and a node's old and new seats have the same address. Without this, a leader would count the replies of a wiped
 * disk for the old seat too.
 */
public record AddresseeGuard(VoterSeat seat) implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        return new GuardedListener<>(call, next.startCall(call, headers), this::check);
    }

    private Status check(Object message) {
        boolean isForAnother = header(message)
                .filter(header -> !header.getReplyId().toStringUtf8().equals(seat.id()))
                .isPresent();
        return isForAnother
                ? Status.UNAVAILABLE.withDescription("This address now belongs to " + seat.id())
                : Status.OK;
    }

    static Optional<RaftRpcRequestProto> header(Object message) {
        return switch (message) {
            case AppendEntriesRequestProto append -> Optional.of(append.getServerRequest());
            case RequestVoteRequestProto vote -> Optional.of(vote.getServerRequest());
            case InstallSnapshotRequestProto install -> Optional.of(install.getServerRequest());
            case StartLeaderElectionRequestProto start -> Optional.of(start.getServerRequest());
            default -> Optional.empty();
        };
    }
}
