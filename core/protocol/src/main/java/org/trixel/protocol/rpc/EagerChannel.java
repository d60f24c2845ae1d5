package org.trixel.protocol.rpc;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.MethodDescriptor;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A gRPC channel without reconnection backoff: every call really tries to connect. Our callers pace their own retries,
 * while gRPC's backoff would go on refusing for minutes after a node is back. A failed channel is replaced, since
 * {@code enterIdle} races with calls that are starting.
 */
final class EagerChannel extends Dialer.CloseableChannel {
    private static final Logger LOG = LoggerFactory.getLogger(EagerChannel.class);
    private static final Duration MAX_CONNECT = Duration.ofSeconds(12);

    private final ManagedChannelBuilder<?> builder;
    private ManagedChannel current;
    private @Nullable ManagedChannel watched;

    EagerChannel(NettyChannelBuilder builder) {
        this(builder, Duration.ofMinutes(10));
    }

    EagerChannel(NettyChannelBuilder builder, Duration maxIdle) {
        this.builder = builder.maxInboundMessageSize(NodeConnection.MAX_MESSAGE_BYTES)
                .maxInboundMetadataSize(NodeConnection.MAX_HEADERS_BYTES)
                .keepAliveTime(15, TimeUnit.SECONDS)
                .keepAliveTimeout(45, TimeUnit.SECONDS)
                .idleTimeout(maxIdle.toSeconds(), TimeUnit.SECONDS)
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
        if (!current.equals(watched) && current.getState(false) != ConnectivityState.READY) {
            ManagedChannel connecting = current;
            watched = connecting;
            Thread.startVirtualThread(() -> {
                InterruptibleWaits.sleep(MAX_CONNECT);
                if (LocalHealth.ofProcess().isSwamped()) {
                    // The handshake waits for this node's own core, and beginning it again would add to that queue.
                    InterruptibleWaits.sleep(MAX_CONNECT.multipliedBy(LocalHealth.MAX_STRETCH - 1));
                }
                replaceIfStuck(connecting);
            });
        }
        return current.newCall(method, options);
    }

    /** gRPC waits for ever for a handshake that is never answered, and every call on the channel waits with it. */
    private synchronized void replaceIfStuck(ManagedChannel connecting) {
        if (!connecting.equals(current)) {
            return;
        }
        watched = null;
        if (current.getState(false) == ConnectivityState.CONNECTING) {
            // The calls fail, and a node warns once of a peer that does not answer.
            LOG.debug(
                    "A connection to {} was not made in {} s, and is tried anew.",
                    authority(),
                    MAX_CONNECT.toSeconds());
            current.shutdownNow();
            current = builder.build();
        }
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
