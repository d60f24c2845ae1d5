package org.trixel.node.rpc;

import static org.trixel.node.auth.AccessRole.PEER;
import static org.trixel.node.rpc.RpcRoutes.forPeers;

import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.AvoidRequest;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.SilenceReport;

/**
 * Keeps the {@link SiteHealth} of a site's nodes alike, with no heartbeats: a healthy site sends nothing. A node that
 * finds another silent reports it to that one's <em>confirmer</em>, the next in the site's list. If the confirmer gets no
 * answer either, it tells the site, so one node does that however many report. The verdict stands at each node only until
 * its own ping has been answered or has failed. All else a node says of itself. Thread-safe.
 */
final class HealthNews {

    private static final Logger LOG = LoggerFactory.getLogger(HealthNews.class);

    /** For the reporter, and then again for the confirmer. Together they outlast a collector's pause. */
    private static final Duration PATIENCE = Duration.ofMillis(200);

    private static final Duration BETWEEN_CHECKS = Duration.ofSeconds(1);

    /** Each verdict costs the site a round of pings, also if it is of a node that only pauses often. */
    private static final Duration BETWEEN_VERDICTS = Duration.ofSeconds(5);

    private static final Duration STALL_LIMIT = Duration.ofSeconds(20);
    private static final Duration CONFIRMER_LIMIT = Duration.ofMillis(500);
    private static final int CONFIRMERS_TRIED = 3;

    /** Cold code on one core would interleave a whole site's handshakes, and finish none in time. */
    private static final int NOTICES_AT_ONCE = 3;

    private static final int PINGS_A_SECOND_OF_A_JOINER = 20;

    private static final int URGENT_CALLS_AT_ONCE = 16;

    /** This node's own pings. */
    interface Pings {
        boolean answersWithin(Member node, Duration time);

        /** False if it does not answer. */
        boolean saysItIsJoining(Member node);

        /** Returns once the node has answered, or has become suspect. */
        void settle(Member node);
    }

    private final PeerNetwork network;
    private final SiteHealth table;
    private final Pings pings;
    private final Supplier<List<Member>> site;
    private final VerdictBackoff backoff = new VerdictBackoff(new Stopwatch()::elapsed);
    private final Map<Member, IdleTimeout> checked = new ConcurrentHashMap<>();
    private final Map<Member, IdleTimeout> confirmations = new ConcurrentHashMap<>();

    HealthNews(PeerNetwork network, SiteHealth table, Pings pings, Supplier<List<Member>> site) {
        this.network = network;
        this.table = table;
        this.pings = pings;
        this.site = site;
    }

    void route(RpcRoutes routes) {
        routes.stream(PeersGrpc.getAvoidCallerMethod(), PEER, forPeers((caller, notice, replies) -> {
            table.heard(caller, notice);
            replies.accept(Empty.getDefaultInstance());
        }));
        routes.unary(PeersGrpc.getReportSilenceMethod(), PEER, report -> {
            site.get().stream()
                    .filter(node -> node.name().equals(report.getNode()) && isOpenToDoubt(node))
                    .forEach(report.getIsConfirmed() ? this::believe : this::confirm);
            return Empty.getDefaultInstance();
        });
    }

    /** Returns when the site has been told. It also opens the connections that this node's first large job needs. */
    void announce(AvoidRequest notice) {
        tellSite(
                PeersGrpc.getAvoidCallerMethod(),
                notice,
                site.get(),
                notice.getIsStopping() ? URGENT_CALLS_AT_ONCE : NOTICES_AT_ONCE);
    }

    /** For a node of this site that was late. It does not wait. */
    void doubt(Member node) {
        if (mayJudge()
                && isOpenToDoubt(node)
                && network.fitnessOf(node) != Fitness.DOWN
                && isDue(checked, node, BETWEEN_CHECKS)) {
            Thread.startVirtualThread(() -> {
                if (isSilent(node) && mayJudge()) {
                    report(node);
                }
            });
        }
    }

    /** For a node of this site that answers before it has joined. It is asked last until it has. This does not wait. */
    void awaitJoining(Member node) {
        if (table.beginJoining(node)) {
            Thread.startVirtualThread(() -> {
                try {
                    do {
                        InterruptibleWaits.sleep(BETWEEN_CHECKS.multipliedBy(
                                Math.ceilDiv(site.get().size() + 1, PINGS_A_SECOND_OF_A_JOINER)));
                    } while (pings.saysItIsJoining(node));
                } finally {
                    table.endJoining(node);
                }
            });
        }
    }

    /** Where all nodes are late, a verdict would say nothing, and only add to their work. */
    private boolean mayJudge() {
        return !backoff.isResting() && table.hasRoomForSilence() && !network.isSiteCold();
    }

    private boolean isOpenToDoubt(Member node) {
        return !node.equals(network.self()) && !network.isSuspect(node);
    }

    private void report(Member node) {
        SilenceReport report = SilenceReport.newBuilder().setNode(node.name()).build();
        var _ = from(node, site.get()).stream()
                .filter(other -> !other.equals(node) && !other.equals(network.self()))
                .filter(other -> network.fitnessOf(other) != Fitness.DOWN)
                .limit(CONFIRMERS_TRIED)
                .anyMatch(confirmer -> tell(confirmer, PeersGrpc.getReportSilenceMethod(), report, CONFIRMER_LIMIT));
    }

    private void confirm(Member node) {
        if (!mayJudge() || !isDue(confirmations, node, BETWEEN_CHECKS)) {
            return;
        }
        Thread.startVirtualThread(() -> {
            if (isSilent(node) && mayJudge()) {
                confirmations.put(node, new IdleTimeout(BETWEEN_VERDICTS));
                LOG.info("Node {} is silent, and is asked last until it answers", node);
                tellSite(
                        PeersGrpc.getReportSilenceMethod(),
                        SilenceReport.newBuilder()
                                .setNode(node.name())
                                .setIsConfirmed(true)
                                .build(),
                        site.get().stream().filter(other -> !other.equals(node)).toList(),
                        URGENT_CALLS_AT_ONCE);
            }
        });
    }

    private void believe(Member node) {
        if (table.beginSilence(node)) {
            backoff.heardVerdict();
            Thread.startVirtualThread(() -> {
                try {
                    pings.settle(node);
                } finally {
                    table.endSilence(node);
                }
            });
        }
    }

    private boolean isSilent(Member node) {
        return !pings.answersWithin(node, network.health().stretch(PATIENCE));
    }

    private static boolean isDue(Map<Member, IdleTimeout> pauses, Member node, Duration pause) {
        IdleTimeout next = new IdleTimeout(pause);
        return pauses.merge(node, next, (last, _) -> last.isOver() ? next : last)
                .equals(next);
    }

    private <Q> void tellSite(MethodDescriptor<Q, Empty> method, Q news, List<Member> nodes, int callsAtOnce) {
        try (TaskGroup calls = new TaskGroup(callsAtOnce)) {
            // When all nodes do this at once, each is then called by few at a time.
            from(network.self(), nodes).stream()
                    .filter(node -> !network.isSuspect(node))
                    .forEach(node -> calls.start(() -> tell(node, method, news, STALL_LIMIT)));
            calls.awaitAll();
        }
    }

    private <Q> boolean tell(Member node, MethodDescriptor<Q, Empty> method, Q news, Duration stallLimit) {
        try {
            var _ = network.call(node, method, news, stallLimit);
            return true;
        } catch (TrixelException _) {
            // It is only a hint.
            return false;
        }
    }

    private static List<Member> from(Member first, List<Member> nodes) {
        List<Member> rotated = new ArrayList<>(nodes);
        Collections.rotate(rotated, -nodes.indexOf(first));
        return rotated;
    }
}
