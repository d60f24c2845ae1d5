package org.trixel.node.rpc.admission;

import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Learns the size of each message of one incoming call before the message has arrived, so that an {@link AdmittedCall}
 * can reserve memory for it. It reads gRPC's length prefix from the raw HTTP/2 frames, since gRPC gives the size only
 * after it has buffered the whole message. Thread-safe.
 */
final class InboundStream {
    /** A flag, and the size as a big-endian int32. */
    private static final int PREFIX_BYTES = 5;

    /** Headers of up to 8 KiB, and gRPC's objects for a call. */
    private static final int STREAM_OVERHEAD_BYTES = 16 << 10;

    /** The objects for one buffered frame or message, however small. */
    private static final int FRAME_OVERHEAD_BYTES = 128;

    private static final int MESSAGES_AHEAD = 4;

    /** The stream's HTTP/2 flow control. Neither method blocks. */
    interface Window {
        /** Lets the caller send that many more bytes, once. */
        void grant(int bytes);

        /** Lets the caller be that many more bytes ahead of the reader, from now on. */
        void widen(int bytes);
    }

    private final Window window;
    private final LongConsumer charge;
    private final Queue<Long> sizes = new ArrayDeque<>();
    private @Nullable CompletableFuture<Long> awaitedSize;
    private long prefix;
    private int prefixBytesSeen;
    private long bodyBytesLeft;
    private long receivedBytes;
    private long admittedBytes;
    private int widenedBytes;
    private long frames;
    private long chargedBytes;
    private boolean closed;

    /** @param charge is told each change in the memory that the stream takes outside any {@link RequestPool} */
    InboundStream(Window window, LongConsumer charge) {
        this.window = window;
        this.charge = charge;
        updateCharge();
    }

    synchronized void onData(ByteBuf data) {
        receivedBytes += data.readableBytes();
        frames++;
        for (int index = data.readerIndex(); index < data.writerIndex(); ) {
            if (bodyBytesLeft > 0) {
                int skipped = (int) Math.min(bodyBytesLeft, data.writerIndex() - index);
                bodyBytesLeft -= skipped;
                index += skipped;
            } else {
                onPrefixByte(data.getUnsignedByte(index++));
            }
        }
        updateCharge();
    }

    private void onPrefixByte(int value) {
        prefix = prefix << Byte.SIZE | value;
        if (++prefixBytesSeen == PREFIX_BYTES) {
            prefixBytesSeen = 0;
            bodyBytesLeft = Integer.toUnsignedLong((int) prefix);
            sizes.add(bodyBytesLeft);
        }
    }

    /** Apart from {@link #onData}, so that whoever waits is told without this lock held. */
    void announce() {
        CompletableFuture<Long> waiting;
        long size;
        synchronized (this) {
            if (awaitedSize == null || sizes.isEmpty()) {
                return;
            }
            waiting = awaitedSize;
            awaitedSize = null;
            size = sizes.remove();
        }
        waiting.complete(size);
    }

    /** Never completes if no further message comes. Ask for one at a time. */
    CompletableFuture<Long> nextSize() {
        CompletableFuture<Long> size = new CompletableFuture<>();
        synchronized (this) {
            awaitedSize = size;
        }
        announce();
        return size;
    }

    /** Lets the next message arrive. Returns what {@link #receivedBytes} will be when it has. */
    synchronized long admit(int size) {
        if (admittedBytes > 0) {
            // Those of the last message have been freed.
            frames = 0;
            // A handler that takes a second message is at work on a stream, so the next may travel meanwhile.
            int ahead = (int) Math.min((long) MESSAGES_AHEAD * size, Http2Streams.WIDE_WINDOW_BYTES);
            if (ahead > widenedBytes) {
                window.widen(ahead - widenedBytes);
                widenedBytes = ahead;
            }
        } else if (size > InboundConnections.WINDOW_BYTES / 2) {
            window.grant(size);
        }
        admittedBytes += PREFIX_BYTES + size;
        updateCharge();
        return admittedBytes;
    }

    synchronized long receivedBytes() {
        return receivedBytes;
    }

    synchronized void onClose() {
        closed = true;
        updateCharge();
    }

    private void updateCharge() {
        long unread = Math.max(0, receivedBytes - admittedBytes);
        long bytes = closed ? 0 : STREAM_OVERHEAD_BYTES + unread + (frames + sizes.size()) * FRAME_OVERHEAD_BYTES;
        charge.accept(bytes - chargedBytes);
        chargedBytes = bytes;
    }
}
