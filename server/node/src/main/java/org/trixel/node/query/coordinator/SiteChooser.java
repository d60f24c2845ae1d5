package org.trixel.node.query.coordinator;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.node.query.plan.CostEstimate;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.Pong;

/**
 * Load balancing between sites: it says which other site may compute a chunk of a large job. An idle site takes a share of
 * a long job, and a much quieter one takes chunks off a site that is busy. Its merger has the tiles scanned there, so only
 * the finished chunk crosses the link. A site's load is the number of large jobs that take turns at one of its nodes,
 * learnt by pinging it. One node can stand for its site, since large jobs spread over all of a site's nodes. Thread-safe.
 */
public final class SiteChooser {
    /** Large jobs under way. Below this a site is not busy, and asks no other. */
    static final int BUSY = 4;

    /** The job itself may be one. */
    private static final int MAX_JOBS_IF_IDLE = 1;

    /** A result that costs fewer cells than this for each byte is computed here faster than it crosses a link. */
    private static final int MIN_CELLS_A_BYTE = 100;

    private static final Duration BETWEEN_ASKING = Duration.ofMillis(500);
    private static final Duration TOO_OLD = Duration.ofSeconds(5);

    private record Offer(Member node, int queue, Stopwatch age) {}

    private final PeerNetwork network;
    private final Supplier<List<Member>> members;
    private final IntSupplier ownQueue;
    private final JobLimits limits;
    private final Executor background;
    private final Map<String, Offer> offers = new TreeMap<>();
    private final Stopwatch sinceAsking = new Stopwatch();
    private int rounds;

    public SiteChooser(
            PeerNetwork network,
            Supplier<List<Member>> members,
            IntSupplier ownQueue,
            JobLimits limits,
            Executor background) {
        this.network = network;
        this.members = members;
        this.ownQueue = ownQueue;
        this.limits = limits;
        this.background = background;
    }

    int largeJobsHere() {
        return ownQueue.getAsInt();
    }

    /** Waits for the site's answer. */
    boolean isIdle(String site) {
        return network.peersAt(site).stream()
                .findFirst()
                .flatMap(this::ask)
                .filter(pong -> pong.getLargeJobsWaiting() <= MAX_JOBS_IF_IDLE)
                .isPresent();
    }

    /**
     * Returns a merger at a quieter site, if offloading pays. Never waits: it goes by the sites' last reported loads.
     */
    synchronized Optional<Member> mergerFor(CostEstimate job) {
        int queue = ownQueue.getAsInt();
        if (queue < BUSY || !pays(job)) {
            return Optional.empty();
        }
        askIfDue();
        Optional<Offer> best = offers.values().stream()
                .filter(offer -> 2 * offer.queue < queue
                        && offer.age.elapsed().compareTo(TOO_OLD) < 0
                        && !network.isSuspect(offer.node))
                .min(Comparator.comparingInt(Offer::queue));
        // Each chunk counts against its site at once, or all would rush to the one that was idle a moment ago.
        best.ifPresent(offer -> note(new Offer(offer.node, offer.queue + 1, offer.age)));
        return best.map(Offer::node);
    }

    /**
     * Offloading must never be what takes a job past its limit, even if the other site lacks tiles or a chunk is
     * redone.
     */
    private boolean pays(CostEstimate job) {
        return job.cells() / MIN_CELLS_A_BYTE >= job.resultBytes()
                && job.resultBytes() + job.crossSiteBytes(1) <= limits.crossSiteBytes() / 2;
    }

    /** Another node of each site every time, so that they take turns at merging. */
    private void askIfDue() {
        if (rounds > 0 && sinceAsking.elapsed().compareTo(BETWEEN_ASKING) < 0) {
            return;
        }
        sinceAsking.restart();
        int turn = rounds++ + network.self().name().hashCode();
        List<Member> far = members.get().stream()
                .filter(node -> !network.isAtThisSite(node) && !network.isSuspect(node))
                .toList();
        far.stream().map(Member::site).distinct().forEach(site -> {
            List<Member> nodes =
                    far.stream().filter(node -> node.site().equals(site)).toList();
            background.execute(() -> {
                Member node = nodes.get(Math.floorMod(turn, nodes.size()));
                ask(node)
                        .filter(pong -> !pong.getIsAskedLast())
                        .ifPresent(pong -> note(new Offer(node, pong.getLargeJobsWaiting(), new Stopwatch())));
            });
        });
    }

    /** Empty if it cannot take work now. What its site said last then grows too old by itself. */
    private Optional<Pong> ask(Member node) {
        try {
            return Optional.of(network.call(node, ClientsGrpc.getPingMethod(), Empty.getDefaultInstance()))
                    .filter(pong -> pong.getReady() && !pong.getLacksCatalog());
        } catch (TrixelException _) {
            return Optional.empty();
        }
    }

    private synchronized void note(Offer offer) {
        offers.put(offer.node.site(), offer);
    }
}
