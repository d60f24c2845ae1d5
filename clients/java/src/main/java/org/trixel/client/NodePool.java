package org.trixel.client;

import com.google.common.collect.Comparators;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.Dialer;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.NodeConnection;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.v1.Pong;

/**
 * The connections to the nodes listed in {@code TRIXEL_URL}, and what is known of their health. It picks a node by
 * hedged pings, preferring those listed first, and stays with it until a request reports that it failed. Thread-safe.
 */
final class NodePool implements AutoCloseable {
    /** How long the first choice may take to answer a ping before the next is asked too. */
    private static final Duration MIN_HEDGE_DELAY = Duration.ofMillis(600);

    private static final Duration MAX_HEDGE_DELAY = Duration.ofMillis(2500);

    /** After this long elsewhere, the first nodes listed get another turn, since they are likely the nearest. */
    static final Duration FAILBACK_AFTER = Duration.ofMinutes(1);

    /** After an election, some nodes hear of the new leader this much later than others. */
    private static final Duration NEWS_DELAY = Duration.ofMillis(500);

    /** A node's standing with the catalog. */
    enum Contact {
        IN_CONTACT,
        /** It has none, while another of the nodes listed has. */
        CUT_OFF,
        /** None of them has any. */
        NO_CATALOG
    }

    sealed interface PingOutcome {}

    /** A node, by its place in the list, and its answer to the ping by which it was chosen. */
    record Choice(int node, NodeConnection connection, Pong pong) implements PingOutcome {}

    private record Failed(Throwable failure) implements PingOutcome {}

    private final List<URI> urls;
    private final Dialer dialer;
    private final Duration failbackAfter;
    private final Map<String, NodeConnection> connections = new ConcurrentHashMap<>();
    private final ReentrantLock choosing = new ReentrantLock();
    private final Stopwatch sinceChosen = new Stopwatch();
    private volatile double chosenStretch = 1;
    private @Nullable Choice chosen;

    /** Where the next search begins. */
    private int first;

    private String avoidedSite = "";
    private boolean isCold = true;

    NodePool(List<String> urls, Dialer dialer, Duration failbackAfter) {
        this.failbackAfter = failbackAfter;
        this.urls = urls.stream().map(NodePool::parse).toList();
        this.dialer = dialer;
    }

    private static URI parse(String text) {
        try {
            URI url = new URI(text.contains("://") ? text : "https://" + text);
            if (url.getScheme().equals("https")
                    && url.getHost() != null
                    && url.getPort() > 0
                    && url.getPort() < 1 << 16) {
                return url;
            }
        } catch (URISyntaxException _) {
            // Reported below, like every other malformed address.
        }
        throw new TrixelException(
                ErrorCode.BAD_ARGUMENT, "'%s' in TRIXEL_URL is not of the form https://HOST:PORT.", text);
    }

    int size() {
        return urls.size();
    }

    /** By how much this process, or its node, is short of processor time. */
    double stretch() {
        return Math.max(chosenStretch, dialer.health().factor());
    }

    /** Pings the nodes that are listed, all of them. */
    List<CompletableFuture<Pong>> pingAll() {
        return IntStream.range(0, urls.size())
                .mapToObj(node -> connection(node).ping())
                .toList();
    }

    /** Takes a few seconds at most. A node that does not answer is taken to be in contact: its calls fail by themselves. */
    Contact contactOf(Choice node) {
        if (!says(node.connection().ping(), Pong::getLacksCatalog)) {
            return Contact.IN_CONTACT;
        }
        if (pingAll().stream().noneMatch(ping -> says(ping, NodePool::isSound))) {
            return Contact.NO_CATALOG;
        }
        InterruptibleWaits.sleep(NEWS_DELAY);
        return says(node.connection().ping(), Pong::getLacksCatalog) ? Contact.CUT_OFF : Contact.IN_CONTACT;
    }

    private static boolean says(CompletableFuture<Pong> ping, Predicate<Pong> test) {
        return InterruptibleWaits.join(ping.handle((pong, _) -> pong != null && test.test(pong)));
    }

    private static boolean isSound(Pong pong) {
        return pong.getReady() && !pong.getLacksCatalog();
    }

    /** @param whenWaiting runs now and then while no node answers, and may throw */
    Choice choose(Runnable whenWaiting) {
        choosing.lock();
        try {
            if (first != 0 && sinceChosen.elapsed().compareTo(failbackAfter) > 0) {
                first = 0;
                chosen = null;
                avoidedSite = "";
            }
            if (chosen == null) {
                Choice found = firstToAnswer(whenWaiting);
                // A cold client's first handshake is slow by itself. That must not send its work to a far site.
                chosen = isCold && found.node() != first && isSound(found.pong()) ? firstToAnswer(whenWaiting) : found;
                isCold = false;
                first = chosen.node();
                chosenStretch = chosen.pong().getTimeoutStretch();
                sinceChosen.restart();
            }
            return chosen;
        } finally {
            choosing.unlock();
        }
    }

    /** Has the next search begin after this node, unless another request has done so already. */
    void leave(Choice node, Remedy remedy) {
        choosing.lock();
        try {
            if (node.equals(chosen)) {
                avoidedSite = remedy == Remedy.ANOTHER_SITE ? node.pong().getSite() : avoidedSite;
                first = (node.node() + 1) % urls.size();
                // Or a long call that failed at the first node would fail back to it at once.
                sinceChosen.restart();
                chosen = null;
            }
        } finally {
            choosing.unlock();
        }
    }

    /**
     * Hedged pings: asks the nodes in the order listed, and ever more at once while they are silent or of no use. Prefers
     * a node that has caught up with the catalog, and is in contact with it, but does not wait long for one if another has
     * answered.
     */
    private Choice firstToAnswer(Runnable whenWaiting) {
        BlockingQueue<PingOutcome> outcomes = new LinkedBlockingQueue<>();
        List<PingOutcome> passedOver = new ArrayList<>();
        int asked = 0;
        int more = 1;
        Duration hedgeDelay = hedgeDelay();
        Stopwatch sinceAsked = new Stopwatch();
        while (passedOver.size() < urls.size()
                && !(asked == urls.size()
                        && sinceAsked.elapsed().compareTo(MAX_HEDGE_DELAY) > 0
                        && outcomes.isEmpty()
                        && passedOver.stream().anyMatch(Choice.class::isInstance))) {
            for (int last = Math.min(urls.size(), asked + more); asked < last; asked++) {
                int node = (first + asked) % urls.size();
                NodeConnection connection = connection(node);
                sinceAsked.restart();
                var _ = connection
                        .ping()
                        .whenComplete((pong, failure) -> outcomes.add(
                                failure == null ? new Choice(node, connection, pong) : new Failed(failure)));
            }
            PingOutcome outcome = InterruptibleWaits.poll(outcomes, hedgeDelay);
            if (outcome instanceof Choice choice && isSound(choice.pong()) && !isAvoided(choice)) {
                return choice;
            } else if (outcome == null) {
                whenWaiting.run();
                more = 2 * asked;
            } else {
                passedOver.add(outcome);
                more = outcome instanceof Choice choice
                                && choice.pong().getLacksCatalog()
                                && choice.pong().getReady()
                        ? 2
                        : 1;
            }
        }
        return passedOver.stream()
                .filter(Choice.class::isInstance)
                .map(Choice.class::cast)
                .min(Comparator.comparing((Choice choice) -> !isSound(choice.pong()))
                        .thenComparing(choice -> !choice.pong().getReady())
                        .thenComparingInt(choice -> Math.floorMod(choice.node() - first, urls.size())))
                .orElseThrow(() -> noneAnswered(passedOver.stream()
                        .map(outcome -> ((Failed) outcome).failure())
                        .toList()));
    }

    private boolean isAvoided(Choice choice) {
        return !avoidedSite.isEmpty() && choice.pong().getSite().equals(avoidedSite);
    }

    /**
     * A cold JVM's first handshake takes about as long as loading TLS did. On a busy machine that is seconds, and
     * asking more nodes meanwhile would only add handshakes.
     */
    private Duration hedgeDelay() {
        Stopwatch loading = new Stopwatch();
        var _ = connection(first);
        return Comparators.min(
                MAX_HEDGE_DELAY,
                Comparators.max(MIN_HEDGE_DELAY, loading.elapsed().multipliedBy(2)));
    }

    private TrixelException noneAnswered(List<Throwable> failures) {
        for (Throwable failure : failures) {
            if (failure instanceof TrixelException e && e.code().isRefusal()) {
                return e;
            }
        }
        return new TrixelException(
                ErrorCode.NODE_UNREACHABLE,
                "None of the %d nodes in TRIXEL_URL answers. %s Check that the federation is running, and can be reached from here.",
                urls.size(),
                failures.getFirst().getMessage());
    }

    private NodeConnection connection(int node) {
        URI url = urls.get(node);
        return connectionTo(url.getHost(), url.getPort());
    }

    /** Also for a node that is not listed, but that a listed one has named. */
    NodeConnection connectionTo(String host, int port) {
        return connections.computeIfAbsent(
                host + ":" + port, address -> new NodeConnection(address, host, port, dialer, () -> {}));
    }

    @Override
    public void close() {
        connections.values().forEach(NodeConnection::close);
        dialer.close();
    }
}
