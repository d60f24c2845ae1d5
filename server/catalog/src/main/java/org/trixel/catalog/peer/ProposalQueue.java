package org.trixel.catalog.peer;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
import org.trixel.protocol.rpc.Stopwatch;

/**
 * The leader's bounded queue of proposals of one cost class, with deduplication and load shedding (see
 * {@link ProposalAdmission}). An overloaded leader must spend no time on duplicates, or on writes that nobody waits for. So
 * a duplicate shares the outcome of the proposal that is under way, a proposal that is cancelled before its turn is
 * dropped, and one for which there is no room is refused. A queue for {@link SharedConfirmations} merges those that
 * wait. Thread-safe.
 */
final class ProposalQueue {
    /** More would only queue for Ratis's lock, where they cannot be dropped. It bounds appending, not committing. */
    static final int MAX_APPENDING = 2;

    /** Two for each of 1,000 nodes. A writer that is refused backs off. */
    static final int MAX_WAITING = 2048;

    static final long MAX_WAITING_BYTES = 4L * ProposalCodec.MAX_PACKED_BYTES;

    /** Raft ends every append by itself. If it ever failed to, that must not close the queue for good. */
    private static final Duration MAX_APPEND_TIME = Duration.ofMinutes(2);

    /** All jobs wait for the one shared entry that is under way. */
    private static final Duration MAX_SHARED_APPEND_TIME = Duration.ofSeconds(10);

    /** How long a slot stays empty after its entry. The parameters are those of {@link SharedConfirmations#restAfter}. */
    interface Rest {
        Duration after(Duration commitTime, boolean awaitsCompany);
    }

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
    private final Rest rest;

    /** Empty if each proposal has an entry of its own. */
    private final Optional<Function<List<Proposal>, Proposal>> merge;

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
        this(append, threads, slots, (_, _) -> rest.get(), Optional.empty());
    }

    private ProposalQueue(
            Function<Proposal, CompletableFuture<ProposeReply>> append,
            Executor threads,
            int slots,
            Rest rest,
            Optional<Function<List<Proposal>, Proposal>> merge) {
        this.freePermits = slots;
        this.rest = rest;
        this.merge = merge;
        this.append = append;
        this.threads = threads;
    }

    /** With one entry under way at a time, the slower the leader is, the more share the next. */
    static ProposalQueue forConfirmations(
            Function<Proposal, CompletableFuture<ProposeReply>> append, Executor threads) {
        return new ProposalQueue(
                append, threads, 1, SharedConfirmations::restAfter, Optional.of(SharedConfirmations::merge));
    }

    /** Likewise, for {@link SharedRegistrations}. */
    static ProposalQueue forRegistrations(
            Function<Proposal, CompletableFuture<ProposeReply>> append, Executor threads) {
        return new ProposalQueue(
                append, threads, 1, SharedConfirmations::restAfter, Optional.of(SharedRegistrations::merge));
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
        for (List<Pending> next; !(next = takeNext()).isEmpty(); ) {
            List<Pending> entry = next;
            Stopwatch committing = new Stopwatch();
            var _ = CompletableFuture.completedFuture(
                            entry.stream().map(pending -> pending.proposal).toList())
                    .thenApply(merge.orElse(List::getFirst))
                    .thenCompose(append)
                    .orTimeout(
                            (merge.isPresent() ? MAX_SHARED_APPEND_TIME : MAX_APPEND_TIME).toMillis(),
                            TimeUnit.MILLISECONDS)
                    .whenComplete((reply, failure) -> finish(entry, committing.elapsed(), reply, failure));
        }
    }

    /** The proposals of the next entry, oldest first. */
    private synchronized List<Pending> takeNext() {
        List<Pending> entry = new ArrayList<>();
        if (waiting.isEmpty() || freePermits == 0) {
            appending--;
            return entry;
        }
        freePermits--;
        long bytes = 0;
        for (Iterator<Pending> oldest = waiting.values().iterator(); oldest.hasNext(); ) {
            Pending next = oldest.next();
            if (!entry.isEmpty() && !fitOneEntry(entry.size() + 1, bytes + next.bytes())) {
                break;
            }
            oldest.remove();
            bytes += next.bytes();
            uncommitted.put(next.proposal.getId(), next);
            entry.add(next);
        }
        waitingBytes -= bytes;
        return entry;
    }

    private boolean fitOneEntry(int proposals, long bytes) {
        return merge.isPresent()
                && proposals <= SharedConfirmations.MAX_PROPOSALS
                && bytes <= SharedConfirmations.MAX_BYTES;
    }

    private void finish(List<Pending> entry, Duration commitTime, ProposeReply reply, @Nullable Throwable failure) {
        boolean awaitsCompany;
        synchronized (this) {
            entry.forEach(pending -> uncommitted.remove(pending.proposal.getId()));
            // A full entry has nobody to wait for.
            awaitsCompany = (entry.size() > 1 || !waiting.isEmpty()) && fitOneEntry(waiting.size(), waitingBytes);
        }
        Duration pause = failure == null && reply.hasIndex() ? rest.after(commitTime, awaitsCompany) : Duration.ZERO;
        for (Pending pending : entry) {
            if (failure == null) {
                pending.reply.complete(reply);
            } else {
                pending.reply.completeExceptionally(failure);
            }
        }
        if (pause.isZero()) {
            releasePermit();
        } else {
            CompletableFuture.delayedExecutor(pause.toNanos(), TimeUnit.NANOSECONDS, threads)
                    .execute(this::releasePermit);
        }
    }
}
