package org.trixel.client;

import com.google.common.collect.Comparators;
import io.grpc.MethodDescriptor;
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
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.Dialer;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.LocalHealth;
import org.trixel.protocol.rpc.NodeConnection;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.Committed;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.Pong;
import org.trixel.protocol.v1.RetainRequest;

/**
 * Client-side failover over the nodes listed in {@code TRIXEL_URL}; every request of a {@link TrixelClient} goes
 * through here. It picks a node by hedged pings, preferring those listed first, and stays with it while it answers.
 * When a request fails in a way that another node might not, it is repeated at the next, until the user's timeout
 * passes without progress. Every request of the protocol is safe to repeat. Thread-safe.
 */
final class FailoverNodes implements AutoCloseable {
    /** How long one node may wait for the catalog or for copies, at first and at most: it may be the one cut off. */
    private static final Duration MIN_TRY = Duration.ofSeconds(4);

    private static final Duration MAX_TRY = Duration.ofSeconds(10);
    /** How long the first choice may take to answer a ping before the next is asked too. */
    private static final Duration MIN_HEDGE_DELAY = Duration.ofMillis(600);

    private static final Duration MAX_HEDGE_DELAY = Duration.ofMillis(2500);

    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);

    /** After this long elsewhere, the first nodes listed get another turn, since they are likely the nearest. */
    private static final Duration FAILBACK_AFTER = Duration.ofMinutes(1);

    /**
     * A node that is lost later than this into a call has wasted the request's time, in its queue or by freezing.
     * Quicker failures count against the timeout, or they could go on for ever.
     */
    private static final Duration SLOW_FAILURE = Duration.ofSeconds(2);

    /** So could slow ones. Without progress in between, one is forgiven for each listed node, or this many if more. */
    private static final int MIN_SLOW_FAILURES_FORGIVEN = 3;

    private final List<URI> urls;
    private final Dialer dialer;
    private final Duration failbackAfter;
    private final Map<Integer, NodeConnection> connections = new ConcurrentHashMap<>();
    private final ReentrantLock choosing = new ReentrantLock();
    private final Stopwatch sinceChosen = new Stopwatch();
    private final AtomicLong seenVersion = new AtomicLong();
    private volatile double currentStretch = 1;
    private int current;
    private String currentSite = "";
    private String avoidedSite = "";
    private boolean currentAnswers;
    private boolean hasSearched;

    FailoverNodes(List<String> urls, Dialer dialer) {
        this(urls, dialer, FAILBACK_AFTER);
    }

    FailoverNodes(List<String> urls, Dialer dialer, Duration failbackAfter) {
        this.failbackAfter = failbackAfter;
        this.urls = urls.stream().map(FailoverNodes::parse).toList();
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

    /** @param request made anew for each try, from the milliseconds that the node may wait */
    <Q, R> R call(MethodDescriptor<Q, R> method, LongFunction<Q> request, Duration timeout) {
        IdleTimeout idleTimeout = new IdleTimeout(timeout);
        List<R> replies = new ArrayList<>();
        withFailover(idleTimeout, node -> node.stream(method, request.apply(millisForTry(idleTimeout)), replies::add));
        return replies.getLast();
    }

    interface WriteRequest<Q> {
        Q make(long timeoutMillis, long seenVersion);
    }

    /**
     * As {@link #call}, for a write that the catalog refuses if it would undo one newer than its {@code seen_version}.
     * Only this loop raises that version, so a request that outlives it can overwrite nothing that came later.
     */
    <Q> Committed write(MethodDescriptor<Q, Committed> method, WriteRequest<Q> request, Duration timeout) {
        IdleTimeout idleTimeout = new IdleTimeout(timeout);
        for (boolean isFirstTry = true; ; isFirstTry = false) {
            try {
                Committed reply = call(
                        method,
                        millis -> request.make(millis, seenVersion.get()),
                        isFirstTry ? timeout : idleTimeout.left());
                noteVersion(reply.getVersion());
                return reply;
            } catch (TrixelException e) {
                if (isFirstTry) {
                    // A stale version is no sign of contention, and is worth a second try however long the first took.
                    idleTimeout.progressed();
                }
                if (e.code() != ErrorCode.WRITE_CONFLICT || idleTimeout.isOver()) {
                    throw e;
                }
                noteVersion(call(ClientsGrpc.getPingMethod(), _ -> Empty.getDefaultInstance(), idleTimeout.left())
                        .getVersion());
            }
        }
    }

    /**
     * Optimistic concurrency control, for a write that names the state which it has just read. Only this loop reads again,
     * so a request that outlives it can undo nothing that came later.
     */
    static <R> R untilNoConflict(Duration timeout, Supplier<R> readAndWrite) {
        IdleTimeout conflicts = new IdleTimeout(timeout);
        for (boolean isFirstTry = true; ; isFirstTry = false) {
            try {
                return readAndWrite.get();
            } catch (TrixelException e) {
                if (isFirstTry) {
                    // A try at a node that then failed may itself have been the change, however long that took.
                    conflicts.progressed();
                }
                if (e.code() != ErrorCode.WRITE_CONFLICT || conflicts.isOver()) {
                    throw e;
                }
            }
        }
    }

    /** Notes a version that a node has reported, for the {@code seen_version} of later writes. */
    void noteVersion(long version) {
        seenVersion.accumulateAndGet(version, Math::max);
    }

    /**
     * How long a node may wait during one try. A node that is short of processor time gets longer: it is slow rather
     * than cut off, and the next one would only repeat its work.
     */
    long millisForTry(IdleTimeout idleTimeout) {
        double stretch = currentStretch;
        long millis = Math.clamp(
                idleTimeout.waited().toMillis(),
                LocalHealth.stretch(MIN_TRY, stretch).toMillis(),
                LocalHealth.stretch(MAX_TRY, stretch).toMillis());
        return Math.clamp(idleTimeout.left().toMillis(), 1, millis);
    }

    /** By how much this process, or its node, is short of processor time. */
    double stretch() {
        return Math.max(currentStretch, dialer.health().factor());
    }

    /** Repeats an attempt, at one node after another, for as long as its failures may be that node's own. */
    void withFailover(IdleTimeout idleTimeout, Consumer<NodeConnection> attempt) {
        withFailover(idleTimeout, _ -> idleTimeout.isOver(), attempt);
    }

    /** @param givesUpAfter asked after each such failure, in place of whether the timeout is over */
    void withFailover(IdleTimeout idleTimeout, Predicate<ErrorCode> givesUpAfter, Consumer<NodeConnection> attempt) {
        TrixelException mostTelling = null;
        int forgiven = 0;
        while (true) {
            int node = -1;
            Stopwatch tried = new Stopwatch();
            try {
                node = choose();
                if (mostTelling == null) {
                    // A cold client may take seconds to find a node, which would leave the first try no time.
                    idleTimeout.progressed();
                }
                tried.restart();
                attempt.accept(connection(node));
                return;
            } catch (TrixelException e) {
                if (!mayDifferElsewhere(e.code())) {
                    throw e;
                }
                mostTelling =
                        mostTelling == null || isMoreInformative(e, mostTelling, tried.elapsed()) ? e : mostTelling;
                if (hasProgressedDuring(tried, idleTimeout)) {
                    forgiven = 0;
                }
                if (node >= 0
                        && e.code() == ErrorCode.NODE_UNREACHABLE
                        && tried.elapsed().compareTo(SLOW_FAILURE) > 0
                        && forgiven++ < Math.max(MIN_SLOW_FAILURES_FORGIVEN, urls.size())) {
                    idleTimeout.progressed();
                }
                if (givesUpAfter.test(e.code())) {
                    throw mostTelling;
                }
                failOver(node, e.code());
                InterruptibleWaits.sleep(RETRY_PAUSE);
            }
        }
    }

    private static boolean hasProgressedDuring(Stopwatch tried, IdleTimeout idleTimeout) {
        return tried.elapsed().compareTo(idleTimeout.waited()) > 0;
    }

    /** The last try may leave the catalog only a moment to answer in. That must not hide an earlier cause. */
    private static boolean isMoreInformative(TrixelException latest, TrixelException earlier, Duration tried) {
        boolean wasHurried = latest.code() == ErrorCode.CATALOG_UNAVAILABLE && tried.compareTo(SLOW_FAILURE) < 0;
        return latest.code() != ErrorCode.NODE_UNREACHABLE
                && !(wasHurried && earlier.code() != ErrorCode.NODE_UNREACHABLE);
    }

    private static boolean mayDifferElsewhere(ErrorCode code) {
        return code == ErrorCode.NODE_UNREACHABLE
                || code == ErrorCode.CATALOG_UNAVAILABLE
                || code == ErrorCode.OVERLOADED
                || code == ErrorCode.TOO_FEW_COPIES
                || code == ErrorCode.DISK_FULL;
    }

    /** Whether this node cannot reach the catalog, while another of those listed can. It may take a while to tell. */
    boolean isCutOff(NodeConnection node) {
        if (reachesCatalog(node)) {
            return false;
        }
        try (TaskGroup probes = new TaskGroup(urls.size())) {
            List<Future<Boolean>> answers = IntStream.range(0, urls.size())
                    .mapToObj(other -> probes.compute(() -> reachesCatalog(connection(other))))
                    .toList();
            return answers.stream().anyMatch(InterruptibleWaits::join) && !reachesCatalog(node);
        }
    }

    private boolean reachesCatalog(NodeConnection node) {
        // Any read that must be up to date will do, and the retention policy is the smallest.
        RetainRequest read = RetainRequest.newBuilder()
                .setTimeoutMillis(LocalHealth.stretch(MIN_TRY, currentStretch).toMillis())
                .build();
        try {
            node.stream(ClientsGrpc.getRetainMethod(), read, _ -> {});
            return true;
        } catch (TrixelException _) {
            return false;
        }
    }

    /** Pings the nodes that are listed, all of them. */
    List<CompletableFuture<Pong>> pingAll() {
        return IntStream.range(0, urls.size())
                .mapToObj(node -> connection(node).ping())
                .toList();
    }

    private int choose() {
        choosing.lock();
        try {
            if (current != 0 && sinceChosen.elapsed().compareTo(failbackAfter) > 0) {
                current = 0;
                currentAnswers = false;
                avoidedSite = "";
            }
            if (!currentAnswers) {
                Answered chosen = hasSearched ? firstToAnswer() : firstSearch();
                if (chosen.node() != current && currentSite.isEmpty()) {
                    // A cold client's first handshake is slow by itself. That must not send its work to a far site.
                    chosen = firstToAnswer();
                }
                current = chosen.node();
                currentSite = chosen.pong().getSite();
                currentStretch = chosen.pong().getTimeoutStretch();
                noteVersion(chosen.pong().getVersion());
                sinceChosen.restart();
                currentAnswers = true;
            }
            return current;
        } finally {
            choosing.unlock();
        }
    }

    /** On a busy machine a cold JVM may spend the pings' deadlines on its own start. That says nothing of the nodes. */
    private Answered firstSearch() {
        hasSearched = true;
        Stopwatch searched = new Stopwatch();
        try {
            return firstToAnswer();
        } catch (TrixelException e) {
            if (e.code() != ErrorCode.NODE_UNREACHABLE || searched.elapsed().compareTo(SLOW_FAILURE) < 0) {
                throw e;
            }
            return firstToAnswer();
        }
    }

    private void failOver(int node, ErrorCode reason) {
        choosing.lock();
        try {
            if (node == current && currentAnswers) {
                // A node that answers but cannot reach the others is likely cut off along with its whole site.
                boolean isNodesOwn = reason == ErrorCode.NODE_UNREACHABLE || reason == ErrorCode.OVERLOADED;
                avoidedSite = isNodesOwn ? avoidedSite : currentSite;
                current = (current + 1) % urls.size();
                // Or a long call that failed at the first node would fail back to it at once.
                sinceChosen.restart();
                currentAnswers = false;
            }
        } finally {
            choosing.unlock();
        }
    }

    private sealed interface PingOutcome {}

    private record Answered(int node, Pong pong) implements PingOutcome {}

    private record Failed(Throwable failure) implements PingOutcome {}

    /**
     * Hedged pings: asks the nodes in the order listed, and ever more at once while they are silent. Prefers a node
     * that has caught up with the catalog.
     */
    private Answered firstToAnswer() {
        BlockingQueue<PingOutcome> outcomes = new LinkedBlockingQueue<>();
        List<PingOutcome> passedOver = new ArrayList<>();
        int asked = 0;
        int more = 1;
        Duration hedgeDelay = hedgeDelay();
        while (passedOver.size() < urls.size()) {
            for (int last = Math.min(urls.size(), asked + more); asked < last; asked++) {
                int node = (current + asked) % urls.size();
                var _ = connection(node)
                        .ping()
                        .whenComplete((pong, failure) ->
                                outcomes.add(failure == null ? new Answered(node, pong) : new Failed(failure)));
            }
            PingOutcome outcome = InterruptibleWaits.poll(outcomes, hedgeDelay);
            more = outcome == null ? 2 * asked : 1;
            if (outcome instanceof Answered answered
                    && answered.pong().getReady()
                    && !answered.pong().getSite().equals(avoidedSite)) {
                return answered;
            } else if (outcome != null) {
                passedOver.add(outcome);
            }
        }
        return passedOver.stream()
                .filter(Answered.class::isInstance)
                .map(Answered.class::cast)
                .min(Comparator.comparing(outcome -> !outcome.pong().getReady()))
                .orElseThrow(() -> noneAnswered(passedOver.stream()
                        .map(outcome -> ((Failed) outcome).failure())
                        .toList()));
    }

    /**
     * A cold JVM's first handshake takes about as long as loading TLS did. On a busy machine that is seconds, and
     * asking more nodes meanwhile would only add handshakes.
     */
    private Duration hedgeDelay() {
        Stopwatch loading = new Stopwatch();
        var _ = connection(current);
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
        return connections.computeIfAbsent(
                node, _ -> new NodeConnection(url.getAuthority(), url.getHost(), url.getPort(), dialer, () -> {}));
    }

    @Override
    public void close() {
        connections.values().forEach(NodeConnection::close);
        dialer.close();
    }
}
