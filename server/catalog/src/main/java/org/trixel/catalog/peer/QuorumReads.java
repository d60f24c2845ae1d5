package org.trixel.catalog.peer;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.catalog.state.CatalogReplica;
import org.trixel.catalog.v1.LogTail;
import org.trixel.catalog.v1.ReadByQuorumReply;
import org.trixel.catalog.v1.ReadByQuorumRequest;
import org.trixel.catalog.v1.ReadTailRequest;
import org.trixel.model.federation.Member;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;

/**
 * Carries {@link QuorumRounds} between nodes. One voter of each site runs the rounds for all its nodes, so that their cost
 * does not grow with the site, and only voters call other sites. Thread-safe.
 */
public final class QuorumReads {
    private static final Duration MAX_READ = QuorumRounds.MAX_ROUND.plusMillis(100);

    /** Longer than a round that meets no change. */
    private static final Duration QUIET = Duration.ofMillis(200);

    /** For a voter that has failed to run a round. */
    private static final Duration REST = Duration.ofSeconds(10);

    private final CatalogNodeContext node;
    private final CatalogPeerClient peers;
    private final LogLearner learner;
    private final QuorumRounds rounds;
    private final Map<Member, IdleTimeout> resting = new ConcurrentHashMap<>();

    public QuorumReads(CatalogNodeContext node, CatalogPeerClient peers, LogLearner learner) {
        this.node = node;
        this.peers = peers;
        this.learner = learner;
        rounds = new QuorumRounds(node.replica(), this::readTail);
    }

    /** Returns whether the replica now holds every change that was acknowledged before this call. */
    public boolean catchUp() throws InterruptedException {
        CatalogReplica replica = node.replica();
        String lineage = node.identity().bootstrapId();
        long indexBefore = replica.index();
        IdleTimeout time = new IdleTimeout(MAX_READ);
        Optional<LogTail> tail = askThisSite(lineage, time).filter(its -> its.getLastIndex() >= indexBefore);
        return tail.isPresent()
                && replica.await(_ -> QuorumRounds.isSettled(replica, tail.get()), time.left())
                && lineage.equals(node.identity().bootstrapId());
    }

    /** Asks the site's next voter as well when one fails or is quiet. The leader is the last, since it may be the busiest. */
    private Optional<LogTail> askThisSite(String lineage, IdleTimeout time) {
        resting.values().removeIf(IdleTimeout::isOver);
        Optional<Member> leader = learner.route().map(WriteRoute::leader);
        Iterator<Member> relays = node.voters().stream()
                .filter(voter -> voter.site().equals(node.self().site()))
                .filter(voter -> !node.isRemoved(voter) && !resting.containsKey(voter))
                .sorted(Comparator.comparing(voter -> leader.equals(Optional.of(voter))))
                .toList()
                .iterator();
        BlockingQueue<Optional<ReadByQuorumReply>> arrivals = new LinkedBlockingQueue<>();
        for (int open = 0; (open > 0 || relays.hasNext()) && !time.isOver(); ) {
            if (relays.hasNext()) {
                ask(relays.next(), lineage, arrivals);
                open++;
            }
            Optional<Optional<ReadByQuorumReply>> arrival =
                    Optional.ofNullable(InterruptibleWaits.poll(arrivals, Comparators.min(QUIET, time.left())));
            Optional<ReadByQuorumReply> reply = arrival.flatMap(Function.identity());
            if (reply.isPresent()) {
                return reply.filter(ReadByQuorumReply::hasTail).map(ReadByQuorumReply::getTail);
            }
            open -= arrival.isPresent() ? 1 : 0;
        }
        return Optional.empty();
    }

    private void ask(Member relay, String lineage, BlockingQueue<Optional<ReadByQuorumReply>> arrivals) {
        ReadByQuorumRequest request =
                ReadByQuorumRequest.newBuilder().setBootstrapId(lineage).build();
        CompletableFuture<ReadByQuorumReply> reply = relay.equals(node.self())
                ? runRound()
                : peers.call(relay, MAX_READ, (stub, answer) -> stub.readByQuorum(request, answer));
        var _ = reply.whenComplete((answer, _) -> {
            if (answer == null) {
                resting.put(relay, new IdleTimeout(REST));
            }
            arrivals.add(Optional.ofNullable(answer));
        });
    }

    /** Answers {@code ReadByQuorum}. */
    CompletableFuture<ReadByQuorumReply> runRound() {
        String lineage = node.identity().bootstrapId();
        return rounds.next().thenApply(outcome -> {
            ReadByQuorumReply.Builder reply = ReadByQuorumReply.newBuilder();
            outcome.filter(_ -> lineage.equals(node.identity().bootstrapId())).ifPresent(reply::setTail);
            return reply.build();
        });
    }

    /** Answers {@code ReadTail}, or throws. */
    LogTail ownTail(List<String> seats) {
        return node.voter()
                .flatMap(voter -> voter.tailAmong(seats))
                .orElseThrow(() -> new IllegalStateException(node.self() + " cannot answer for those seats"));
    }

    private CompletableFuture<LogTail> readTail(VoterSeat seat, List<String> seats) {
        try {
            Member voter = node.federation().member(seat.node());
            checkState(!node.isRemoved(voter), "%s has been removed", voter);
            ReadTailRequest request = ReadTailRequest.newBuilder()
                    .setBootstrapId(node.identity().bootstrapId())
                    .addAllSeats(seats)
                    .build();
            // Its own disk may hang like any other's.
            return voter.equals(node.self())
                    ? CompletableFuture.supplyAsync(() -> ownTail(seats), Thread::startVirtualThread)
                    : peers.call(voter, MAX_READ, (stub, answer) -> stub.readTail(request, answer));
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
