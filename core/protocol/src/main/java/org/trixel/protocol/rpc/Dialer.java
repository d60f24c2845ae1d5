package org.trixel.protocol.rpc;

import io.grpc.Channel;
import io.grpc.ChannelCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;

/** Opens the sockets under {@link NodeConnection}s. */
public interface Dialer extends AutoCloseable {

    /** One socket, which connects whenever a call needs it. */
    abstract class CloseableChannel extends Channel implements AutoCloseable {
        @Override
        public abstract void close();
    }

    CloseableChannel dial(String host, int port);

    /** By which calls over these sockets stretch their timeouts. Simulated sockets never wait for a processor. */
    default LocalHealth health() {
        return new LocalHealth();
    }

    /** On gRPC's shared threads. */
    static Dialer with(ChannelCredentials credentials) {
        return new Dialer() {
            @Override
            public CloseableChannel dial(String host, int port) {
                return new EagerChannel(NettyChannelBuilder.forAddress(host, port, credentials));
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
