package org.trixel.catalog.peer;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.v1.Description;
import org.trixel.model.federation.Member;
import org.trixel.protocol.rpc.IdleTimeout;

/**
 * The learner role: keeps the replica up to date whenever Raft does not, by pulling the committed log from a peer. That
 * is the case on nodes without a seat, on nodes that wait for one, and on voters that hear no leader or get no entries
 * from it. The committed log is the same everywhere, so any source is safe. A node prefers its {@link VoterChoice}, and
 * asks further afield only as far as it must. The learner also tells {@link CommandWriter} the way to the leader.
 */
public final class LogLearner {
    private static final Logger LOG = LoggerFactory.getLogger(LogLearner.class);
    private static final Duration PAUSE = Duration.ofMillis(250);
    private static final Duration CROWD_PAUSE = Duration.ofSeconds(1);
    /** A node gives an election this long before it looks elsewhere. */
    private static final Duration ELECTION = Duration.ofSeconds(2);
    /** A voter that Raft has fed nothing for this long asks its leader whether there really is nothing. */
    private static final Duration STANDSTILL = Duration.ofSeconds(5);
    /** How often a node that follows a second best asks whether a better source is back. */
    private static final Duration REVIEW_PERIOD = Duration.ofSeconds(5);

    private static final int FEW_VOTERS = 3;

    /** A source's last word of who leads. */
    private record Heard(Member source, String leader) {}

    private final CatalogNodeContext node;
    private final CatalogPeerClient peers;
    private final LogFetcher fetcher;
    private long lastFedNanos = System.nanoTime() - ELECTION.toNanos();
    private long lastIndex = -1;
    private long lastMovedNanos = System.nanoTime();
    private boolean foundNoSource;
    private String lastLeader = "";
    private int reviews;
    /** A source that has just failed, and may be frozen. */
    private Optional<Member> failed = Optional.empty();

    /** A voter that knew no leader. A learner waits there during an election, and so hears its outcome at once. */
    private Optional<Member> standby = Optional.empty();

    private volatile @Nullable Heard heard;

    public LogLearner(CatalogNodeContext node, CatalogPeerClient peers) {
        this.node = node;
        this.peers = peers;
        this.fetcher = new LogFetcher(node, peers);
    }

    /** The way to the leader, by Raft or by the last word of a source. Only a hint. */
    Optional<WriteRoute> route() {
        String byRaft = node.leader();
        Heard word = heard;
        if (!byRaft.isEmpty() || word == null) {
            return node.federation().find(byRaft).map(WriteRoute::direct);
        }
        return node.federation().find(word.leader()).map(leader -> new WriteRoute(leader, word.source()));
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
            boolean hadFailed = failed.isPresent();
            Optional<Member> source = chooseSource();
            // The first failure is not worth a pause, since another voter is at hand.
            if (source.isPresent() && (follow(source.get()) || (failed.isPresent() && !hadFailed))) {
                return;
            }
        }
        heard = null;
        Thread.sleep(peers.isStartingInCrowd() ? CROWD_PAUSE : PAUSE);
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
        standby = standby.filter(voter -> isSeatless() && !failed.equals(Optional.of(voter)));
        // A node that has just started must hear more than one voter, since that one may have been removed.
        if (isSeatless() && node.replica().isRegistered(node.identity().registration())) {
            List<Member> voters = new ArrayList<>(peers.voterChoice(lastLeader).all());
            failed.ifPresent(voters::remove);
            for (int count : List.of(1, FEW_VOTERS)) {
                Map<Member, Description> answers =
                        peers.describe(voters.stream().limit(count).toList(), (_, answer) -> isCurrent(answer));
                if (answers.values().stream().anyMatch(this::isCurrent)) {
                    return best(answers);
                }
                noteStandby(answers);
            }
            foundNoSource |= standby.isPresent();
        }
        failed = Optional.empty();
        if ((foundNoSource || peers.isStartingInCrowd()) && !peers.sampleHasNews(this::isUseful)) {
            return standby;
        }
        Map<Member, Description> answers = peers.describeContacts(
                (member, answer) -> isAtThisSite(member) && isCurrent(answer),
                foundNoSource ? this::isUseful : this::isOurs);
        noteStandby(answers);
        return best(answers).or(() -> standby);
    }

    private void noteStandby(Map<Member, Description> answers) {
        if (standby.isEmpty() && isSeatless()) {
            standby = peers.voterChoice(lastLeader).all().stream()
                    .filter(voter -> answers.containsKey(voter) && isOurs(answers.get(voter)))
                    .findFirst();
        }
    }

    private Optional<Member> best(Map<Member, Description> answers) {
        List<Member> order = peers.voterChoice(lastLeader).local();
        Optional<Map.Entry<Member, Description>> best = answers.entrySet().stream()
                .filter(answer -> isUseful(answer.getValue()))
                .min(Comparator.comparing((Map.Entry<Member, Description> answer) -> !isCurrent(answer.getValue()))
                        .thenComparing(answer -> !isAtThisSite(answer.getKey()))
                        .thenComparingInt(answer -> order.indexOf(answer.getKey())));
        heard = null;
        best.ifPresent(answer -> hear(answer.getKey(), answer.getValue().getLeader()));
        foundNoSource = best.isEmpty();
        return best.map(Map.Entry::getKey);
    }

    /** Returns whether the source was still sound when it was left. */
    private boolean follow(Member source) throws InterruptedException {
        IdleTimeout leaderless = new IdleTimeout(ELECTION);
        IdleTimeout nextReview = new IdleTimeout(REVIEW_PERIOD);
        CompletableFuture<Boolean> betterIsBack = CompletableFuture.completedFuture(false);
        // A source that knows no leader may have news for ever, and writes need a leader.
        while (node.leader().isEmpty() && !leaderless.isOver() && !betterIsBack.getNow(false)) {
            Optional<LogFetcher.Fetched> fetched = fetcher.fetch(source);
            failed = fetched.isEmpty() ? Optional.of(source) : Optional.empty();
            String leader = fetched.map(LogFetcher.Fetched::leader).orElse("");
            hear(source, leader);
            if (!leader.isEmpty()) {
                leaderless.progressed();
                standby = Optional.empty();
            } else if (fetched.filter(answer -> answer.broughtNews()
                            || (isSeatless() && node.voters().contains(source)))
                    .isEmpty()) {
                return false;
            }
            if (nextReview.isOver()) {
                nextReview.progressed();
                betterIsBack = askBetterThan(source);
            }
        }
        return true;
    }

    /** In the background, since that voter may be frozen. */
    private CompletableFuture<Boolean> askBetterThan(Member source) {
        VoterChoice choice = peers.voterChoice(lastLeader);
        List<Member> better = isAtThisSite(source) || choice.local().isEmpty() ? choice.first() : choice.local();
        return better.isEmpty() || better.contains(source)
                ? CompletableFuture.completedFuture(false)
                : peers.glance(better.get(reviews++ % better.size()))
                        .handle((answer, _) -> answer != null && isCurrent(answer));
    }

    private void hear(Member source, String leader) {
        heard = leader.isEmpty() ? null : new Heard(source, leader);
        lastLeader = leader.isEmpty() ? lastLeader : leader;
    }

    private boolean isSeatless() {
        return !node.voters().contains(node.self());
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
