package org.trixel.simulation.scenario;

import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.trixel.client.TrixelClient;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.ErrorKind;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.protocol.security.AccessToken;
import org.trixel.simulation.machine.Cluster;
import org.trixel.simulation.world.Dice;
import org.trixel.simulation.world.Host;
import org.trixel.simulation.world.World;

/**
 * Runs each request in a simulated client process of its own, and checks that it ends, and that it fails only with an
 * error that is allowed at that time.
 */
final class Requests {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    /** The longest that a request may take in all, while faults last for a minute at most. */
    private static final Duration MAX_REQUEST = Duration.ofMinutes(10);

    private static final AccessToken ANY_TOKEN = new AccessToken("0".repeat(64), "");

    private final Cluster cluster;
    private final World world;
    private final Dice dice;
    private final Map<Host, CompletableFuture<Boolean>> running = new LinkedHashMap<>();
    private boolean mayFail;
    private int clients;

    Requests(Cluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.dice = world.dice();
    }

    /** Whether requests from now on may fail, so long as they say clearly that something is unavailable. */
    void tolerateFailures(boolean tolerant) {
        mayFail = tolerant;
    }

    boolean mayFail() {
        return mayFail;
    }

    List<Host> clients() {
        return List.copyOf(running.keySet());
    }

    void kill(Host client) {
        if (running.containsKey(client)) {
            cluster.sockets().kill(client, dice.chance(0.3));
            running.get(client).complete(false);
        }
    }

    void make(String kind, Object what, Consumer<TrixelClient> action) {
        make(kind, what, _ -> false, action);
    }

    /** @param isRightRefusal is asked in the client's process, at the moment of the refusal */
    void make(String kind, Object what, Predicate<ErrorCode> isRightRefusal, Consumer<TrixelClient> action) {
        Host host = new Host(
                world, "user" + ++clients, dice.pick(cluster.initialMembers().sites()));
        CompletableFuture<Boolean> ended = new CompletableFuture<>();
        running.put(host, ended);
        world.note(host, "at", host.site(), "begins", kind, what);
        host.start(() -> {
            try (TrixelClient client = new TrixelClient(
                    urlsFrom(host.site()), cluster.sockets().dialerOf(host), Optional.of(ANY_TOKEN), TIMEOUT)) {
                action.accept(client);
                world.note(host, "is done");
                world.count(kind + " done");
            } catch (TrixelException e) {
                world.note(host, "fails:", e.code().name(), e);
                boolean isRefused = isRightRefusal.test(e.code());
                world.count(kind + (isRefused ? " refused as " + e.code() : " failed"));
                world.check(
                        isRefused || (mayFail && e.code().kind() == ErrorKind.UNAVAILABLE),
                        "The %s of %s failed with %s: %s",
                        kind,
                        host,
                        e.code(),
                        e);
            }
            cluster.sockets().kill(host, false);
            ended.complete(true);
        });
        try {
            ended.get(MAX_REQUEST.toSeconds(), TimeUnit.SECONDS);
        } catch (TimeoutException | ExecutionException | InterruptedException e) {
            throw new AssertionError("The %s of %s hangs".formatted(kind, host), e);
        }
        running.remove(host);
    }

    /** For the process of a request. It begins at any node of any site. */
    TrixelClient anotherClient() {
        return new TrixelClient(
                urlsFrom(dice.pick(cluster.initialMembers().sites())),
                cluster.sockets().dialerOf(Host.current()),
                TIMEOUT);
    }

    /** Likewise, but it has only one node to ask. */
    TrixelClient clientOf(Member node) {
        return new TrixelClient(
                List.of(node.host() + ":" + node.port()), cluster.sockets().dialerOf(Host.current()), TIMEOUT);
    }

    private List<String> urlsFrom(String site) {
        return dice.shuffled(cluster.log().view().federation().members()).stream()
                .sorted(Comparator.comparing(member -> !member.site().equals(site)))
                .map(member -> member.host() + ":" + member.port())
                .toList();
    }
}
