package org.trixel.node.rpc.admission;

import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicReference;
import org.trixel.node.rpc.admission.RequestPool.Reservation;

/** Backpressure for one client's call: a reply is serialised only when the {@link ReplyBuffers} have room for it. */
final class MeteredReplies<Q, R> extends SimpleForwardingServerCall<Q, R> {
    private final InboundConnection connection;
    private final ReplyBuffers buffers;
    private final AtomicReference<Reservation> unflushed = new AtomicReference<>(Reservation.NONE);

    MeteredReplies(ServerCall<Q, R> call, InboundConnection connection, ReplyBuffers buffers) {
        super(call);
        this.connection = connection;
        this.buffers = buffers;
    }

    @Override
    public void sendMessage(R reply) {
        unflushed.set(buffers.reserve(connection.name(), sizeOf(reply)));
        try {
            super.sendMessage(reply);
        } finally {
            // gRPC flushes a call's only reply when the call is closed.
            if (!getMethodDescriptor().getType().serverSendsOneMessage()) {
                releaseOnceWritten();
            }
        }
    }

    @Override
    public void close(Status status, Metadata trailers) {
        try {
            super.close(status, trailers);
        } finally {
            releaseOnceWritten();
        }
    }

    private void releaseOnceWritten() {
        Reservation room = unflushed.getAndSet(Reservation.NONE);
        if (!room.equals(Reservation.NONE)) {
            connection.afterQueuedWrites(room::close);
        }
    }

    /**
     * Replies to clients come as streams that know their length, and serialise their message only when they are read.
     */
    private static int sizeOf(Object reply) {
        try {
            return reply instanceof InputStream message ? message.available() : 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
