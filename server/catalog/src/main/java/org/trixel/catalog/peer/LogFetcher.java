package org.trixel.catalog.peer;

import com.google.common.collect.Comparators;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.state.StateCopy;
import org.trixel.catalog.v1.CatalogPeerGrpc;
import org.trixel.catalog.v1.CopyStateRequest;
import org.trixel.catalog.v1.FollowReply;
import org.trixel.catalog.v1.FollowRequest;
import org.trixel.catalog.v1.Head;
import org.trixel.catalog.v1.StatePage;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;

/**
 * Catches the replica up from one peer, for {@link LogLearner}. It fetches and applies the committed entries that the
 * replica lacks. It copies the peer's whole state instead if the peer no longer keeps those entries, or if the replica
 * is empty and the log is long. For one thread.
 */
final class LogFetcher {
    private static final Logger LOG = LoggerFactory.getLogger(LogFetcher.class);
    private static final Duration MIN_TIMEOUT = LongPolls.MAX_WAIT.plusMillis(1500);
    private static final Duration MAX_TIMEOUT = Duration.ofSeconds(40);

    /** A cold JVM takes a millisecond or more to apply an entry, and a tenth of a second to copy a small state. */
    private static final int MAX_REPLAYED_BY_NEWCOMER = 100;

    /** @param leader as the source knows it; empty if it knows none */
    record Fetched(String leader, boolean broughtNews) {}

    private final CatalogNodeContext node;
    private final CatalogPeerClient peers;
    /** A source that timed out, and is asked again, may only have had a large entry to send. It gets longer. */
    private final Map<Member, Duration> longerTimeouts = new HashMap<>();

    /** Only once, since a source may be unable to export its state, as on a full disk. */
    private boolean hasTriedToSkipLog;

    LogFetcher(CatalogNodeContext node, CatalogPeerClient peers) {
        this.node = node;
        this.peers = peers;
    }

    /** Waits a moment if the source has nothing new yet. Empty if it fails. */
    Optional<Fetched> fetch(Member source) throws InterruptedException {
        Duration timeout = longerTimeouts.getOrDefault(source, MIN_TIMEOUT);
        // Before the head, so that the request has no change of members from beyond that.
        Federation federation = node.federation();
        List<String> formerMembers =
                federation.formerMembers().stream().map(Member::name).toList();
        Head head = node.replica().head();
        FollowRequest request = FollowRequest.newBuilder()
                .setBootstrapId(node.identity().bootstrapId())
                .setAfterIndex(head.getIndex())
                .setVersion(head.getVersion())
                .addAllFormerMembers(formerMembers)
                .setNewestMember(federation.members().getLast().name())
                .build();
        try {
            FollowReply reply = peers.<FollowReply>call(
                            source, timeout, (stub, observer) -> stub.follow(request, observer))
                    .get();
            longerTimeouts.remove(source);
            checkSource(source, request.getBootstrapId());
            long before = node.replica().index();
            if (before < 0 && reply.getEntriesCount() > MAX_REPLAYED_BY_NEWCOMER && !hasTriedToSkipLog) {
                hasTriedToSkipLog = true;
                LOG.info("Taking the catalog's state from {}, rather than replaying its whole log.", source);
                copyState(source, request.getBootstrapId());
            }
            reply.getEntriesList().forEach(node.replica()::apply);
            if (reply.getTooFarBehind()) {
                checkHistory(head.getVersion(), reply);
                LOG.info("Copying the catalog from {}, since entry {} is no longer kept.", source, before + 1);
                copyState(source, request.getBootstrapId());
            }
            return Optional.of(new Fetched(reply.getLeader(), node.replica().index() > before));
        } catch (ExecutionException | StatusException | TimeoutException | IOException e) {
            LOG.info("Could not fetch the catalog's log from {}: {}", source, e.getMessage());
            if (Status.fromThrowable(e).getCode() == Status.Code.DEADLINE_EXCEEDED) {
                longerTimeouts.put(source, Comparators.min(timeout.multipliedBy(2), MAX_TIMEOUT));
            }
            return Optional.empty();
        }
    }

    private void checkSource(Member source, String bootstrapId) throws IOException {
        if (node.isRemoved(source) || !bootstrapId.equals(node.identity().bootstrapId())) {
            throw new IOException("It is no longer of this node's catalog");
        }
    }

    /** A copy would replace any versions that only this replica has. */
    private void checkHistory(long version, FollowReply reply) {
        Optional<Long> own = node.replica().historyOf(version);
        if (own.isPresent() && (!reply.hasVersionHistory() || reply.getVersionHistory() != own.get())) {
            node.replica().stopAsForked();
        }
    }

    private void copyState(Member source, String bootstrapId)
            throws IOException, StatusException, TimeoutException, InterruptedException {
        BlockingClientCall<?, StatePage> pages = CatalogPeerGrpc.newBlockingV2Stub(peers.channel(source))
                .copyState(CopyStateRequest.newBuilder()
                        .setBootstrapId(bootstrapId)
                        .build());
        try (StateCopy copy = node.replica().beginCopy()) {
            for (StatePage page;
                    (page = pages.read(CatalogService.COPY_STALL.toMillis(), TimeUnit.MILLISECONDS)) != null; ) {
                copy.add(page);
            }
            checkSource(source, bootstrapId);
            node.replica().install(copy);
        } finally {
            pages.cancel("The copy has ended", null);
        }
    }
}
