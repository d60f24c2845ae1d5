package org.trixel.node.rpc.admission;

import com.google.common.util.concurrent.RateLimiter;
import io.grpc.Attributes;
import io.grpc.Grpc;
import io.grpc.ServerTransportFilter;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.ServerChannel;
import io.grpc.netty.shaded.io.netty.channel.epoll.Epoll;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollIoHandler;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollServerSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.grpc.netty.shaded.io.netty.channel.socket.SocketChannel;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioServerSocketChannel;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;
import java.net.SocketAddress;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.protocol.rpc.ConnectionLimit;

/**
 * Protects the node's port from floods. It bounds the number of connections, and the memory that they hold in open
 * calls, in requests that have not been admitted yet, and in replies that their callers do not read. Past that bound,
 * the connection that holds most is closed. Other nodes' connections are never limited here. Thread-safe.
 */
public final class InboundConnections extends ServerTransportFilter implements AutoCloseable {
    /** What a call may send before it is admitted. HTTP/2 lets a new connection send this much in any case. */
    static final int WINDOW_BYTES = 64 << 10;

    static final Attributes.Key<InboundConnection> CONNECTION = Attributes.Key.create("connection");

    private static final Logger LOG = LoggerFactory.getLogger(InboundConnections.class);
    private static final int HEAP_BYTES_A_CLIENT = 512 << 10;

    private record Addresses(SocketAddress local, SocketAddress remote) {}

    private final Function<Attributes, Optional<String>> certifiedName;
    private final Predicate<String> isAtAnotherSite;
    private final ServerChannel port =
            Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
    private final ConnectionLimit anonymous = ConnectionLimit.forAnonymous(port.config()::setAutoRead);
    private final ConnectionLimit clients;
    private final long maxHeldBytes;
    private final AtomicLong heldBytes = new AtomicLong();
    private final AtomicLong closingBytes = new AtomicLong();
    private final Map<Addresses, InboundConnection> open = new ConcurrentHashMap<>();
    private final RateLimiter warnings = RateLimiter.create(1);
    private final EventLoopGroup acceptor = newThreads("accept", 1);
    private final EventLoopGroup workers =
            newThreads("serve", 2 * Runtime.getRuntime().availableProcessors());

    /** @param certifiedName gives the name of the node at the other end of a connection, if it is one */
    public InboundConnections(
            long heapBytes, Function<Attributes, Optional<String>> certifiedName, Predicate<String> isAtAnotherSite) {
        this.certifiedName = certifiedName;
        this.isAtAnotherSite = isAtAnotherSite;
        // These come no faster than their handshakes, which run on the threads that close them.
        clients = new ConnectionLimit(
                (int) Math.min(heapBytes / HEAP_BYTES_A_CLIENT, ConnectionLimit.maxOpenFiles() / 4), _ -> {});
        maxHeldBytes = heapBytes / 4;
    }

    private static EventLoopGroup newThreads(String name, int count) {
        return new MultiThreadIoEventLoopGroup(
                count,
                new DefaultThreadFactory(name, /* daemon= */ true),
                Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    }

    /** gRPC takes a listening socket of ours only along with threads of ours. */
    public NettyServerBuilder install(NettyServerBuilder server) {
        return server.channelFactory(this::listeningSocket)
                .bossEventLoopGroup(acceptor)
                .workerEventLoopGroup(workers)
                .flowControlWindow(WINDOW_BYTES)
                .addTransportFilter(this);
    }

    private ServerChannel listeningSocket() {
        port.pipeline().addLast(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object accepted) {
                SocketChannel socket = (SocketChannel) accepted;
                if (socket.remoteAddress() == null) {
                    // It was reset already.
                    socket.unsafe().closeForcibly();
                } else {
                    accept(socket);
                    context.fireChannelRead(socket);
                }
            }
        });
        return port;
    }

    private void accept(SocketChannel socket) {
        Addresses addresses = new Addresses(socket.localAddress(), socket.remoteAddress());
        InboundConnection connection = new InboundConnection(this, socket);
        open.put(addresses, connection);
        anonymous.add(connection);
        var _ = socket.closeFuture().addListener(_ -> {
            connection.onClose();
            open.remove(addresses, connection);
            anonymous.remove(connection);
            clients.remove(connection);
        });
    }

    @Override
    public Attributes transportReady(Attributes transport) {
        InboundConnection connection = open.get(new Addresses(
                transport.get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR), transport.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR)));
        if (connection == null) {
            return transport;
        }
        Optional<String> peer = certifiedName.apply(transport);
        connection.startHttp2(peer.isPresent(), peer.filter(isAtAnotherSite).isPresent());
        return transport.toBuilder().set(CONNECTION, connection).build();
    }

    public int clientCount() {
        return clients.size();
    }

    void identifiedAsPeer(InboundConnection connection) {
        anonymous.remove(connection);
    }

    void identifiedAsClient(InboundConnection connection) {
        anonymous.remove(connection);
        clients.add(connection);
        if (!connection.isOpen()) {
            // It closed before it was added, and so will never be removed otherwise.
            clients.remove(connection);
        }
    }

    void charge(long bytes) {
        heldBytes.addAndGet(bytes);
    }

    void chargeClosing(long bytes) {
        closingBytes.addAndGet(bytes);
    }

    /** Whether memory is taken faster than evictions free it. */
    boolean isFlooded() {
        return heldBytes.get() + closingBytes.get() > maxHeldBytes + maxHeldBytes / 4;
    }

    void evictIfOverBudget() {
        if (heldBytes.get() > maxHeldBytes) {
            evictLargest();
        }
    }

    /** Looks again, since another thread may have made room meanwhile. */
    private synchronized void evictLargest() {
        if (heldBytes.get() > maxHeldBytes) {
            open.values().stream()
                    .filter(connection -> connection.heldBytes() > 0)
                    .max(Comparator.comparingLong(InboundConnection::heldBytes))
                    .ifPresent(this::evict);
        }
    }

    private void evict(InboundConnection connection) {
        if (warnings.tryAcquire()) {
            LOG.warn(
                    "Clients hold too much memory with unread requests and replies. {} held {} bytes, and is cut off.",
                    connection.name(),
                    connection.heldBytes());
        }
        connection.evict();
    }

    @Override
    public void close() {
        var _ = acceptor.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        var _ = workers.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
}
