package org.trixel.node;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.util.Optional;
import java.util.function.Supplier;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.protocol.rpc.RpcFailures;
import org.trixel.protocol.v1.NodeStatus;
import org.trixel.protocol.v1.PeersGrpc;

/**
 * Refuses every call while the {@link DiskWatchdog} finds the disk failed. That includes pings, so callers give up the
 * calls that are under way, and do without this node as if it were down. Only {@code status} is told why.
 */
record DiskFence(Member self, Supplier<Optional<String>> diskFault) implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        Optional<String> fault = diskFault.get();
        if (fault.isEmpty()) {
            return next.startCall(call, headers);
        }
        if (call.getMethodDescriptor()
                .getFullMethodName()
                .equals(PeersGrpc.getHealthMethod().getFullMethodName())) {
            report(call, fault.get());
        } else {
            RpcFailures.close(call, refusal(fault.get()));
        }
        return new ServerCall.Listener<>() {};
    }

    /** For a call that came by another port. */
    void check() {
        diskFault.get().ifPresent(fault -> {
            throw refusal(fault);
        });
    }

    private TrixelException refusal(String fault) {
        return new TrixelException(ErrorCode.NODE_UNREACHABLE, "The disk of node %s has failed: %s.", self, fault);
    }

    @SuppressWarnings("unchecked") // The caller has checked the method.
    private void report(ServerCall<?, ?> health, String fault) {
        health.sendHeaders(new Metadata());
        ((ServerCall<?, NodeStatus>) health)
                .sendMessage(NodeStatus.newBuilder()
                        .setName(self.name())
                        .setSite(self.site())
                        .setDiskFault(fault)
                        .build());
        health.close(Status.OK, new Metadata());
    }
}
