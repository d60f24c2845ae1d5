package org.trixel.catalog.raft.workarounds;

import org.apache.ratis.grpc.GrpcUtil;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;

/**
 * A gRPC interceptor that takes the serialised exception out of a failed call's trailers. Its stack trace has frames for
 * every interceptor, which pass the 8 KiB that a caller accepts, so the caller would learn nothing of the failure. Ratis
 * makes do with the exception's class and message, which stay.
 */
public final class ShortErrors implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        return next.startCall(
                new SimpleForwardingServerCall<>(call) {
                    @Override
                    public void close(Status status, Metadata trailers) {
                        trailers.discardAll(GrpcUtil.EXCEPTION_OBJECT_KEY);
                        super.close(status, trailers);
                    }
                },
                headers);
    }
}
