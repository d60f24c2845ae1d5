package org.trixel.node.rpc.admission;

import io.grpc.Metadata;
import io.grpc.netty.shaded.io.netty.buffer.ByteBufHolder;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.ChannelOutboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.ChannelPromise;
import io.grpc.netty.shaded.io.netty.channel.socket.SocketChannel;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.trixel.protocol.rpc.ConnectionLimit;

/**
 * One accepted socket, from before its TLS handshake until it closes. It counts the memory that its caller makes the
 * node hold, so that {@link InboundConnections} can evict the worst offender. It closes itself if the caller does not
 * authenticate in time.
 */
final class InboundConnection extends ChannelInboundHandlerAdapter implements ConnectionLimit.Evictable {
    /** For the handshake and a first call with a token. In a storm of new connections, handshakes have taken 12 s. */
    private static final Duration MAX_ANONYMOUS_TIME = Duration.ofSeconds(30);

    /** A connection with fewer calls than this is not blamed for a flood of them. */
    private static final int MIN_FLOOD_CALLS = 32;

    private enum Caller {
        ANONYMOUS,
        CLIENT,
        PEER,
        GONE
    }

    private final InboundConnections all;
    private final SocketChannel socket;
    private final InetAddress source;
    private final String name;
    /** Closing from here passes by HTTP/2's graceful shutdown, which would wait for the caller. */
    private final ChannelHandlerContext belowTls;

    private volatile Caller caller = Caller.ANONYMOUS;
    private volatile @Nullable Http2Streams streams;
    private volatile long heldBytes;
    private long socketBacklogBytes;

    InboundConnection(InboundConnections all, SocketChannel socket) {
        this.all = all;
        this.socket = socket;
        source = socket.remoteAddress().getAddress();
        name = socket.remoteAddress().toString();
        belowTls = socket.pipeline().addFirst(this).firstContext();
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        var deadline =
                context.executor().schedule(this::evictIfAnonymous, MAX_ANONYMOUS_TIME.toSeconds(), TimeUnit.SECONDS);
        var _ = socket.closeFuture().addListener(_ -> deadline.cancel(false));
        context.fireChannelActive();
    }

    private void evictIfAnonymous() {
        if (caller == Caller.ANONYMOUS) {
            evict();
        }
    }

    /** On the socket's thread, after the handshake and before the first call. */
    void startHttp2(boolean isPeer, boolean isFar) {
        streams = new Http2Streams(socket, isPeer, isFar, this::charge, this::mayOpenCall);
        if (isPeer) {
            becomePeer();
        } else {
            socket.pipeline().addLast(new UnsentReplies());
        }
    }

    /**
     * Asked before gRPC makes a call's objects. Waiting for the end of a read would be too late, since one read can
     * open thousands; and a connection that another thread has evicted goes on being read until its own thread has
     * closed it.
     */
    private boolean mayOpenCall(int openCalls) {
        if (caller != Caller.PEER && openCalls >= MIN_FLOOD_CALLS && all.isFlooded()) {
            evict();
        }
        return caller != Caller.GONE;
    }

    private synchronized void becomePeer() {
        if (caller == Caller.ANONYMOUS) {
            stopCounting(Caller.PEER);
            all.identifiedAsPeer(this);
        }
    }

    /** Called for each call that has been authenticated. */
    void authenticated() {
        synchronized (this) {
            if (caller != Caller.ANONYMOUS) {
                return;
            }
            caller = Caller.CLIENT;
        }
        all.identifiedAsClient(this);
    }

    boolean isPeer() {
        return caller == Caller.PEER;
    }

    boolean isOpen() {
        return socket.isOpen();
    }

    String name() {
        return name;
    }

    /** Empty if the call has ended already. */
    Optional<InboundStream> streamOf(Metadata headers) {
        return Optional.ofNullable(streams).flatMap(open -> open.find(headers));
    }

    /** Runs the task once the replies that have been flushed so far are counted in {@link #heldBytes}, or dropped. */
    void afterQueuedWrites(Runnable task) {
        try {
            socket.eventLoop().execute(task);
        } catch (RejectedExecutionException _) {
            // The node is stopping.
            task.run();
        }
    }

    long heldBytes() {
        return heldBytes;
    }

    private synchronized void charge(long bytes) {
        if (caller == Caller.ANONYMOUS || caller == Caller.CLIENT) {
            heldBytes += bytes;
            all.charge(bytes);
        }
    }

    private synchronized void stopCounting(Caller next) {
        charge(-heldBytes);
        caller = next;
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        context.fireChannelReadComplete();
        chargeSocketBacklog();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        context.fireChannelWritabilityChanged();
        chargeSocketBacklog();
    }

    /** Flow control holds back only data. Headers and acknowledgements pile up for a caller that never reads. */
    private void chargeSocketBacklog() {
        long backlog = socket.isActive() ? socket.bytesBeforeWritable() : 0;
        charge(backlog - socketBacklogBytes);
        socketBacklogBytes = backlog;
        all.evictIfOverBudget();
    }

    @Override
    public InetAddress source() {
        return source;
    }

    @Override
    public boolean isIdle() {
        Http2Streams open = streams;
        return open == null || open.isEmpty();
    }

    @Override
    public void evict() {
        onClose();
        var _ = belowTls.close();
    }

    /**
     * The objects of its calls are freed by tasks that wait for the socket's thread, so they count until those have
     * run.
     */
    synchronized void onClose() {
        long closingBytes = heldBytes;
        stopCounting(Caller.GONE);
        if (closingBytes > 0) {
            all.chargeClosing(closingBytes);
            var _ = socket.closeFuture()
                    .addListener(_ -> socket.eventLoop().execute(() -> all.chargeClosing(-closingBytes)));
        }
    }

    /** Sits above HTTP/2, where a write is complete when the caller's window and the socket have both taken it. */
    private final class UnsentReplies extends ChannelOutboundHandlerAdapter {
        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise written) {
            if (message instanceof ByteBufHolder frame) {
                int bytes = frame.content().capacity();
                charge(bytes);
                var _ = written.addListener(_ -> charge(-bytes));
            }
            var _ = context.write(message, written);
        }

        @Override
        public void flush(ChannelHandlerContext context) {
            context.flush();
            all.evictIfOverBudget();
        }
    }
}
