package org.trixel.catalog.raft.workarounds;

import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;

/** A gRPC interceptor that sees each of Ratis's replies before it is sent, and may rewrite it. */
public interface ReplyInterceptor extends ServerInterceptor {
    /** Returns the reply to send, which must be of the same class. */
    Object beforeSending(Object reply);

    @Override
    default <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        return next.startCall(
                new SimpleForwardingServerCall<>(call) {
                    @Override
                    @SuppressWarnings("unchecked") // The reply keeps its class.
                    public void sendMessage(R reply) {
                        super.sendMessage((R) beforeSending(reply));
                    }
                },
                headers);
    }
}
