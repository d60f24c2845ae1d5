package org.trixel.node.rpc.admission;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.Descriptors.Descriptor;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.protobuf.ProtoMethodDescriptorSupplier;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.node.rpc.admission.RequestPool.Reservation;
import org.trixel.protocol.ParsedSize;
import org.trixel.protocol.rpc.DelayTimer;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.RpcFailures;
import org.trixel.protocol.rpc.Stopwatch;

/**
 * Backpressure on the requests of one incoming call. When the handler asks for a message, its size is read first, and
 * its body only once that much is reserved in the method's {@link RequestPool}. The reservation lasts until the handler
 * asks for the next message, or ends. Oversized, silent and very slow requests are refused. Handlers must ask for one
 * message at a time.
 */
final class AdmittedCall<Q, R> extends SimpleForwardingServerCall<Q, R> {
    /** For a call's first message, or the start of it if it is large. */
    static final Duration MAX_SILENCE = Duration.ofSeconds(30);

    /** A message that keeps others waiting must arrive at this rate, after a grace period. */
    private static final long MIN_BYTES_A_SECOND = 256 << 10;

    private static final Duration GRACE = Duration.ofSeconds(3);

    private final MethodDescriptor<Q, R> method;
    private final String caller;
    private final InboundStream stream;
    private final RequestLimits limits;
    private final RequestLimits.Limit limit;
    private final Reservation place;
    private final DelayTimer.Alarm silence;
    /** A refusal may come from any thread, and gRPC's calls are not thread-safe. */
    private final Object sending = new Object();

    private final List<Reservation> reservations = new ArrayList<>();
    private boolean isReading;
    private boolean closed;
    private volatile boolean ended;
    private volatile boolean refused;

    /** @param place given up when the call ends */
    AdmittedCall(
            ServerCall<Q, R> call,
            String caller,
            InboundStream stream,
            RequestLimits limits,
            Reservation place,
            DelayTimer silenceTimer) {
        super(call);
        this.method = call.getMethodDescriptor();
        this.caller = caller;
        this.stream = stream;
        this.limits = limits;
        this.limit = limits.of(method.getFullMethodName());
        this.place = place;
        silence = silenceTimer.set(() -> Thread.startVirtualThread(this::refuseForSilence));
    }

    Listener<Q> start(ServerCallHandler<Q, R> handler, Metadata headers) {
        return new Events(handler.startCall(this, headers));
    }

    private void refuseForSilence() {
        refuse(new TrixelException(
                ErrorCode.NODE_UNREACHABLE,
                "The request did not reach the node in %d s. Check the network, and try again.",
                MAX_SILENCE.toSeconds()));
    }

    @Override
    public void request(int messages) {
        synchronized (this) {
            checkState(messages == 1 && !isReading, "Ask for one message at a time");
            isReading = true;
            releaseMemory();
        }
        var _ = stream.nextSize().thenAccept(this::onSize);
    }

    /** May run on the socket's thread, so it must not block. */
    private void onSize(long size) {
        if (size > limit.maxBytes()) {
            refuse(new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "A request to %s may have %,d bytes, and this one has %,d. Send it in smaller parts.",
                    method.getBareMethodName(),
                    limit.maxBytes(),
                    size));
        } else if (limit.isFree(size)) {
            read(size);
        } else {
            silence.close();
            Thread.startVirtualThread(() -> readWhenThereIsRoom(size));
        }
    }

    private long read(long size) {
        long end = stream.admit((int) size);
        super.request(1);
        return end;
    }

    private void readWhenThereIsRoom(long size) {
        try {
            hold(limit.pool().reserve(caller, Math.max(size, limit.minBytes()), () -> ended));
            watchArrival(read(size), size);
        } catch (TrixelException e) {
            refuse(e);
        }
    }

    /** A frozen or slow sender would otherwise keep its room for as long as it likes. */
    private void watchArrival(long end, long size) {
        Stopwatch reading = new Stopwatch();
        while (!ended && stream.receivedBytes() < end) {
            long arrived = size - (end - stream.receivedBytes());
            Duration allowed = GRACE.plusSeconds(arrived / MIN_BYTES_A_SECOND);
            if (reading.elapsed().compareTo(allowed) > 0 && limit.pool().keepsOthersWaiting(caller)) {
                throw new TrixelException(
                        ErrorCode.OVERLOADED,
                        "The request arrives too slowly for a node that others are waiting for. Try again later, or at"
                                + " another node.");
            }
            InterruptibleWaits.sleep(GRACE.dividedBy(6));
        }
    }

    /** Clients' requests come unparsed, so that they can be weighed first. */
    private void reserveForParsing(InputStream message) throws IOException {
        Descriptor type = ((ProtoMethodDescriptorSupplier) method.getSchemaDescriptor())
                .getMethodDescriptor()
                .getInputType();
        message.mark(Integer.MAX_VALUE);
        long bytes = ParsedSize.of(type, message);
        message.reset();
        if (bytes > limits.maxParsedBytes()) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The request has so many entries that it would take %,d bytes of the node's memory, where %,d are"
                            + " allowed. Send it in smaller parts.",
                    bytes,
                    limits.maxParsedBytes());
        }
        if (bytes >= RequestLimits.MIN_COUNTED_BYTES) {
            hold(limits.parsedObjects().reserve(caller, bytes, this::isCancelled));
        }
    }

    private synchronized void hold(Reservation reservation) {
        reservations.add(reservation);
        if (ended) {
            releaseMemory();
            throw new TrixelException(ErrorCode.CANCELLED, "The request was cancelled.");
        }
    }

    private synchronized void releaseMemory() {
        reservations.forEach(Reservation::close);
        reservations.clear();
    }

    private synchronized void end() {
        if (!ended) {
            ended = true;
            silence.close();
            releaseMemory();
            place.close();
        }
    }

    private void refuse(TrixelException reason) {
        refused = true;
        RpcFailures.close(this, reason);
    }

    @Override
    public void sendHeaders(Metadata headers) {
        whileOpen(() -> super.sendHeaders(headers));
    }

    @Override
    public void sendMessage(R reply) {
        whileOpen(() -> super.sendMessage(reply));
    }

    @Override
    public void close(Status status, Metadata trailers) {
        end();
        whileOpen(() -> {
            closed = true;
            super.close(status, trailers);
        });
    }

    private void whileOpen(Runnable send) {
        synchronized (sending) {
            if (!closed) {
                send.run();
            }
        }
    }

    private final class Events extends SimpleForwardingServerCallListener<Q> {
        private boolean delivered;

        Events(Listener<Q> handler) {
            super(handler);
        }

        @Override
        public void onMessage(Q message) {
            silence.close();
            try {
                if (message instanceof InputStream unparsed) {
                    reserveForParsing(unparsed);
                }
                synchronized (AdmittedCall.this) {
                    isReading = false;
                }
                if (!ended) {
                    super.onMessage(message);
                    delivered = true;
                }
            } catch (TrixelException e) {
                refuse(e);
            } catch (IOException | StatusRuntimeException _) {
                refuse(new TrixelException(
                        ErrorCode.BAD_ARGUMENT,
                        "The request is not a valid message for %s. Check the client's version.",
                        method.getBareMethodName()));
            }
        }

        @Override
        public void onHalfClose() {
            if (!delivered && method.getType().clientSendsOneMessage()) {
                refuse(new TrixelException(ErrorCode.BAD_ARGUMENT, "The call ended without a request."));
            } else if (!refused) {
                super.onHalfClose();
            }
        }

        @Override
        public void onCancel() {
            cancelHandler();
            // A handler that has its one request keeps the room until it has stopped, and closes the call.
            if (!delivered || !method.getType().clientSendsOneMessage()) {
                end();
            }
        }

        @Override
        public void onComplete() {
            if (refused) {
                cancelHandler();
            } else {
                super.onComplete();
            }
        }

        /** Not on the socket's thread ({@link CallExecutors}): to interrupt a read of a file may wait for the disk. */
        private void cancelHandler() {
            if (Thread.currentThread().isVirtual()) {
                super.onCancel();
            } else {
                Thread.startVirtualThread(super::onCancel);
            }
        }
    }
}
