package org.trixel.node.wan;

import com.google.protobuf.ByteString;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import org.jspecify.annotations.Nullable;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.v1.Slice;

/**
 * The caller's end of a paced call: an ordinary peer call with one request, tunnelled to another site through the
 * {@code Links} service. A {@link PacedSender} sends the request in slices, and the slices of each reply are
 * reassembled here. No method blocks.
 */
final class PacedCall<Q, R> extends ClientCall<Q, R> {
    private final MethodDescriptor<Q, R> method;
    private final ClientCall<Slice, Slice> transport;
    private final PacedSender sender;
    private final Runnable onSlice;
    /** Also if the callee has refused the request, which is then sent no further. */
    private volatile boolean ended;

    PacedCall(MethodDescriptor<Q, R> method, ClientCall<Slice, Slice> transport, PacedSender sender, Runnable onSlice) {
        this.onSlice = onSlice;
        this.method = method;
        this.transport = transport;
        this.sender = sender;
    }

    @Override
    public void start(Listener<R> listener, Metadata headers) {
        transport.start(
                new Listener<>() {
                    private ByteString reply = ByteString.EMPTY;

                    @Override
                    public void onMessage(Slice slice) {
                        onSlice.run();
                        reply = slice.getFirst() ? slice.getContent() : reply.concat(slice.getContent());
                        if (slice.getLast()) {
                            listener.onMessage(method.parseResponse(reply.newInput()));
                            reply = ByteString.EMPTY;
                        } else {
                            transport.request(1);
                        }
                    }

                    @Override
                    public void onClose(Status status, Metadata trailers) {
                        ended = true;
                        listener.onClose(status, trailers);
                    }
                },
                headers);
    }

    @Override
    public void request(int messages) {
        transport.request(messages);
    }

    /** On a thread of its own, since the caller's must go on watching whether the node is alive. */
    @Override
    public void sendMessage(Q request) {
        Thread.startVirtualThread(() -> {
            try {
                sender.send(request, this::send);
            } catch (RuntimeException | Error e) {
                cancel("The request could not be sent", e);
            }
        });
    }

    private synchronized void send(Slice.Builder slice) {
        if (ended) {
            throw TrixelException.interrupted();
        }
        onSlice.run();
        transport.sendMessage(slice.setMethod(method.getFullMethodName()).build());
        if (slice.getLast()) {
            transport.halfClose();
        }
    }

    /** The last slice does that. */
    @Override
    public void halfClose() {}

    @Override
    public synchronized void cancel(@Nullable String message, @Nullable Throwable cause) {
        ended = true;
        transport.cancel(message, cause);
    }
}
