package org.trixel.catalog.peer;

import com.google.common.cache.CacheBuilder;
import io.grpc.Status;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.trixel.catalog.state.CatalogReplica;
import org.trixel.catalog.v1.Description;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;

/**
 * What peers say of removals that this node's replica does not have, because it was away or its disk is new. A removed
 * node's certificate stays valid, so until the replica has caught up, only these reports keep that node from being
 * believed. One peer's word is enough to distrust a node. A false report can so keep this node from catching up, but
 * cannot mislead it. Thread-safe.
 */
public final class RemovalReports {
    /** A node that is behind asks several times a second. A reporter that has died must not hold it up. */
    private static final Duration LIFETIME = Duration.ofSeconds(10);

    /** The first calls of a process often time out. */
    private static final int MAX_POOR_ROUNDS = 5;

    private final NodeIdentity identity;
    private final CatalogReplica replica;
    private final Map<String, Set<String>> byReporter = CacheBuilder.newBuilder()
            .expireAfterWrite(LIFETIME)
            .<String, Set<String>>build()
            .asMap();
    private final AtomicInteger poorRounds = new AtomicInteger();
    private volatile boolean hasHeardPeers;

    RemovalReports(NodeIdentity identity, CatalogReplica replica) {
        this.identity = identity;
        this.replica = replica;
    }

    /**
     * Waits for all these calls to end, since a removed node may be the first to answer, and notes the answers. Returns
     * false if none of them should be used: just after a start, one answer is too few while other peers may be only slow.
     */
    boolean hearAll(Map<Member, CompletableFuture<Description>> calls) throws InterruptedException {
        CountDownLatch open = new CountDownLatch(calls.size());
        calls.values().forEach(call -> {
            var _ = call.whenComplete((_, _) -> open.countDown());
        });
        open.await();
        int answers = 0;
        boolean timedOut = false;
        for (Map.Entry<Member, CompletableFuture<Description>> call : calls.entrySet()) {
            if (call.getValue().state() == Future.State.SUCCESS) {
                note(call.getKey(), call.getValue().resultNow());
                answers++;
            } else {
                timedOut |=
                        Status.fromThrowable(call.getValue().exceptionNow()).getCode() == Status.Code.DEADLINE_EXCEEDED;
            }
        }
        if (answers > 1 || !timedOut || poorRounds.incrementAndGet() > MAX_POOR_ROUNDS) {
            hasHeardPeers = true;
        }
        return hasHeardPeers;
    }

    void note(Member reporter, Description answer) {
        if (identity.bootstrap()
                .map(own -> CatalogLineage.origin(own).equals(answer.getOrigin()))
                .orElse(true)) {
            byReporter.put(reporter.name(), Set.copyOf(answer.getFormerMembersList()));
        }
    }

    /** Whether the replica lacks a removal. Ratis must not start then: its port knows only the replica's members. */
    public boolean areAheadOfReplica() {
        Federation known = replica.view().federation();
        return reported(known).flatMap(Set::stream).anyMatch(name -> !known.hasLeft(name));
    }

    /** Whether a node may have left, whatever the replica says. So may any, until the peers have first been asked. */
    public boolean doubt(String node) {
        return !(hasHeardPeers || hasCaughtUp())
                || reported(replica.view().federation()).anyMatch(names -> names.contains(node));
    }

    /** At some time since this node started. */
    boolean hasCaughtUp() {
        return replica.isRegistered(identity.registration());
    }

    private Stream<Set<String>> reported(Federation known) {
        return byReporter.entrySet().stream()
                .filter(report -> !report.getValue().isEmpty() && !known.hasLeft(report.getKey()))
                .map(Map.Entry::getValue);
    }
}
