package org.trixel.protocol.rpc;

import io.grpc.ChannelCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.WriteBufferWaterMark;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.TimeUnit;

/**
 * The {@link Dialer} of a client, which has Netty event loop threads of its own and stops them when it is closed.
 * gRPC's shared ones linger after the last channel has closed, and a JVM that is asked to exit waits 300 ms for any
 * thread that sits in a system call.
 */
public final class ClientDialer implements Dialer {
    /** Sockets take them in turn. With an odd number, those for calls and those for pings are not kept apart. */
    private static final int THREADS = 3;

    /** At Netty's 64 KiB, a parcel makes many trips through the pipeline. */
    private static final WriteBufferWaterMark WRITTEN_AT_ONCE = new WriteBufferWaterMark(128 << 10, 256 << 10);

    private final EventLoopGroup threads = new MultiThreadIoEventLoopGroup(
            THREADS, new DefaultThreadFactory("trixel-client", /* daemon= */ true), NioIoHandler.newFactory());

    private final ChannelCredentials credentials;

    public ClientDialer(ChannelCredentials credentials) {
        this.credentials = credentials;
    }

    @Override
    public CloseableChannel dial(String host, int port) {
        return new EagerChannel(NettyChannelBuilder.forAddress(host, port, credentials)
                // Replies are only queued for their callers, which needs no thread in between.
                .directExecutor()
                .eventLoopGroup(threads)
                .channelType(NioSocketChannel.class)
                .withOption(ChannelOption.WRITE_BUFFER_WATER_MARK, WRITTEN_AT_ONCE));
    }

    @Override
    public LocalHealth health() {
        return LocalHealth.ofProcess();
    }

    /** Close the connections first. */
    @Override
    public void close() {
        var _ = threads.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
}
