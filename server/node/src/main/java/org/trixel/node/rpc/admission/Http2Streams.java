package org.trixel.node.rpc.admission;

import io.grpc.Metadata;
import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Error;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Exception;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Headers;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2LocalFlowController;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Settings;
import io.grpc.netty.shaded.io.netty.handler.codec.http2.Http2Stream;
import io.grpc.netty.shaded.io.netty.util.AsciiString;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;

/**
 * Tracks the open calls (HTTP/2 streams) of one inbound connection, and sets their flow-control windows. A call starts
 * with a small window, so that it holds little memory while it waits to be admitted. Once admitted, it gets a window
 * for its whole message.
 */
final class Http2Streams {
    /** At gRPC's 1 MiB, the first parcels from a far site would take four round trips each. */
    static final int WIDE_WINDOW_BYTES = 8 << 20;

    /** Added to each call's headers, since gRPC does not say which stream a call is. The last value counts. */
    private static final Metadata.Key<String> STREAM_ID =
            Metadata.Key.of("trixel-stream", Metadata.ASCII_STRING_MARSHALLER);

    private final Channel socket;
    private final Http2ConnectionHandler http2;
    private final boolean isPeer;
    private final LongConsumer charge;
    private final IntPredicate mayOpen;
    private final Map<Integer, InboundStream> open = new ConcurrentHashMap<>();

    /**
     * On the socket's thread.
     *
     * @param isFar whether the caller is a node at another site. Its calls never wait, so they start with a wide
     *     window.
     * @param mayOpen given the number of open calls, says whether the connection may open one more, or must end
     */
    Http2Streams(Channel socket, boolean isPeer, boolean isFar, LongConsumer charge, IntPredicate mayOpen) {
        this.mayOpen = mayOpen;
        this.socket = socket;
        this.isPeer = isPeer;
        this.charge = charge;
        http2 = socket.pipeline().get(Http2ConnectionHandler.class);
        http2.decoder().frameListener(new Frames());
        http2.connection().addListener(new Http2ConnectionAdapter() {
            @Override
            public void onStreamClosed(Http2Stream stream) {
                Optional.ofNullable(open.remove(stream.id())).ifPresent(InboundStream::onClose);
            }
        });
        // gRPC refills the connection's window as frames arrive, so waiting calls never hold up the others.
        changeWindow(http2.connection().connectionStream(), WIDE_WINDOW_BYTES);
        if (isFar) {
            ChannelHandlerContext context = socket.pipeline().context(http2);
            var _ = http2.encoder()
                    .writeSettings(
                            context, new Http2Settings().initialWindowSize(WIDE_WINDOW_BYTES), context.newPromise());
        }
    }

    Optional<InboundStream> find(Metadata headers) {
        return Optional.ofNullable(headers.get(STREAM_ID)).map(Integer::valueOf).map(open::get);
    }

    boolean isEmpty() {
        return open.isEmpty();
    }

    private void changeWindow(Http2Stream stream, int bytes) {
        Http2LocalFlowController windows = http2.decoder().flowController();
        try {
            windows.incrementWindowSize(stream, bytes);
        } catch (Http2Exception e) {
            socket.pipeline().fireExceptionCaught(e);
        }
    }

    private final class StreamWindow implements InboundStream.Window {
        private final int streamId;

        StreamWindow(int streamId) {
            this.streamId = streamId;
        }

        /** Netty sends the update at once, and would then keep the window at its new size. */
        @Override
        public void grant(int bytes) {
            change(bytes, -bytes);
        }

        @Override
        public void widen(int bytes) {
            change(bytes);
        }

        private void change(int... steps) {
            socket.eventLoop().execute(() -> {
                Http2Stream stream = http2.connection().stream(streamId);
                if (stream != null && stream.state().remoteSideOpen()) {
                    Arrays.stream(steps).forEach(bytes -> changeWindow(stream, bytes));
                    socket.flush();
                }
            });
        }
    }

    private final class Frames extends Http2FrameListenerDecorator {
        Frames() {
            super(http2.decoder().frameListener());
        }

        @Override
        public void onHeadersRead(
                ChannelHandlerContext context,
                int streamId,
                Http2Headers headers,
                int dependency,
                short weight,
                boolean exclusive,
                int padding,
                boolean isLast)
                throws Http2Exception {
            if (!mayOpen.test(open.size())) {
                throw Http2Exception.connectionError(Http2Error.ENHANCE_YOUR_CALM, "Too many calls at once");
            }
            open.computeIfAbsent(streamId, _ -> new InboundStream(new StreamWindow(streamId), charge));
            headers.add(AsciiString.of(STREAM_ID.name()), AsciiString.of(Integer.toString(streamId)));
            super.onHeadersRead(context, streamId, headers, dependency, weight, exclusive, padding, isLast);
        }

        @Override
        public int onDataRead(ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean isLast)
                throws Http2Exception {
            InboundStream stream = open.get(streamId);
            if (stream != null) {
                stream.onData(data);
                stream.announce();
            }
            if (isPeer) {
                return super.onDataRead(context, streamId, data, padding, isLast);
            }
            // A frame is a slice of all that was decrypted with it, so one byte that gRPC keeps could pin 64 KiB.
            ByteBuf copy = context.alloc().directBuffer(data.readableBytes()).writeBytes(data);
            try {
                return super.onDataRead(context, streamId, copy, padding, isLast);
            } finally {
                copy.release();
            }
        }
    }
}
