package org.trixel.catalog.raft.workarounds;

import java.net.InetAddress;
import java.util.function.Predicate;
import javax.net.ssl.SSLSession;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelHandlerContext;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelInboundHandlerAdapter;
import org.apache.ratis.thirdparty.io.netty.channel.ServerChannel;
import org.apache.ratis.thirdparty.io.netty.channel.epoll.Epoll;
import org.apache.ratis.thirdparty.io.netty.channel.epoll.EpollServerSocketChannel;
import org.apache.ratis.thirdparty.io.netty.channel.socket.SocketChannel;
import org.apache.ratis.thirdparty.io.netty.channel.socket.nio.NioServerSocketChannel;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslHandler;
import org.trixel.protocol.rpc.ConnectionLimit;

/**
 * A Netty handler that caps the connections to the Raft port that have not finished their TLS handshake, which only a
 * node of the federation can finish. Netty closes each after 10 s, but in that time an attacker could use up the
 * process's file descriptors. A node that has left can finish one too, and is then cut off.
 */
public final class HandshakeLimit extends ChannelInboundHandlerAdapter {
    private final ConnectionLimit limit;
    private final Predicate<SSLSession> hasLeft;

    private HandshakeLimit(ServerChannel port, Predicate<SSLSession> hasLeft) {
        this.hasLeft = hasLeft;
        limit = ConnectionLimit.forAnonymous(port.config()::setAutoRead);
    }

    /** A listening channel with this limit, of the kind that suits Ratis's event loops. */
    public static ServerChannel newServerChannel(Predicate<SSLSession> hasLeft) {
        ServerChannel port = Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
        port.pipeline().addLast(new HandshakeLimit(port, hasLeft));
        return port;
    }

    @Override
    public void channelRead(ChannelHandlerContext port, Object accepted) {
        SocketChannel socket = (SocketChannel) accepted;
        if (socket.remoteAddress() == null) {
            // It was reset already.
            socket.unsafe().closeForcibly();
            return;
        }
        limit.add(new Handshake(socket));
        port.fireChannelRead(socket);
    }

    private final class Handshake extends ChannelInboundHandlerAdapter implements ConnectionLimit.Evictable {
        private final InetAddress source;
        private final ChannelHandlerContext belowTls;

        Handshake(SocketChannel socket) {
            source = socket.remoteAddress().getAddress();
            belowTls = socket.pipeline().addFirst(this).firstContext();
            var _ = socket.closeFuture().addListener(_ -> limit.remove(this));
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            SslHandler tls = context.pipeline().get(SslHandler.class);
            context.fireChannelReadComplete();
            if (tls != null && tls.handshakeFuture().isSuccess()) {
                if (hasLeft.test(tls.engine().getSession())) {
                    evict();
                } else {
                    limit.remove(this);
                    context.pipeline().remove(this);
                }
            }
        }

        @Override
        public InetAddress source() {
            return source;
        }

        @Override
        public void evict() {
            var _ = belowTls.close();
        }
    }
}
