package org.trixel.node.rpc;

import static com.google.common.base.Preconditions.checkState;

import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.node.auth.AccessRole;
import org.trixel.node.auth.AuthInterceptor;
import org.trixel.node.auth.Principal;
import org.trixel.node.rpc.admission.RequestClass;

/**
 * A node's routing table: for each RPC method, the handler that answers it and the {@link Route} that a call must
 * pass. Each part of the node registers its own methods before the node starts to serve. A route cannot be registered
 * without a role, and {@link AuthInterceptor} checks every incoming call against this table. Thread-safe.
 */
public final class RpcRoutes {
    /** By the method's full name. */
    private final Map<String, Registered> routes = new ConcurrentHashMap<>();

    private volatile IntSupplier clientConnections = () -> 0;

    private volatile Consumer<Principal> callerCheck = _ -> {};
    private volatile boolean refusesJobs;
    private volatile CallObserver observer = (_, _, _) -> {};

    /** Answers one request. It runs on its own thread, which is interrupted if the caller goes away. */
    public interface Handler<Q, R> {
        /** @param replies blocks while the caller is not keeping up; for one thread at a time */
        void handle(Principal caller, Q request, Consumer<R> replies);
    }

    /** A {@link Handler} that needs to know which node asks. See {@link #forPeers}. */
    public interface PeerHandler<Q, R> {
        void handle(Member caller, Q request, Consumer<R> replies);
    }

    private sealed interface Registered {
        Route<?> route();
    }

    private record SingleRequest<Q, R>(Route<Q> route, Handler<Q, R> handler) implements Registered {}

    private record Duplex<Q, R>(Route<Q> route, BiConsumer<Principal, DuplexStream<Q, R>> handler)
            implements Registered {}

    private record External(Route<?> route) implements Registered {}

    /** Adapts a handler for a route whose role is {@link AccessRole#PEER}. */
    public static <Q, R> Handler<Q, R> forPeers(PeerHandler<Q, R> handler) {
        return (caller, request, replies) -> {
            if (!(caller instanceof Principal.Peer(Member member))) {
                throw new IllegalStateException("A handler for peers was registered for " + caller);
            }
            handler.handle(member, request, replies);
        };
    }

    /** Registers a method with one request and any number of replies. */
    public <Q, R> Route<Q> stream(MethodDescriptor<Q, R> method, AccessRole role, Handler<Q, R> handler) {
        Route<Q> route = new Route<>(role);
        routes.put(method.getFullMethodName(), new SingleRequest<>(route, handler));
        return route;
    }

    /** Registers a method with one request and one reply, which does not depend on who asks. */
    public <Q, R> Route<Q> unary(MethodDescriptor<Q, R> method, AccessRole role, Function<Q, R> answer) {
        return stream(method, role, (_, request, replies) -> replies.accept(answer.apply(request)));
    }

    /** Registers a method with one request and one reply, which depends on who asks. */
    public <Q, R> Route<Q> unaryFor(
            MethodDescriptor<Q, R> method, AccessRole role, BiFunction<Principal, Q, R> answer) {
        return stream(method, role, (caller, request, replies) -> replies.accept(answer.apply(caller, request)));
    }

    /** Registers a method that shows settings to any client, and changes them only for an operator. */
    public <Q, R> Route<Q> settings(MethodDescriptor<Q, R> method, Predicate<Q> isChange, Function<Q, R> answer) {
        return stream(method, AccessRole.CLIENT, (caller, request, replies) -> {
            if (isChange.test(request)) {
                AccessRole.OPERATOR.check(caller);
            }
            replies.accept(answer.apply(request));
        });
    }

    /** Registers a method that streams both ways. Its handler runs as a {@link Handler} does. */
    public <Q, R> Route<Q> duplex(
            MethodDescriptor<Q, R> method, AccessRole role, BiConsumer<Principal, DuplexStream<Q, R>> handler) {
        Route<Q> route = new Route<>(role);
        routes.put(method.getFullMethodName(), new Duplex<>(route, handler));
        return route;
    }

    /** Registers only the role of a method that has a gRPC listener of its own, as the catalog's methods do. */
    public void external(MethodDescriptor<?, ?> method, AccessRole role) {
        routes.put(method.getFullMethodName(), new External(new Route<>(role)));
    }

    /** Has the replies of a method that is registered already pass through a function, from now on. */
    public <Q, R> void amend(MethodDescriptor<Q, R> method, BiFunction<Principal, Q, UnaryOperator<R>> amendment) {
        SingleRequest<Q, R> plain = singleRequest(method);
        Handler<Q, R> amended = (caller, request, replies) -> {
            UnaryOperator<R> change = amendment.apply(caller, request);
            plain.handler().handle(caller, request, reply -> replies.accept(change.apply(reply)));
        };
        routes.put(method.getFullMethodName(), new SingleRequest<>(plain.route(), amended));
    }

    /** A handler may catch up with the catalog, and learn that its caller is revoked. So this precedes each reply of a read. */
    public void checkCallersAgainBy(Consumer<Principal> check) {
        callerCheck = check;
    }

    /** For a node that is about to stop. Clients take their jobs to another. */
    public void refuseJobs() {
        refusesJobs = true;
    }

    public void observeCalls(CallObserver observer) {
        this.observer = observer;
    }

    /** For the server, which is built after the handlers. */
    public void countClientsBy(IntSupplier connections) {
        clientConnections = connections;
    }

    public int clientConnections() {
        return clientConnections.getAsInt();
    }

    /** @throws IllegalStateException if the method has not been registered */
    public AccessRole roleOf(MethodDescriptor<?, ?> method) {
        return registered(method).route().role();
    }

    /** A call from another site names its own method, which may be unknown here. */
    public RequestClass classOf(String fullMethodName) {
        Registered found = routes.get(fullMethodName);
        return found == null ? RequestClass.PEER_CALL : found.route().requestClass();
    }

    /** Begins to answer an incoming call, whose caller the method's role has admitted. */
    @SuppressWarnings("unchecked") // Each handler was put under a method of its own types.
    public <Q, R> ServerCall.Listener<Q> serve(ServerCall<Q, R> call, Principal caller) {
        MethodDescriptor<Q, R> method = call.getMethodDescriptor();
        if (registered(method) instanceof Duplex<?, ?> found) {
            Duplex<Q, R> duplex = (Duplex<Q, R>) found;
            return new ServedDuplexCall<>(
                    call,
                    duplex.route()::check,
                    stream -> observer.observe(method, () -> duplex.handler().accept(caller, stream)));
        }
        return new ServedCall<>(call, caller, (_, request, replies) -> answer(caller, method, request, replies));
    }

    /** Answers a request on this thread, if it passes its route's checks. */
    public <Q, R> void answer(Principal caller, MethodDescriptor<Q, R> method, Q request, Consumer<R> replies) {
        SingleRequest<Q, R> single = singleRequest(method);
        observer.observe(method, () -> {
            single.route().role().check(caller);
            if (refusesJobs
                    && single.route().requestClass() == RequestClass.JOB
                    && !(caller instanceof Principal.Peer)) {
                throw new TrixelException(ErrorCode.NODE_UNREACHABLE, "This node is stopping.");
            }
            Consumer<R> checked = single.route().isChange()
                    ? replies
                    : reply -> {
                        callerCheck.accept(caller);
                        replies.accept(reply);
                    };
            single.route().answer(caller, request, () -> single.handler().handle(caller, request, checked));
        });
    }

    /** Answers a node's request on this thread. Only for the methods that nodes ask of each other, which admit any peer. */
    public <Q, R> void answerPeer(Member caller, MethodDescriptor<Q, R> method, Q request, Consumer<R> replies) {
        observer.observe(
                method, () -> singleRequest(method).handler().handle(new Principal.Peer(caller), request, replies));
    }

    @SuppressWarnings("unchecked") // Each handler was put under a method of its own types.
    private <Q, R> SingleRequest<Q, R> singleRequest(MethodDescriptor<Q, R> method) {
        Registered found = registered(method);
        checkState(found instanceof SingleRequest, "%s has no handler for single requests", method.getFullMethodName());
        return (SingleRequest<Q, R>) found;
    }

    private Registered registered(MethodDescriptor<?, ?> method) {
        Registered found = routes.get(method.getFullMethodName());
        if (found == null) {
            throw new IllegalStateException("No route is registered for " + method.getFullMethodName());
        }
        return found;
    }
}
