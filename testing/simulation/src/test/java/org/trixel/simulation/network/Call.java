package org.trixel.simulation.network;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.trixel.model.error.TrixelException;
import org.trixel.node.auth.Authenticator;
import org.trixel.node.auth.Principal;
import org.trixel.node.rpc.RpcRoutes;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.RpcFailures;
import org.trixel.simulation.world.Host;

/**
 * Both ends of one simulated gRPC call, with its flow control, deadline and resets. Messages travel through a
 * {@link Pipe} in each direction.
 */
final class Call<Q, R> extends ClientCall<Q, R> {
    private final Sockets sockets;
    private final Host client;
    private final Host server;
    private final RpcRoutes routes;
    private final Authenticator authenticator;
    private final MethodDescriptor<Q, R> method;
    private final CallOptions options;
    private final Pipe requests;
    private final Pipe replies;
    /** Whether the server may send only what the client has asked for, as when replies fill the socket's buffers. */
    private final boolean paced;

    private @Nullable Listener<R> clientEnd;
    private ServerCall.@Nullable Listener<Q> serverEnd;
    private boolean serverIsDone;
    private final Queue<Q> arrived = new ArrayDeque<>();
    private boolean hasSent;
    private boolean broken;
    private int credit;

    Call(Sockets sockets, Host client, Sockets.Listener callee, MethodDescriptor<Q, R> method, CallOptions options) {
        this.sockets = sockets;
        this.client = client;
        this.server = callee.host();
        this.routes = callee.routes();
        this.authenticator = callee.authenticator();
        this.method = method;
        this.options = options;
        requests = new Pipe(sockets.links, client, server);
        replies = new Pipe(sockets.links, server, client);
        paced = !method.getType().serverSendsOneMessage()
                && sockets.world.dice().chance(0.25);
    }

    @Override
    public void start(Listener<R> listener, Metadata headers) {
        clientEnd = listener;
        sockets.open.add(this);
        if (options.getDeadline() != null) {
            Duration left = Duration.ofNanos(options.getDeadline().timeRemaining(TimeUnit.NANOSECONDS));
            client.after(left, () -> abandon(Status.DEADLINE_EXCEEDED));
        }
        if (!server.isAlive()) {
            reset(sockets.noticeOfDeath(server));
        }
    }

    @Override
    public void request(int more) {
        if (paced) {
            requests.send(() -> {
                credit += more;
                if (serverEnd != null) {
                    serverEnd.onReady();
                }
            });
        }
    }

    @Override
    public void sendMessage(Q request) {
        boolean isFirst = !hasSent;
        hasSent = true;
        carry(client, server, request, () -> {
            arrived.add(request);
            if (isFirst) {
                server.start(this::serve);
            } else {
                deliver();
            }
        });
    }

    @Override
    public void halfClose() {}

    @Override
    public void cancel(String message, Throwable cause) {
        abandon(Status.CANCELLED);
    }

    boolean involves(Host host) {
        return host == client || host == server;
    }

    /** Nothing more gets through, and each end learns of it by itself. */
    void reset(Duration delay) {
        broken = true;
        sockets.open.remove(this);
        client.after(delay, () -> closeClientEnd(Status.UNAVAILABLE.withDescription("reset"), new Metadata()));
        server.after(delay, this::cancelServerEnd);
    }

    private void serve() {
        while (sockets.held.contains(method.getBareMethodName())) {
            InterruptibleWaits.sleep(Duration.ofMillis(250));
        }
        Principal caller;
        try {
            caller = sockets.callerOf(client, authenticator);
            routes.roleOf(method).check(caller);
        } catch (TrixelException e) {
            RpcFailures.close(new Served(), e);
            return;
        }
        if (!serverIsDone) {
            serverEnd = routes.serve(new Served(), caller);
            deliver();
        }
    }

    private void deliver() {
        while (serverEnd != null && !serverIsDone && !arrived.isEmpty()) {
            serverEnd.onMessage(arrived.remove());
        }
    }

    private void carry(Host from, Host to, Object message, Runnable arrival) {
        if (broken) {
            return;
        }
        sockets.taps.forEach(tap -> tap.sent(from, to, method.getBareMethodName(), message));
        (from == client ? requests : replies).send(() -> {
            if (!broken && sockets.links.breaks()) {
                reset(sockets.links.delay(from, to));
            } else if (!broken) {
                arrival.run();
            }
        });
    }

    private void abandon(Status status) {
        if (clientEnd != null) {
            closeClientEnd(status.withDescription(status.getCode().name()), new Metadata());
            requests.send(this::cancelServerEnd);
        }
    }

    private void closeClientEnd(Status status, Metadata trailers) {
        if (clientEnd != null) {
            clientEnd.onClose(status, trailers);
            clientEnd = null;
        }
        forgetIfOver();
    }

    private void cancelServerEnd() {
        if (!serverIsDone && serverEnd != null) {
            serverEnd.onCancel();
        }
        serverIsDone = true;
        forgetIfOver();
    }

    private void forgetIfOver() {
        if (clientEnd == null && serverIsDone) {
            sockets.open.remove(this);
        }
    }

    private final class Served extends ServerCall<Q, R> {
        @Override
        public void sendMessage(R reply) {
            credit--;
            carry(server, client, reply, () -> {
                if (clientEnd != null) {
                    clientEnd.onMessage(reply);
                }
            });
        }

        @Override
        public void close(Status status, Metadata trailers) {
            carry(
                    server,
                    client,
                    status.isOk() ? status : status.asException(trailers),
                    () -> closeClientEnd(status, trailers));
            serverIsDone = true;
            forgetIfOver();
        }

        @Override
        public boolean isReady() {
            return !serverIsDone && (!paced || credit > 0);
        }

        @Override
        public boolean isCancelled() {
            return serverIsDone;
        }

        @Override
        public MethodDescriptor<Q, R> getMethodDescriptor() {
            return method;
        }

        @Override
        public void request(int more) {}

        @Override
        public void sendHeaders(Metadata headers) {}
    }
}
