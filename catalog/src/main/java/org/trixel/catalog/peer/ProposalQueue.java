package org.trixel.catalog.peer;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.trixel.catalog.v1.Proposal;
import org.trixel.catalog.v1.ProposeReply;

/**
 * The leader's bounded backlog. A leader that is short of processor time must spend none on copies, or on writes that
 * nobody waits for. So a copy shares the outcome of the proposal that is under way, one that is given up before its turn
 * is dropped, and one for which there is no room is refused. Thread-safe.
 */
final class ProposalQueue {
    /** More would only queue for Ratis's lock, where they cannot be dropped. It bounds appending, not committing. */
    static final int MAX_APPENDING = 2;

    /** Above the shared writes that 180 nodes can have under way. A writer that is refused backs off. */
    static final int MAX_WAITING = 2048;

    private static final class Pending {
        final Proposal proposal;
        final CompletableFuture<ProposeReply> reply = new CompletableFuture<>();
        int askers;

        Pending(Proposal proposal) {
            this.proposal = proposal;
        }
    }

    private final Function<Proposal, CompletableFuture<ProposeReply>> append;
    private final Executor threads;
    private final Map<ByteString, Pending> waiting = new LinkedHashMap<>();
    private final Map<ByteString, Pending> uncommitted = new HashMap<>();
    private int appending;

    /** @param append may block until the proposal is in the leader's own log */
    ProposalQueue(Function<Proposal, CompletableFuture<ProposeReply>> append, Executor threads) {
        this.append = append;
        this.threads = threads;
    }

    /** Never blocks. Cancel the result to give the proposal up, which may be too late to keep it out of the log. */
    synchronized CompletableFuture<ProposeReply> submit(Proposal proposal) {
        Pending known = uncommitted.get(proposal.getId());
        if (known == null && waiting.size() >= MAX_WAITING && !waiting.containsKey(proposal.getId())) {
            return CompletableFuture.failedFuture(new RejectedExecutionException("The leader's backlog is full"));
        }
        Pending pending = known != null ? known : waiting.computeIfAbsent(proposal.getId(), _ -> new Pending(proposal));
        pending.askers++;
        CompletableFuture<ProposeReply> reply = pending.reply.copy();
        var _ = reply.whenComplete((_, _) -> withdraw(pending));
        if (known == null && appending < MAX_APPENDING) {
            threads.execute(this::appendWhileAnyWait);
            appending++;
        }
        return reply;
    }

    private synchronized void withdraw(Pending pending) {
        if (--pending.askers == 0) {
            waiting.remove(pending.proposal.getId(), pending);
        }
    }

    private void appendWhileAnyWait() {
        for (Pending next; (next = takeNext()) != null; ) {
            Pending pending = next;
            var _ = CompletableFuture.completedFuture(pending.proposal)
                    .thenCompose(append)
                    .whenComplete((reply, failure) -> finish(pending, reply, failure));
        }
    }

    private synchronized @Nullable Pending takeNext() {
        Iterator<Pending> oldest = waiting.values().iterator();
        if (!oldest.hasNext()) {
            appending--;
            return null;
        }
        Pending next = oldest.next();
        oldest.remove();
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
    }
}
