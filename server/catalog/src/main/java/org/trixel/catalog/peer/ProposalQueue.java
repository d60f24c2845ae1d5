package org.trixel.catalog.peer;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.trixel.catalog.state.limits.ProposalCodec;
import org.trixel.catalog.v1.Proposal;
import org.trixel.catalog.v1.ProposeReply;

/**
 * The leader's bounded queue of proposals of one cost class, with deduplication and load shedding (see
 * {@link ProposalAdmission}). An overloaded leader must spend no time on duplicates, or on writes that nobody waits for. So
 * a duplicate shares the outcome of the proposal that is under way, a proposal that is cancelled before its turn is
 * dropped, and one for which there is no room is refused. Thread-safe.
 */
final class ProposalQueue {
    /** More would only queue for Ratis's lock, where they cannot be dropped. It bounds appending, not committing. */
    static final int MAX_APPENDING = 2;

    /** Above the shared writes that 180 nodes can have under way. A writer that is refused backs off. */
    static final int MAX_WAITING = 2048;

    static final long MAX_WAITING_BYTES = 4L * ProposalCodec.MAX_PACKED_BYTES;

    /** Raft ends every append by itself. If it ever failed to, that must not close the queue for good. */
    private static final Duration MAX_APPEND_TIME = Duration.ofMinutes(2);

    private static final class Pending {
        final Proposal proposal;
        final CompletableFuture<ProposeReply> reply = new CompletableFuture<>();
        int waiters;

        Pending(Proposal proposal) {
            this.proposal = proposal;
        }

        int bytes() {
            return proposal.getCommand().size();
        }
    }

    private final Function<Proposal, CompletableFuture<ProposeReply>> append;
    private final Executor threads;
    private final Map<ByteString, Pending> waiting = new LinkedHashMap<>();
    private final Map<ByteString, Pending> uncommitted = new HashMap<>();
    private final Supplier<Duration> pauseAfterEntry;
    private long waitingBytes;
    private int appending;
    private int freePermits;

    /**
     * @param append may block until the proposal is in the leader's own log, and completes once the leader has applied
     *     it
     * @param slots how many proposals may be in the log and not yet applied
     * @param rest how long a slot stays empty after that
     */
    ProposalQueue(
            Function<Proposal, CompletableFuture<ProposeReply>> append,
            Executor threads,
            int slots,
            Supplier<Duration> rest) {
        this.freePermits = slots;
        this.pauseAfterEntry = rest;
        this.append = append;
        this.threads = threads;
    }

    /** Never blocks. Cancel the result to give the proposal up, which may be too late to keep it out of the log. */
    synchronized CompletableFuture<ProposeReply> submit(Proposal proposal) {
        Pending known = uncommitted.getOrDefault(proposal.getId(), waiting.get(proposal.getId()));
        Pending pending = known != null ? known : new Pending(proposal);
        if (known == null) {
            if (waiting.size() >= MAX_WAITING || waitingBytes + pending.bytes() > MAX_WAITING_BYTES) {
                return CompletableFuture.failedFuture(new RejectedExecutionException("The leader's backlog is full"));
            }
            waiting.put(proposal.getId(), pending);
            waitingBytes += pending.bytes();
        }
        pending.waiters++;
        CompletableFuture<ProposeReply> reply = pending.reply.copy();
        var _ = reply.whenComplete((_, _) -> withdraw(pending));
        startAppending();
        return reply;
    }

    private synchronized void startAppending() {
        if (!waiting.isEmpty() && freePermits > 0 && appending < MAX_APPENDING) {
            threads.execute(this::appendWhileAnyWait);
            appending++;
        }
    }

    private synchronized void releasePermit() {
        freePermits++;
        startAppending();
    }

    private synchronized void withdraw(Pending pending) {
        if (--pending.waiters == 0 && waiting.remove(pending.proposal.getId(), pending)) {
            waitingBytes -= pending.bytes();
        }
    }

    private void appendWhileAnyWait() {
        for (Pending next; (next = takeNext()) != null; ) {
            Pending pending = next;
            var _ = CompletableFuture.completedFuture(pending.proposal)
                    .thenCompose(append)
                    .orTimeout(MAX_APPEND_TIME.toMillis(), TimeUnit.MILLISECONDS)
                    .whenComplete((reply, failure) -> finish(pending, reply, failure));
        }
    }

    private synchronized @Nullable Pending takeNext() {
        Iterator<Pending> oldest = waiting.values().iterator();
        if (!oldest.hasNext() || freePermits == 0) {
            appending--;
            return null;
        }
        Pending next = oldest.next();
        oldest.remove();
        waitingBytes -= next.bytes();
        freePermits--;
        uncommitted.put(next.proposal.getId(), next);
        return next;
    }

    private void finish(Pending pending, ProposeReply reply, @Nullable Throwable failure) {
        synchronized (this) {
            uncommitted.remove(pending.proposal.getId());
        }
        if (failure == null) {
            pending.reply.complete(reply);
        } else {
            pending.reply.completeExceptionally(failure);
        }
        Duration pause = failure == null && reply.hasIndex() ? pauseAfterEntry.get() : Duration.ZERO;
        if (pause.isZero()) {
            releasePermit();
        } else {
            CompletableFuture.delayedExecutor(pause.toNanos(), TimeUnit.NANOSECONDS, threads)
                    .execute(this::releasePermit);
        }
    }
}
