package org.trixel.protocol.rpc;

import io.grpc.Channel;
import io.grpc.ChannelCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;

/** Opens the sockets under {@link Connection}s. */
public interface Dialer extends AutoCloseable {

    /** One socket, which connects whenever a call needs it. */
    abstract class Line extends Channel implements AutoCloseable {
        @Override
        public abstract void close();
    }

    Line dial(String host, int port);

    /** On gRPC's shared threads. */
    static Dialer with(ChannelCredentials credentials) {
        return (host, port) -> new EagerChannel(NettyChannelBuilder.forAddress(host, port, credentials));
    }

    @Override
    default void close() {}
}
