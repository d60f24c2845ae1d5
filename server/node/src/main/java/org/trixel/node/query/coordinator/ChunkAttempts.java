package org.trixel.node.query.coordinator;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.node.rpc.Fitness;
import org.trixel.node.rpc.Gateways;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.ScatterGather;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.Obstacle;

/**
 * Hedged requests for one chunk. The first attempt goes down the list of mergers, and may wait for tiles. Whenever its
 * merger is late, is down or gets nowhere, another node of this site tries beside it, one at a time and ever more seldom.
 * If this site lacks the tiles, a very late merger's own neighbours take every other turn. A hedge waits for no tile.
 * Whichever sends all of the chunk wins.
 */
final class ChunkAttempts {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
    private static final Duration QUIET = Duration.ofMillis(200);
    private static final Duration STANDSTILL = Duration.ofSeconds(4);
    private static final Duration PING_LIMIT = Duration.ofSeconds(5);

    private record Ending(boolean isHedge, boolean hasWon, Optional<RuntimeException> failure) {}

    private final PeerNetwork network;
    private final List<Member> owners;
    private final ChunkWatch watch;
    private final Duration timeout;
    private final Duration standstill;
    private final BlockingQueue<Ending> endings = new LinkedBlockingQueue<>();
    private final Set<Member> doubted = new HashSet<>();
    private volatile Member first;
    private volatile MergerPlacement.Terms terms = MergerPlacement.Terms.WITHIN_SITE;
    private volatile boolean hasAskedHere;
    private IdleTimeout pause = new IdleTimeout(Duration.ZERO);
    private int hedges;
    private boolean isBrief;

    /** @param timeout zero for a chunk that is only kept, whose merger gives no signs */
    ChunkAttempts(PeerNetwork network, List<Member> owners, ChunkWatch watch, Duration timeout) {
        this.network = network;
        this.owners = owners;
        this.watch = watch;
        this.timeout = timeout;
        first = network.self();
        standstill = Comparators.min(STANDSTILL, Comparators.max(timeout.dividedBy(3), STANDSTILL.dividedBy(2)));
    }

    /** For a small job's chunk. */
    ChunkAttempts briefIf(boolean isBrief) {
        this.isBrief = isBrief;
        return this;
    }

    /** For the first attempt, before each of its calls. */
    void firstAsks(Member merger, MergerPlacement.Terms ofAHedge) {
        hasAskedHere |= network.isAtThisSite(merger);
        first = merger;
        terms = ofAHedge;
    }

    /**
     * Returns once the chunk has been sent. That the first attempt cannot reach a tile is final only if no hedge gets on.
     *
     * @param firstAttempt sends the chunk, or throws why the job fails
     * @param isLateBy whether the chunk has taken so many times too long
     * @param hedge returns whether it has sent the chunk
     */
    void race(Runnable firstAttempt, IntPredicate isLateBy, BiPredicate<Member, MergerPlacement.Terms> hedge) {
        try (TaskGroup attempts = new TaskGroup(Integer.MAX_VALUE)) {
            attempts.start(() -> attempt(
                    /* isHedge= */ false, () -> {
                        firstAttempt.run();
                        return true;
                    }));
            Optional<RuntimeException> lack = Optional.empty();
            boolean isHedged = false;
            while (true) {
                Ending ending = InterruptibleWaits.poll(endings, CHECK_INTERVAL);
                if (ending != null) {
                    if (ending.hasWon()) {
                        return;
                    }
                    isHedged &= !ending.isHedge();
                    if (ending.failure().isPresent()) {
                        lack = ending.failure().map(ChunkAttempts::throwUnlessLack);
                    }
                }
                if (lack.isPresent() && (!isHedged || watch.hasStoodStillFor(timeout))) {
                    throw lack.get();
                }
                boolean isAway = hasAskedHere && !network.isAtThisSite(first);
                boolean isLate = isLateBy.test(isAway ? ScatterGather.CROSS_SITE_HEDGE_FACTOR : 1);
                if (!isHedged && pause.isOver() && (isLate || isFirstDown() || getsNowhere())) {
                    Optional<Member> merger = nextMerger(isAway && isLate);
                    merger.ifPresent(node ->
                            attempts.start(() -> attempt(/* isHedge= */ true, () -> hedge.test(node, terms))));
                    isHedged = merger.isPresent();
                }
            }
        }
    }

    private void attempt(boolean isHedge, BooleanSupplier work) {
        try {
            endings.add(new Ending(isHedge, work.getAsBoolean(), Optional.empty()));
        } catch (RuntimeException | Error e) {
            RuntimeException failure = e instanceof RuntimeException own ? own : new IllegalStateException(e);
            endings.add(new Ending(isHedge, /* hasWon= */ false, Optional.of(failure)));
        }
    }

    private static RuntimeException throwUnlessLack(RuntimeException failure) {
        if (failure instanceof TrixelException e && e.code() == ErrorCode.DATA_UNAVAILABLE) {
            return failure;
        }
        throw failure;
    }

    /** A quiet one is pinged once, as a late holder is. A large job's chunk is too costly to do twice on such evidence. */
    private boolean isFirstDown() {
        Member merger = first;
        if (!isBrief || merger.equals(network.self()) || !network.isAtThisSite(merger)) {
            return false;
        }
        if (timeout.isPositive() && watch.hasStoodStillFor(QUIET) && doubted.add(merger)) {
            network.doubt(merger);
        }
        return network.fitnessOf(merger) == Fitness.DOWN;
    }

    /**
     * The fault may be the merger's own: it may be starved, or have lost a route. But one that waits for memory is in a
     * line, which a hedge would only lengthen.
     */
    private boolean getsNowhere() {
        return timeout.isPositive()
                && watch.hasStoodStillFor(network.health().stretch(standstill))
                && watch.obstacle().map(Obstacle::getIsData).orElse(true);
    }

    private Optional<Member> nextMerger(boolean isLateElsewhere) {
        List<Member> beside = isLateElsewhere && hedges % 2 == 0 ? ableAt(first.site()) : List.of();
        List<Member> able = beside.isEmpty() ? ableAt(network.self().site()) : beside;
        if (able.isEmpty()) {
            return Optional.empty();
        }
        pause = new IdleTimeout(standstill.multipliedBy(hedges + 1));
        return Optional.of(able.get(Math.floorMod(owners.indexOf(first) + hedges++, able.size())));
    }

    private List<Member> ableAt(String site) {
        return network.fittestOf(Stream.of(owners, network.peersAt(site), List.of(network.self()))
                .flatMap(List::stream)
                .distinct()
                .filter(node -> node.site().equals(site) && !node.equals(first) && !network.isSuspect(node))
                .toList());
    }

    /**
     * For a chunk that only another site can compute. If a neighbour reaches a site that this node does not, this throws
     * what sends the client on to another coordinator.
     */
    void checkUplinkAfter(Member hedged, Collection<List<Member>> otherSites) {
        Member neighbour = hedged.equals(network.self()) ? first : hedged;
        List<Member> unreached = otherSites.stream()
                .filter(site -> site.stream().allMatch(network::isSuspect))
                .flatMap(site -> site.stream().limit(Gateways.PER_SITE))
                .toList();
        if (!unreached.isEmpty()
                && network.isAtThisSite(neighbour)
                && !network.askThrough(
                                neighbour,
                                unreached,
                                ClientsGrpc.getPingMethod(),
                                Empty.getDefaultInstance(),
                                PING_LIMIT)
                        .isEmpty()) {
            throw new TrixelException(
                    ErrorCode.NODE_UNREACHABLE,
                    "Node %s has lost its route to other sites: list another in TRIXEL_URL. %s",
                    network.self(),
                    watch.obstacle().map(Obstacle::getMessage).orElse(""));
        }
    }
}
