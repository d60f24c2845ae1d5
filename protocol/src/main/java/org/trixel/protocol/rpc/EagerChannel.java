package org.trixel.protocol.rpc;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.MethodDescriptor;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import java.util.concurrent.TimeUnit;

/**
 * A channel on which every call really tries to connect. Our callers pace their own retries, while gRPC's backoff would
 * go on refusing for minutes after a node is back. A failed channel is replaced, since {@code enterIdle} races with
 * calls that are starting.
 */
final class EagerChannel extends Dialer.Line {
    private final ManagedChannelBuilder<?> builder;
    private ManagedChannel current;

    EagerChannel(NettyChannelBuilder builder) {
        this.builder = builder.maxInboundMessageSize(Connection.LARGEST_MESSAGE_BYTES)
                .maxInboundMetadataSize(Connection.LARGEST_HEADERS_BYTES)
                .keepAliveTime(15, TimeUnit.SECONDS)
                .keepAliveTimeout(45, TimeUnit.SECONDS)
                .idleTimeout(10, TimeUnit.MINUTES)
                .proxyDetector(address -> null)
                .disableRetry();
        current = builder.build();
    }

    @Override
    public synchronized <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
        if (!current.isShutdown() && current.getState(false) == ConnectivityState.TRANSIENT_FAILURE) {
            current.shutdown();
            current = builder.build();
        }
        return current.newCall(method, options);
    }

    @Override
    public synchronized String authority() {
        return current.authority();
    }

    @Override
    public synchronized void close() {
        current.shutdownNow();
    }
}
