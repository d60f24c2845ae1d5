package org.trixel.catalog.raft.workarounds;

import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;

/**
 * A gRPC interceptor that keeps a voter from committing an entry that it has not compared with its leader's. An append
 * with no previous entry proves a match only for the entries in it, but Ratis counts one more. So a heartbeat would
 * commit whatever first entry a deposed leader had left, which could then never be replaced. The guard lowers the
 * commit index of such a request to its last entry.
 */
public final class CommitIndexGuard implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
            @Override
            @SuppressWarnings("unchecked") // The request keeps its type.
            public void onMessage(Q message) {
                super.onMessage(message instanceof AppendEntriesRequestProto append ? (Q) guarded(append) : message);
            }
        };
    }

    private static AppendEntriesRequestProto guarded(AppendEntriesRequestProto append) {
        return append.hasPreviousLog()
                ? append
                : append.toBuilder()
                        .setLeaderCommit(Math.min(append.getLeaderCommit(), append.getEntriesCount() - 1))
                        .build();
    }
}
