package org.trixel.node.wan;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.protocol.rpc.Dialer;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.NodeConnection;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.v1.Pong;

/**
 * Measures the round trip to one site for its {@link WanLink}: continually while this node sends there, and seldom
 * otherwise. It pings a few nodes at once and takes the first answer, so that a busy or dead node is not mistaken for a
 * congested link.
 */
final class RoundTripProbe implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RoundTripProbe.class);
    private static final int NODES_ASKED = 3;
    private static final Duration BETWEEN_REPORTS = Duration.ofMinutes(1);

    private final Supplier<List<Member>> site;
    private final WanLink link;
    private final LocalLatency lag;
    private final Dialer dialer;
    private final Map<Member, NodeConnection> connections = new HashMap<>();
    private final Stopwatch sinceReport = new Stopwatch();
    private final Thread thread;
    private int firstAsked;

    RoundTripProbe(Supplier<List<Member>> site, WanLink link, LocalLatency lag, Dialer dialer) {
        this.site = site;
        this.link = link;
        this.lag = lag;
        this.dialer = dialer;
        firstAsked = ThreadLocalRandom.current().nextInt(1 << 16);
        thread = Thread.startVirtualThread(this::run);
    }

    private void run() {
        try {
            while (true) {
                measure();
                reportIfDue();
                while (!link.isPingDue()) {
                    link.awaitPingDue();
                }
            }
        } catch (TrixelException _) {
            // The node is stopping.
            connections.values().forEach(NodeConnection::close);
        }
    }

    private void measure() {
        BlockingQueue<Pong> answers = new LinkedBlockingQueue<>();
        List<Member> nodes = site.get();
        link.pinged();
        for (int step = 0; step < Math.min(NODES_ASKED, nodes.size()); step++) {
            var _ = connection(nodes.get((firstAsked + step) % nodes.size()))
                    .pingAnew()
                    .thenAccept(answers::add);
        }
        Pong first = InterruptibleWaits.poll(answers, WanLink.MAX_ROUND);
        if (first == null) {
            link.unanswered();
            firstAsked = (firstAsked + NODES_ASKED) % Math.max(1, nodes.size());
        } else {
            link.answered(lag.read(), Duration.ofNanos(first.getLagNanos()));
        }
    }

    /** Tells an operator whether it is the link that a slow load or repair waits for. */
    private void reportIfDue() {
        if (sinceReport.elapsed().compareTo(BETWEEN_REPORTS) >= 0) {
            String name = site.get().stream().map(Member::site).findFirst().orElse("");
            link.report(sinceReport.elapsed()).forEach(words -> LOG.info("The link to {} holds back {}", name, words));
            sinceReport.restart();
        }
    }

    private NodeConnection connection(Member node) {
        return connections.computeIfAbsent(
                node, _ -> new NodeConnection(node.name(), node.host(), node.port(), dialer, () -> {}));
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
