package org.trixel.client;

import static java.util.Objects.requireNonNull;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.Dialer;
import org.trixel.protocol.rpc.RpcFailures;
import org.trixel.protocol.v1.Pong;

/** A socket to a node whose answers the test gives. */
final class ScriptedChannel extends Dialer.CloseableChannel {
    /** An answer after which the call stays open. */
    record NoEnd(Object reply) {}

    /** An answer that is sent as it is. Any other pong states a format, as a real one does. */
    record Verbatim(Object reply) {}

    record ThenFails(Object reply, TrixelException failure) {}

    /** The answer to a message of a stream that gets none. */
    static final Object NO_REPLY = new Object();

    /** The answer of a frozen node. */
    static final Object NEVER = new Object();

    private final Function<Object, Object> answers;

    ScriptedChannel(Function<Object, Object> answers) {
        this.answers = answers;
    }

    @Override
    public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
        return new ScriptedCall<>(!method.getType().clientSendsOneMessage());
    }

    @Override
    public String authority() {
        return "node";
    }

    @Override
    public void close() {}

    private final class ScriptedCall<Q, R> extends ClientCall<Q, R> {
        private final boolean isStream;
        private @Nullable Listener<R> listener;

        ScriptedCall(boolean isStream) {
            this.isStream = isStream;
        }

        @Override
        public void start(Listener<R> listener, Metadata headers) {
            this.listener = listener;
        }

        @Override
        @SuppressWarnings("unchecked") // Each request is answered with its method's reply.
        public void sendMessage(Q request) {
            Listener<R> caller = requireNonNull(listener, "The call has not started");
            try {
                Object answer = switch (answers.apply(request)) {
                    case Verbatim(Object reply) -> reply;
                    case Pong pong ->
                        Pong.newBuilder().setFormat(8).mergeFrom(pong).build();
                    case Object other -> other;
                };
                if (answer.equals(NEVER)) {
                    return;
                }
                if (answer instanceof NoEnd(Object reply)) {
                    caller.onMessage((R) reply);
                    return;
                }
                if (answer instanceof ThenFails(Object reply, TrixelException failure)) {
                    caller.onMessage((R) reply);
                    throw failure;
                }
                if (!answer.equals(NO_REPLY)) {
                    caller.onMessage((R) answer);
                }
                if (!isStream) {
                    caller.onClose(Status.OK, new Metadata());
                }
            } catch (TrixelException e) {
                StatusRuntimeException failure = RpcFailures.encode(e);
                caller.onClose(failure.getStatus(), failure.getTrailers());
            }
        }

        @Override
        public void request(int more) {}

        @Override
        public void cancel(String message, Throwable cause) {}

        @Override
        public void halfClose() {}
    }
}
