package org.trixel.client;

import com.google.common.collect.Comparators;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.DelayTimer;
import org.trixel.protocol.rpc.Dialer;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.LocalHealth;
import org.trixel.protocol.rpc.NodeConnection;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.Pong;

/**
 * The connections to the nodes listed in {@code TRIXEL_URL}, and what is known of their health. It picks a node by a
 * {@link NodeSearch}, preferring those listed first, and stays with it until it fails or falls silent. If that node is
 * crowded, slow or overloaded, the least crowded of it and two others of its site is taken instead, as in the power of two
 * choices. Those come from a few that are drawn once, so a client never connects to many. Thread-safe.
 */
final class NodePool implements AutoCloseable {
    /** How long the first choice may take to answer a ping before the next is asked too. */
    private static final Duration MIN_HEDGE_DELAY = Duration.ofMillis(600);

    private static final Duration MAX_HEDGE_DELAY = Duration.ofMillis(2500);

    /** After this long elsewhere, the first nodes listed get another turn, since they are likely the nearest. */
    static final Duration FAILBACK_AFTER = Duration.ofMinutes(1);

    /** After an election, some nodes hear of the new leader this much later than others. */
    private static final Duration NEWS_DELAY = Duration.ofMillis(500);

    /** Once a node has fallen silent, the client is warm, and the request is late already. */
    static final Duration HURRIED_HEDGE_DELAY = Duration.ofMillis(200);

    /** Those of about four clients. A lone client keeps to the node that it lists first. */
    private static final int CROWDED_CONNECTIONS = 8;

    private static final int MAX_ALTERNATIVES = 6;
    private static final int ALTERNATIVES_ASKED = 2;
    private static final Duration BETWEEN_MOVES = Duration.ofSeconds(2);

    /** A node's standing with the catalog. */
    enum Contact {
        IN_CONTACT,
        /** It has none, while another of the nodes listed has. */
        CUT_OFF,
        /** None of them has any. */
        NO_CATALOG
    }

    /** A node, by its place in the list, and its answer to the ping by which it was chosen. */
    record Choice(int node, NodeConnection connection, Pong pong) {
        boolean isSound() {
            return NodePool.isSound(pong);
        }

        /** A node that its own site asks last is worse than any crowd. */
        int crowding() {
            return pong.getIsAskedLast() ? Integer.MAX_VALUE : pong.getClientConnections();
        }
    }

    final ReplyTimes replyTimes = new ReplyTimes();
    final DelayTimer briskTimer = new DelayTimer(HURRIED_HEDGE_DELAY.dividedBy(2));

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

    /** By site: the places from which an alternative is taken, the next first. */
    private final Map<String, List<Integer>> alternatives = new HashMap<>();

    private IdleTimeout untilNextMove = new IdleTimeout(Duration.ZERO);
    private String avoidedSite = "";
    private boolean isCold = true;

    NodePool(List<String> urls, Dialer dialer, Duration failbackAfter) {
        this.failbackAfter = failbackAfter;
        this.urls = urls.stream().map(NodePool::parse).toList();
        this.dialer = dialer;
    }

    static URI parse(String text) {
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

    String addressOf(int node) {
        return urls.get(node).getAuthority();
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
    Contact contactOf(NodeConnection node) {
        if (!says(node.ping(), Pong::getLacksCatalog)) {
            return Contact.IN_CONTACT;
        }
        List<CompletableFuture<Pong>> sample = NodeSearch.order(0, urls.size()).stream()
                .limit(NodeSearch.SAMPLE)
                .map(other -> connection(other).ping())
                .toList();
        if (sample.stream().noneMatch(ping -> says(ping, NodePool::isSound))) {
            return Contact.NO_CATALOG;
        }
        InterruptibleWaits.sleep(NEWS_DELAY);
        return says(node.ping(), Pong::getLacksCatalog) ? Contact.CUT_OFF : Contact.IN_CONTACT;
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
                Choice found = search(whenWaiting);
                // A cold client's first handshake is slow by itself. That must not send its work to a far site.
                found = isCold && found.node() != first && found.isSound() ? search(whenWaiting) : found;
                isCold = false;
                return settleAt(spreadFrom(found));
            }
            Choice last = chosen;
            return last.connection().isSilent() ? settleAt(spreadFrom(searchInAHurry(last, whenWaiting))) : last;
        } finally {
            choosing.unlock();
        }
    }

    /** For one request: the node at HOST:PORT, if it is listed, is sound, and answers promptly. */
    Optional<Choice> chooseAt(String address) {
        List<Integer> places = IntStream.range(0, urls.size())
                .filter(place -> address.equals(addressOf(place)))
                .boxed()
                .toList();
        return promptAnswersOf(places).filter(Choice::isSound).findAny();
    }

    private Stream<Choice> promptAnswersOf(List<Integer> places) {
        Queue<Choice> answers = new ConcurrentLinkedQueue<>();
        TaskGroup.tryEach(places, LocalHealth.stretch(MIN_HEDGE_DELAY, stretch()), place -> {
            NodeConnection connection = connection(place);
            answers.add(new Choice(place, connection, InterruptibleWaits.join(connection.ping())));
        });
        return answers.stream();
    }

    private Choice settleAt(Choice node) {
        chosen = node;
        first = node.node();
        chosenStretch = node.pong().getTimeoutStretch();
        sinceChosen.restart();
        return node;
    }

    private Choice search(Runnable whenWaiting) {
        return new NodeSearch(NodeSearch.order(first, urls.size()), this::connection)
                .run(choice -> !isAvoided(choice), hedgeDelay(), MAX_HEDGE_DELAY, whenWaiting);
    }

    /** The silent node is asked first, so it keeps its place if it answers before another does. */
    private Choice searchInAHurry(Choice silent, Runnable whenWaiting) {
        return new NodeSearch(NodeSearch.order(silent.node(), urls.size()), this::connection)
                .run(choice -> !isAvoided(choice), HURRIED_HEDGE_DELAY, MIN_HEDGE_DELAY, whenWaiting);
    }

    private Choice spreadFrom(Choice found) {
        return found.crowding() < CROWDED_CONNECTIONS
                ? found
                : leastCrowdedBeside(found)
                        .filter(other -> other.crowding() < found.crowding())
                        .orElse(found);
    }

    /** Asks two nodes that are listed where those of this node's site would be, and waits only briefly for them. */
    private Optional<Choice> leastCrowdedBeside(Choice node) {
        List<Integer> places = alternatives.computeIfAbsent(node.pong().getSite(), _ -> drawAlternatives(node));
        List<Integer> asked = places.stream()
                .filter(place -> place != node.node())
                .limit(ALTERNATIVES_ASKED)
                .toList();
        Collections.rotate(places, -ALTERNATIVES_ASKED);
        return promptAnswersOf(asked)
                .filter(other -> other.isSound()
                        && other.pong().getSite().equals(node.pong().getSite()))
                .min(Comparator.comparingInt(Choice::crowding));
    }

    private List<Integer> drawAlternatives(Choice node) {
        int start = Math.max(0, node.node() - node.pong().getPlaceInSite());
        List<Integer> places = IntStream.range(
                        start, Math.min(urls.size(), start + node.pong().getSiteSize()))
                .boxed()
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(places, ThreadLocalRandom.current());
        return new ArrayList<>(places.subList(0, Math.min(places.size(), MAX_ALTERNATIVES)));
    }

    /**
     * For a node that is late, or has turned a request away. Under overload every node is, so the client moves only now
     * and then, and within its site. Returns whether it is known to be at another node now.
     *
     * @param isStillSo asked once another node has answered
     */
    boolean moveBeside(Choice node, BooleanSupplier isStillSo) {
        if (!choosing.tryLock()) {
            return false;
        }
        try {
            if (node.equals(chosen) && untilNextMove.isOver()) {
                leastCrowdedBeside(node).filter(_ -> isStillSo.getAsBoolean()).ifPresent(this::settleAt);
                untilNextMove = new IdleTimeout(BETWEEN_MOVES);
            }
            return chosen != null && chosen.node() != node.node();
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
