package org.trixel.node.rpc;

import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.trixel.model.federation.Member;

/** Which code answers which call. Filled before the node starts to serve. */
public final class RpcRoutes {
    private final Map<MethodDescriptor<?, ?>, Handler<?, ?>> handlers = new ConcurrentHashMap<>();
    private final Map<MethodDescriptor<?, ?>, Consumer<?>> duplexHandlers = new ConcurrentHashMap<>();

    /** Runs on its own thread, which is interrupted if the caller goes away. */
    public interface Handler<Q, R> {
        /**
         * @param caller the node that asks, or this node if a client asks
         * @param replies blocks while the caller is not keeping up; for one thread at a time
         */
        void handle(Member caller, Q request, Consumer<R> replies);
    }

    public <Q, R> void stream(MethodDescriptor<Q, R> method, Handler<Q, R> handler) {
        handlers.put(method, handler);
    }

    public <Q, R> void unary(MethodDescriptor<Q, R> method, Function<Q, R> answer) {
        stream(method, (_, request, replies) -> replies.accept(answer.apply(request)));
    }

    /** For a call that streams both ways. Its handler runs as a {@link Handler} does. */
    public <Q, R> void duplex(MethodDescriptor<Q, R> method, Consumer<DuplexStream<Q, R>> handler) {
        duplexHandlers.put(method, handler);
    }

    /** Begins to answer an incoming call. */
    @SuppressWarnings("unchecked") // Each handler was put under a method of its own types.
    public <Q, R> ServerCall.Listener<Q> serve(ServerCall<Q, R> call, Member caller) {
        MethodDescriptor<Q, R> method = call.getMethodDescriptor();
        return duplexHandlers.containsKey(method)
                ? new ServedDuplexCall<>(call, (Consumer<DuplexStream<Q, R>>) duplexHandlers.get(method))
                : new ServedCall<>(call, caller, handlerOf(method));
    }

    @SuppressWarnings("unchecked") // Each handler was put under a method of its own types.
    public <Q, R> Handler<Q, R> handlerOf(MethodDescriptor<Q, R> method) {
        return (Handler<Q, R>) Objects.requireNonNull(handlers.get(method), method.getFullMethodName());
    }
}
