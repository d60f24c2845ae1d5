package org.trixel.protocol.rpc;

import io.grpc.Channel;
import io.grpc.ChannelCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import java.time.Duration;

/**
 * The factory of the gRPC channels that {@link NodeConnection}s use. Tests and the simulation hand in their own, so
 * that the real client and nodes run over a scripted or simulated network.
 */
public interface Dialer extends AutoCloseable {

    /** A channel over one socket, which connects whenever a call needs it. */
    abstract class CloseableChannel extends Channel implements AutoCloseable {
        @Override
        public abstract void close();
    }

    CloseableChannel dial(String host, int port);

    /** For a node that is seldom called. The socket is closed after half a minute without calls, and not ten. */
    default CloseableChannel dialBriefly(String host, int port) {
        return dial(host, port);
    }

    /**
     * The health by which calls over these channels stretch their timeouts. By default it is always good, since
     * simulated sockets never wait for a processor.
     */
    default LocalHealth health() {
        return new LocalHealth();
    }

    /** Tells calls that they have been quiet. The more connections share one, the less each call costs. */
    default DelayTimer quietTimer() {
        return new DelayTimer(NodeConnection.QUIET);
    }

    /** A dialer whose channels run on gRPC's shared threads. */
    static Dialer with(ChannelCredentials credentials) {
        DelayTimer quietTimer = new DelayTimer(NodeConnection.QUIET);
        return new Dialer() {
            @Override
            public DelayTimer quietTimer() {
                return quietTimer;
            }

            @Override
            public CloseableChannel dial(String host, int port) {
                return new EagerChannel(NettyChannelBuilder.forAddress(host, port, credentials));
            }

            @Override
            public CloseableChannel dialBriefly(String host, int port) {
                return new EagerChannel(
                        NettyChannelBuilder.forAddress(host, port, credentials), Duration.ofSeconds(30));
            }

            @Override
            public LocalHealth health() {
                return LocalHealth.ofProcess();
            }
        };
    }

    @Override
    default void close() {}
}
