package org.trixel.node.rpc.admission;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import java.time.Duration;
import java.util.Optional;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.node.rpc.admission.RequestPool.Reservation;
import org.trixel.protocol.rpc.DelayTimer;
import org.trixel.protocol.rpc.RpcFailures;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.PeersGrpc;

/**
 * Admission control for incoming calls; it is the interceptor after {@code AuthInterceptor}. It bounds the number of
 * clients' calls in flight, and wraps each call in an {@link AdmittedCall}, which reads a request only when there is
 * memory for it. The catalog's calls pass untouched. So do paced calls from other sites, whose requests are counted as
 * they are reassembled.
 */
public final class AdmissionControl implements ServerInterceptor {
    private final RequestLimits limits;
    private final ReplyBuffers replyBuffers =
            new ReplyBuffers(Runtime.getRuntime().maxMemory() / 32);
    private final DelayTimer silenceTimer = new DelayTimer(AdmittedCall.MAX_SILENCE);
    private final Multiset<Object> clientCalls = HashMultiset.create();

    public AdmissionControl(RequestLimits limits) {
        this.limits = limits;
    }

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        MethodDescriptor<Q, R> method = call.getMethodDescriptor();
        if (!ClientsGrpc.SERVICE_NAME.equals(method.getServiceName())
                && !PeersGrpc.SERVICE_NAME.equals(method.getServiceName())) {
            return next.startCall(call, headers);
        }
        InboundConnection connection = call.getAttributes().get(InboundConnections.CONNECTION);
        try {
            InboundStream stream = Optional.ofNullable(connection)
                    .flatMap(open -> open.streamOf(headers))
                    .orElseThrow(() -> new TrixelException(ErrorCode.CANCELLED, "The request was cancelled."));
            connection.authenticated();
            boolean isPing = method.getFullMethodName()
                    .equals(ClientsGrpc.getPingMethod().getFullMethodName());
            Reservation place = isPing || connection.isPeer() ? Reservation.NONE : enter(connection);
            return new AdmittedCall<>(call, connection.name(), stream, limits, place, silenceTimer)
                    .start(
                            (admitted, sent) ->
                                    next.startCall(new MeteredReplies<>(admitted, connection, replyBuffers), sent),
                            headers);
        } catch (TrixelException e) {
            RpcFailures.close(call, e);
            return new ServerCall.Listener<>() {};
        }
    }

    /** Gives a place to a call that came by another port. All of one client's count as one connection's. */
    public void admit(String client, Runnable call) {
        try (var _ = enter(client)) {
            call.run();
        }
    }

    /** Waits for the memory that even a small request of this method is counted as. */
    public Reservation reserveFor(String client, MethodDescriptor<?, ?> method) {
        RequestLimits.Limit limit = limits.of(method.getFullMethodName());
        return limit.isFree(0) ? Reservation.NONE : limit.pool().reserve(client, limit.minBytes(), () -> false);
    }

    public synchronized int clientCalls() {
        return clientCalls.size();
    }

    /** One connection may take three quarters of the places, so that a careless client leaves some for the others. */
    private synchronized Reservation enter(Object connection) {
        if (clientCalls.size() >= limits.maxCalls() || clientCalls.count(connection) >= limits.maxCalls() * 3 / 4) {
            throw new TrixelException(
                            ErrorCode.OVERLOADED,
                            "The node is serving %,d calls, %,d of them yours, and takes no more. Make fewer at once, or try"
                                    + " another node.",
                            clientCalls.size(),
                            clientCalls.count(connection))
                    .retryAfter(Duration.ofSeconds(1));
        }
        clientCalls.add(connection);
        return () -> leave(connection);
    }

    private synchronized void leave(Object connection) {
        clientCalls.remove(connection);
    }
}
