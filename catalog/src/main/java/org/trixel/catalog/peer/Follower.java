package org.trixel.catalog.peer;

import com.google.common.collect.Comparators;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.state.StateCopy;
import org.trixel.catalog.v1.CatalogPeerGrpc;
import org.trixel.catalog.v1.CopyStateRequest;
import org.trixel.catalog.v1.Description;
import org.trixel.catalog.v1.FollowReply;
import org.trixel.catalog.v1.FollowRequest;
import org.trixel.catalog.v1.StatePage;
import org.trixel.model.federation.Member;

/**
 * Feeds the replica from a voter whenever Raft does not: on nodes without a seat, on those that wait for one, and on
 * voters that hear no leader. The committed log is the same everywhere, so any source is safe; a near one is cheap.
 */
public final class Follower {
    private static final Logger LOG = LoggerFactory.getLogger(Follower.class);
    private static final Duration PAUSE = Duration.ofMillis(250);
    /** A voter gives an election this long before it looks elsewhere. */
    private static final Duration ELECTION = Duration.ofSeconds(2);
    /** After this long, a source at another site is given up if one at home is back. */
    private static final Duration STAY_ABROAD = Duration.ofSeconds(10);

    private static final Duration SHORTEST_TIMEOUT = CatalogService.FOLLOW_WAIT.plusMillis(1500);
    private static final Duration LONGEST_TIMEOUT = Duration.ofSeconds(40);

    private final LocalNode node;
    private final Peers peers;
    private long lastFedNanos = System.nanoTime() - ELECTION.toNanos();
    private volatile String heardLeader = "";
    /** A source that answers surveys but timed out may only have had a large entry to send, so it gets longer. */
    private @Nullable Member slowSource;

    private Duration timeout = SHORTEST_TIMEOUT;

    public Follower(LocalNode node, Peers peers) {
        this.node = node;
        this.peers = peers;
    }

    /** Who leads, by Raft or by the last word of a source. Only a hint. */
    public Optional<Member> leader() {
        String name = node.leader();
        return Optional.of(name.isEmpty() ? heardLeader : name)
                .filter(leader -> !leader.isEmpty())
                .map(node.federation()::member);
    }

    /** Follows one source for as long as that is useful, and pauses. To be called in a loop, by one thread. */
    public void step() throws InterruptedException {
        if (!node.leader().isEmpty()) {
            lastFedNanos = System.nanoTime();
        } else if (node.identity().founding().isPresent() && System.nanoTime() - lastFedNanos >= ELECTION.toNanos()) {
            Optional<Member> source = chooseSource();
            if (source.isPresent() && follow(source.get())) {
                return;
            }
        }
        heardLeader = "";
        Thread.sleep(PAUSE);
    }

    private Optional<Member> chooseSource() throws InterruptedException {
        Map<Member, Description> answers =
                peers.survey(peers.otherVoters(), (member, answer) -> isAtHome(member) && isCurrent(answer));
        Optional<Map.Entry<Member, Description>> best = answers.entrySet().stream()
                .filter(answer -> isOurs(answer.getValue()))
                .filter(answer -> isCurrent(answer.getValue())
                        || answer.getValue().getIndex() > node.replica().index())
                .min(Comparator.comparing((Map.Entry<Member, Description> answer) -> !isCurrent(answer.getValue()))
                        .thenComparing(answer -> !isAtHome(answer.getKey())));
        heardLeader = best.map(answer -> answer.getValue().getLeader()).orElse("");
        return best.map(Map.Entry::getKey);
    }

    /** Returns whether the source was still sound when it was left. */
    private boolean follow(Member source) throws InterruptedException {
        long start = System.nanoTime();
        timeout = source.equals(slowSource)
                ? Comparators.min(timeout.multipliedBy(2), LONGEST_TIMEOUT)
                : SHORTEST_TIMEOUT;
        try {
            while (node.leader().isEmpty() && (isAtHome(source) || System.nanoTime() - start < STAY_ABROAD.toNanos())) {
                FollowReply reply = next(source);
                heardLeader = reply.getLeader();
                reply.getEntriesList().forEach(node.replica()::apply);
                if (reply.getTooFarBehind()) {
                    copyState(source);
                }
                if (reply.getLeader().isEmpty() && reply.getEntriesCount() == 0) {
                    return false;
                }
            }
            return true;
        } catch (ExecutionException | StatusException | TimeoutException | IOException e) {
            LOG.info("Lost {} as the source of the catalog: {}", source, e.getMessage());
            slowSource = Status.fromThrowable(e).getCode() == Status.Code.DEADLINE_EXCEEDED ? source : null;
            return false;
        }
    }

    private FollowReply next(Member source) throws ExecutionException, InterruptedException {
        FollowRequest request = FollowRequest.newBuilder()
                .setFoundingId(node.identity().foundingId())
                .setAfterIndex(node.replica().index())
                .build();
        FollowReply reply = peers.<FollowReply>call(source, timeout, (stub, observer) -> stub.follow(request, observer))
                .get();
        if (reply.getEntriesCount() == 0) {
            slowSource = null;
            timeout = SHORTEST_TIMEOUT;
        }
        return reply;
    }

    private void copyState(Member source) throws IOException, StatusException, TimeoutException, InterruptedException {
        LOG.info(
                "Copying the catalog from {}, since entry {} is no longer kept.",
                source,
                node.replica().index() + 1);
        BlockingClientCall<?, StatePage> pages = CatalogPeerGrpc.newBlockingV2Stub(peers.channel(source))
                .copyState(CopyStateRequest.newBuilder()
                        .setFoundingId(node.identity().foundingId())
                        .build());
        try (StateCopy copy = node.replica().beginCopy()) {
            for (StatePage page;
                    (page = pages.read(CatalogService.COPY_STALL.toMillis(), TimeUnit.MILLISECONDS)) != null; ) {
                copy.add(page);
            }
            node.replica().install(copy);
        } finally {
            pages.cancel("The copy has ended", null);
        }
    }

    private boolean isAtHome(Member member) {
        return member.site().equals(node.self().site());
    }

    private boolean isOurs(Description answer) {
        return answer.getFoundingId().equals(node.identity().foundingId());
    }

    private boolean isCurrent(Description answer) {
        return isOurs(answer) && !answer.getLeader().isEmpty();
    }
}
