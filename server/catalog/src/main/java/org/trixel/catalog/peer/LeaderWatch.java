package org.trixel.catalog.peer;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.raft.RaftVoter;
import org.trixel.catalog.v1.Description;
import org.trixel.model.federation.Member;
import org.trixel.protocol.rpc.IdleTimeout;

/**
 * A follower's failure detector for its leader, with a second opinion. A busy voter stretches its election timeout up to
 * threefold, since it cannot tell a dead leader from its own lateness. But if another voter answers it and the leader
 * does not, the fault is the leader's. The voters then stand in turn, so that they do not split the vote. The
 * measurements are in journal/decisions/leader-failover.md.
 */
public final class LeaderWatch {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderWatch.class);

    /** A leader calls at least every half second, plus a round trip. */
    private static final Duration SUSPECT_SILENCE = Duration.ofMillis(800);

    private static final Duration ANSWER_TIME = Duration.ofMillis(600);

    /** For one voter's request for pre-votes to reach the next, handshake included. */
    private static final Duration TURN = Duration.ofMillis(300);

    /** Beyond this, Ratis's own timers have fired. */
    private static final Duration MAX_ELECTION = Duration.ofSeconds(6);

    private static final Duration POLL = Duration.ofMillis(50);

    private final CatalogNodeContext node;
    private final CatalogPeerClient peers;

    public LeaderWatch(CatalogNodeContext node, CatalogPeerClient peers) {
        this.node = node;
        this.peers = peers;
    }

    /** To be called in a loop, by one thread. */
    public void step() throws InterruptedException {
        Optional<RaftVoter> voter = node.voter().filter(RaftVoter::isProven);
        Optional<Member> leader = node.federation().find(node.leader());
        if (voter.isEmpty() || leader.isEmpty()) {
            Thread.sleep(SUSPECT_SILENCE);
            return;
        }
        Duration silence = voter.get().silence();
        if (silence.compareTo(SUSPECT_SILENCE) < 0) {
            Thread.sleep(SUSPECT_SILENCE.minus(silence).plusMillis(1));
        } else if (isGone(leader.get())) {
            voter.get().forgetLeader(SUSPECT_SILENCE);
            standInTurn(voter.get(), leader.get());
        } else {
            Thread.sleep(TURN);
        }
    }

    private boolean isGone(Member leader) throws InterruptedException {
        IdleTimeout answerTime = new IdleTimeout(ANSWER_TIME);
        CompletableFuture<Description> ofLeader = peers.glance(leader);
        CompletableFuture<Description> ofAnother = new CompletableFuture<>();
        for (Member other : peers.voterChoice(leader.name()).all().stream()
                .filter(voter -> !voter.equals(leader))
                .limit(3)
                .toList()) {
            var _ = peers.glance(other).thenAccept(ofAnother::complete);
        }
        return !arrives(ofLeader, answerTime) && arrives(ofAnother, answerTime);
    }

    private static boolean arrives(CompletableFuture<Description> answer, IdleTimeout time)
            throws InterruptedException {
        try {
            answer.get(time.left().toNanos(), TimeUnit.NANOSECONDS);
            return true;
        } catch (ExecutionException | TimeoutException _) {
            return false;
        }
    }

    private void standInTurn(RaftVoter voter, Member lost) throws InterruptedException {
        if (!node.leader().isEmpty()) {
            return;
        }
        LOG.info("{} does not answer, though other voters do. {} will stand for election.", lost, node.self());
        // The others come to the same verdict within a heartbeat.
        Duration wait = TURN.multipliedBy(1 + Math.max(0, candidates(lost).indexOf(node.self())));
        Thread.sleep(wait);
        for (IdleTimeout election = new IdleTimeout(MAX_ELECTION); !election.isOver(); Thread.sleep(POLL)) {
            if (!node.leader().isEmpty() || !voter.isAlive()) {
                return;
            }
            voter.stand(wait.plus(SUSPECT_SILENCE));
        }
    }

    /** The sites take turns, since a whole one may be lost. The lost leader's is not the first. */
    private List<Member> candidates(Member lost) {
        List<Member> voters = new ArrayList<>(node.voters());
        voters.remove(lost);
        voters.sort(Comparator.comparing(Member::name));
        return voters.stream()
                .sorted(Comparator.comparingLong((Member voter) -> voters.stream()
                                .takeWhile(other -> !other.equals(voter))
                                .filter(other -> other.site().equals(voter.site()))
                                .count())
                        .thenComparing(voter -> voter.site().equals(lost.site())))
                .toList();
    }
}
