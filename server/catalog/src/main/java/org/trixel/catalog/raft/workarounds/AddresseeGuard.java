package org.trixel.catalog.raft.workarounds;

import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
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
        return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
            private boolean refused;

            @Override
            public void onMessage(Q message) {
                if (refused) {
                    return;
                }
                refused = header(message)
                        .filter(header -> !header.getReplyId().toStringUtf8().equals(seat.id()))
                        .isPresent();
                if (refused) {
                    call.close(
                            Status.UNAVAILABLE.withDescription("This address now belongs to " + seat.id()),
                            new Metadata());
                } else {
                    super.onMessage(message);
                }
            }

            @Override
            public void onHalfClose() {
                if (!refused) {
                    super.onHalfClose();
                }
            }
        };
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
