package org.trixel.node.rpc.admission;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallExecutorSupplier;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.trixel.protocol.v1.PeersGrpc;

/**
 * Chooses where an incoming call's interceptors and callbacks run. As a rule each gets a virtual thread, since it may
 * wait: for the catalog to know a token, or for memory to parse a request. None of that happens to a node's {@code Scan} or
 * {@code Merge}, so those stay on the socket's thread until their handler starts, which spares each three hand-offs.
 */
public final class CallExecutors implements ServerCallExecutorSupplier {
    private static final Set<String> ON_THE_SOCKETS_THREAD = Set.of(
            PeersGrpc.getScanMethod().getFullMethodName(),
            PeersGrpc.getMergeMethod().getFullMethodName());

    private final Executor virtualThreads = Executors.newVirtualThreadPerTaskExecutor();

    /** Null leaves the call with the server's own executor, which must be the direct one. */
    @Override
    public <Q, R> @Nullable Executor getExecutor(ServerCall<Q, R> call, Metadata headers) {
        InboundConnection connection = call.getAttributes().get(InboundConnections.CONNECTION);
        boolean staysHere = connection != null
                && connection.isPeer()
                && ON_THE_SOCKETS_THREAD.contains(call.getMethodDescriptor().getFullMethodName());
        return staysHere ? null : virtualThreads;
    }
}
