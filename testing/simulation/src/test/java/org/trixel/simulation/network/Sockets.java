package org.trixel.simulation.network;

import static java.util.Objects.requireNonNull;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.trixel.model.federation.Member;
import org.trixel.model.user.UserNames;
import org.trixel.node.auth.Authenticator;
import org.trixel.node.auth.Principal;
import org.trixel.node.rpc.RpcRoutes;
import org.trixel.protocol.rpc.Dialer;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.security.AccessToken;
import org.trixel.protocol.v1.User;
import org.trixel.simulation.world.Host;
import org.trixel.simulation.world.World;

/**
 * The simulated transport, which replaces Netty, TLS and TCP. Everything above gRPC's call interfaces is the real code,
 * pings and failure detection included.
 */
public final class Sockets {
    record Listener(Member member, Host host, RpcRoutes routes, Authenticator authenticator) {}

    /** Sees every request and reply as it is sent. */
    public interface Tap {
        void sent(Host from, Host to, String method, Object message);
    }

    /** Sees every call as it begins, even one to a dead node. */
    public interface CallTap {
        void began(Host from, Host to, String method);
    }

    final World world;
    final Links links;
    final Set<Call<?, ?>> open = new LinkedHashSet<>();
    final List<Tap> taps = new CopyOnWriteArrayList<>();
    final Set<String> held = new HashSet<>();

    private final List<CallTap> callTaps = new CopyOnWriteArrayList<>();
    private final Map<String, Listener> listeners = new HashMap<>();
    private final Map<Host, AccessToken> tokens = new HashMap<>();
    private final Set<Host> vanished = new HashSet<>();

    public Sockets(World world, Links links) {
        this.world = world;
        this.links = links;
    }

    public void listen(Member member, Host host, RpcRoutes routes, Authenticator authenticator) {
        listeners.put(host.name(), new Listener(member, host, routes, authenticator));
    }

    /** From now on the host's calls carry a named user's token. */
    public void signIn(Host client, AccessToken token) {
        tokens.put(client, token);
    }

    /** A host that does not listen is a user's. Unless it has signed in, it has the federation's token and the operator's. */
    Principal callerOf(Host client, Authenticator callee) {
        AccessToken token = tokens.get(client);
        if (token != null) {
            return callee.authenticate(token.text(), "");
        }
        Listener node = listeners.get(client.name());
        return node == null
                ? new Principal.Client(
                        UserNames.SHARED, User.Role.OPERATOR, 0, System.currentTimeMillis(), new Stopwatch())
                : new Principal.Peer(node.member());
    }

    /** Returns what removes it. */
    public Runnable tap(Tap tap) {
        taps.add(tap);
        return () -> taps.remove(tap);
    }

    /** Returns what removes it. */
    public Runnable onCall(CallTap tap) {
        callTaps.add(tap);
        return () -> callTaps.remove(tap);
    }

    /** Requests of one kind arrive, but are not served until what this returns is run. Pings are answered. */
    public Runnable hold(String method) {
        held.add(method);
        return () -> held.remove(method);
    }

    /** @param silently as when the power fails: no socket is closed, so others must find out for themselves */
    public void kill(Host host, boolean silently) {
        host.kill();
        if (silently) {
            vanished.add(host);
        }
        List.copyOf(open).stream().filter(call -> call.involves(host)).forEach(call -> call.reset(noticeOfDeath(host)));
    }

    public Dialer dialerOf(Host caller) {
        return (address, _) -> new Dialer.CloseableChannel() {
            @Override
            public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
                Listener callee = requireNonNull(listeners.get(address));
                callTaps.forEach(tap -> tap.began(caller, callee.host(), method.getBareMethodName()));
                return new Call<>(Sockets.this, caller, callee, method, options);
            }

            @Override
            public String authority() {
                return address;
            }

            @Override
            public void close() {}
        };
    }

    /** A silent death is found by a retransmission after the restart, or at last by gRPC's keep-alive. */
    Duration noticeOfDeath(Host host) {
        return vanished.contains(host)
                ? world.dice().millis(1000, 60_000)
                : world.dice().millis(0.2, 100);
    }
}
