package org.trixel.catalog.peer;

import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.v1.Description;
import org.trixel.model.federation.Member;

/**
 * The learner role: keeps the replica up to date whenever Raft does not, by pulling the committed log from a peer. That
 * is the case on nodes without a seat, on nodes that wait for one, and on voters that hear no leader or get no entries
 * from it. The committed log is the same everywhere, so any source is safe; one at this site is preferred, since it is
 * cheap. The learner also tells {@link CommandWriter} who leads.
 */
public final class LogLearner {
    private static final Logger LOG = LoggerFactory.getLogger(LogLearner.class);
    private static final Duration PAUSE = Duration.ofMillis(250);
    /** A voter gives an election this long before it looks elsewhere. */
    private static final Duration ELECTION = Duration.ofSeconds(2);
    /** A voter that Raft has fed nothing for this long asks its leader whether there really is nothing. */
    private static final Duration STANDSTILL = Duration.ofSeconds(5);
    /** After this long, a source at another site is given up if one at this site is back. */
    private static final Duration MAX_TIME_ON_REMOTE_SOURCE = Duration.ofSeconds(10);

    private final CatalogNodeContext node;
    private final CatalogPeerClient peers;
    private final LogFetcher fetcher;
    private long lastFedNanos = System.nanoTime() - ELECTION.toNanos();
    private long lastIndex = -1;
    private long lastMovedNanos = System.nanoTime();
    private boolean foundNoSource;
    private volatile String heardLeader = "";

    public LogLearner(CatalogNodeContext node, CatalogPeerClient peers) {
        this.node = node;
        this.peers = peers;
        this.fetcher = new LogFetcher(node, peers);
    }

    /** Who leads, by Raft or by the last word of a source. Only a hint. */
    Optional<Member> leader() {
        String name = node.leader();
        return Optional.of(name.isEmpty() ? heardLeader : name).flatMap(node.federation()::find);
    }

    /** Follows one source for as long as that is useful, and pauses. To be called in a loop, by one thread. */
    public void step() throws InterruptedException {
        String leader = node.leader();
        if (!leader.isEmpty()) {
            lastFedNanos = System.nanoTime();
            foundNoSource = false;
            Optional<Member> known = node.federation().find(leader);
            if (known.isPresent()) {
                checkForStandstill(known.get());
            }
        } else if (node.identity().bootstrap().isPresent() && System.nanoTime() - lastFedNanos >= ELECTION.toNanos()) {
            Optional<Member> source = chooseSource();
            if (source.isPresent() && follow(source.get())) {
                return;
            }
        }
        heardLeader = "";
        Thread.sleep(PAUSE);
    }

    /** A voter can hear its leader and yet fail to take entries. Its node must not fall behind for that. */
    private void checkForStandstill(Member leader) throws InterruptedException {
        if (node.replica().index() == lastIndex) {
            if (leader.equals(node.self()) || System.nanoTime() - lastMovedNanos < STANDSTILL.toNanos()) {
                return;
            }
            // A busy catalog always has news. Without Raft's word of a leader, only follow() tells writes where to go.
            while (node.leader().equals(leader.name())
                    && fetcher.fetch(leader)
                            .filter(LogFetcher.Fetched::broughtNews)
                            .isPresent()) {
                LOG.debug("Fetched entries from {} that Raft had not brought.", leader);
            }
        }
        lastIndex = node.replica().index();
        lastMovedNanos = System.nanoTime();
    }

    private Optional<Member> chooseSource() throws InterruptedException {
        if (foundNoSource && !peers.sampleHasNews(this::isUseful)) {
            return Optional.empty();
        }
        Map<Member, Description> answers =
                peers.describe(peers.contacts(), (member, answer) -> isAtThisSite(member) && isCurrent(answer));
        Optional<Map.Entry<Member, Description>> best = answers.entrySet().stream()
                .filter(answer -> isUseful(answer.getValue()))
                .min(Comparator.comparing((Map.Entry<Member, Description> answer) -> !isCurrent(answer.getValue()))
                        .thenComparing(answer -> !isAtThisSite(answer.getKey())));
        heardLeader = best.map(answer -> answer.getValue().getLeader()).orElse("");
        foundNoSource = best.isEmpty();
        return best.map(Map.Entry::getKey);
    }

    /** Returns whether the source was still sound when it was left. */
    private boolean follow(Member source) throws InterruptedException {
        long start = System.nanoTime();
        long lastHeardNanos = start;
        // A source that knows no leader may have news for ever, and writes need a leader.
        while (node.leader().isEmpty()
                && System.nanoTime() - lastHeardNanos < ELECTION.toNanos()
                && (isAtThisSite(source) || System.nanoTime() - start < MAX_TIME_ON_REMOTE_SOURCE.toNanos())) {
            Optional<LogFetcher.Fetched> fetched = fetcher.fetch(source);
            heardLeader = fetched.map(LogFetcher.Fetched::leader).orElse("");
            if (!heardLeader.isEmpty()) {
                lastHeardNanos = System.nanoTime();
            } else if (fetched.filter(LogFetcher.Fetched::broughtNews).isEmpty()) {
                return false;
            }
        }
        return true;
    }

    private boolean isAtThisSite(Member member) {
        return member.site().equals(node.self().site());
    }

    private boolean isOurs(Description answer) {
        return answer.getBootstrapId().equals(node.identity().bootstrapId());
    }

    private boolean isUseful(Description answer) {
        return isCurrent(answer)
                || (isOurs(answer) && answer.getIndex() > node.replica().index());
    }

    private boolean isCurrent(Description answer) {
        return isOurs(answer) && !answer.getLeader().isEmpty();
    }
}
