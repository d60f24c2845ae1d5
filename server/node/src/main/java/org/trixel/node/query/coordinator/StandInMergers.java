package org.trixel.node.query.coordinator;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.node.rpc.Gateways;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.Obstacle;

/**
 * Second opinions on one chunk whose merger gets no answer from holders, or says nothing. The fault may be that merger's
 * own: it may be starved, or have lost a route. So nodes of this site try the chunk beside it, one at a time and ever more
 * seldom. They wait for no tile, since the first merger does.
 */
final class StandInMergers {
    private static final Duration FIRST_WAIT = Duration.ofSeconds(4);
    private static final Duration PING_LIMIT = Duration.ofSeconds(5);

    private final PeerNetwork network;
    private final List<Member> mergers;
    private final ChunkWatch watch;
    private final Duration firstWait;
    private volatile Member first;
    private volatile MergerPlacement.Terms terms = MergerPlacement.Terms.WITHIN_SITE;
    private IdleTimeout pause = new IdleTimeout(Duration.ZERO);
    private int asked;

    StandInMergers(PeerNetwork network, List<Member> mergers, ChunkWatch watch, Duration timeout) {
        this.network = network;
        this.mergers = mergers;
        this.watch = watch;
        first = network.self();
        firstWait = Comparators.min(FIRST_WAIT, Comparators.max(timeout.dividedBy(3), FIRST_WAIT.dividedBy(2)));
    }

    /** For any thread. A stand-in is another node than this, and may send no more between sites. */
    void firstIs(Member merger, MergerPlacement.Terms given) {
        first = merger;
        terms = given == MergerPlacement.Terms.ANYWHERE ? MergerPlacement.Terms.OFFLOADED : given;
    }

    Member first() {
        return first;
    }

    MergerPlacement.Terms terms() {
        return terms;
    }

    /** The next to ask, if one is due. A merger that waits for memory is in a line, which a stand-in would only lengthen. */
    Optional<Member> next() {
        if (!pause.isOver()
                || !watch.hasStoodStillFor(network.health().stretch(firstWait))
                || !watch.obstacle().map(Obstacle::getIsData).orElse(true)) {
            return Optional.empty();
        }
        List<Member> able = Stream.of(mergers, network.peersAt(network.self().site()), List.of(network.self()))
                .flatMap(List::stream)
                .filter(network::isAtThisSite)
                .distinct()
                .filter(node -> !node.equals(first) && !network.isSuspect(node))
                .toList();
        if (able.isEmpty()) {
            return Optional.empty();
        }
        pause = new IdleTimeout(firstWait.multipliedBy(asked + 1));
        return Optional.of(able.get(Math.floorMod(mergers.indexOf(first) + asked++, able.size())));
    }

    /**
     * For a chunk that only another site can compute. If a neighbour reaches a site that this node does not, this throws
     * what sends the client on to another coordinator.
     */
    void checkUplinkAfter(Member standIn, Collection<List<Member>> otherSites) {
        Member neighbour = standIn.equals(network.self()) ? first : standIn;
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
