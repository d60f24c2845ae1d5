package org.trixel.client;

import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.Dialer;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.rpc.NodeConnection;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.Committed;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.ListRequest;
import org.trixel.protocol.v1.Pong;

/**
 * Client-side failover; every request of a {@link TrixelClient} goes through here. It tries the request at a node of
 * the {@link NodePool}, looks up each failure's {@link Remedy}, and tries again until the request's one {@link
 * ProgressDeadline} has passed. Retries after a busy node's refusal wait for as long as that node
 * says, and draw on the {@link RetryBudget}. Every request of the protocol is safe to repeat. Thread-safe.
 */
final class FailoverNodes implements AutoCloseable {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);

    /** A node that is lost later than this into a try has wasted the request's time, in its queue or by freezing. */
    private static final Duration SLOW_FAILURE = Duration.ofSeconds(2);

    private final NodePool pool;
    private final RetryBudget budget = new RetryBudget(new Stopwatch()::elapsed);
    private final AtomicLong seenVersion = new AtomicLong();

    FailoverNodes(List<String> urls, Dialer dialer) {
        this(urls, dialer, NodePool.FAILBACK_AFTER);
    }

    FailoverNodes(List<String> urls, Dialer dialer, Duration failbackAfter) {
        pool = new NodePool(urls, dialer, failbackAfter);
    }

    /** Starts the timer of a request. */
    ProgressDeadline deadline(Duration timeout, ProgressListener listener) {
        return new ProgressDeadline(timeout, pool::stretch, listener);
    }

    /** @param request made anew for each try, from the milliseconds that the node may wait */
    <Q, R> R call(MethodDescriptor<Q, R> method, LongFunction<Q> request, Duration timeout) {
        List<R> replies = new ArrayList<>();
        withFailover(
                deadline(timeout, ProgressListener.NONE),
                node -> node.call(method, request.apply(node.waitMillis()), replies::add));
        return replies.getLast();
    }

    /** As {@link #call}, for work that may take longer than the timeout, and whose node bounds its own waits. */
    <Q, R> R callUntimed(MethodDescriptor<Q, R> method, Q request, Duration timeout) {
        List<R> replies = new ArrayList<>();
        withFailover(deadline(timeout, ProgressListener.NONE), node -> node.callUntimed(method, request, replies::add));
        return replies.getLast();
    }

    interface WriteRequest<Q> {
        Q make(long timeoutMillis, long seenVersion);
    }

    /**
     * As {@link #call}, for a write that the catalog refuses if it would undo one newer than its {@code seen_version}.
     * Only a client that still waits raises that version, so a request that outlives it overwrites nothing later.
     */
    <Q> Committed write(MethodDescriptor<Q, Committed> method, WriteRequest<Q> request, Duration timeout) {
        Committed reply =
                writeAsOfSeen(timeout, seen -> call(method, millis -> request.make(millis, seen.getAsLong()), timeout));
        noteVersion(reply.getVersion());
        return reply;
    }

    /** Makes a write that names the newest version which this client has seen, and makes it again after a conflict. */
    <R> R writeAsOfSeen(Duration timeout, Function<LongSupplier, R> write) {
        AtomicBoolean isRepeat = new AtomicBoolean();
        return untilNoConflict(timeout, () -> {
            if (isRepeat.getAndSet(true)) {
                noteVersion(call(ClientsGrpc.getPingMethod(), _ -> Empty.getDefaultInstance(), timeout)
                        .getVersion());
            }
            return write.apply(seenVersion::get);
        });
    }

    /**
     * Optimistic concurrency control, for a write that names the state which it has just read. Only this loop reads again,
     * so a request that outlives it can undo nothing that came later.
     */
    static <R> R untilNoConflict(Duration timeout, Supplier<R> readAndWrite) {
        IdleTimeout conflicts = new IdleTimeout(timeout);
        for (boolean isFirstTry = true; ; isFirstTry = false) {
            try {
                return readAndWrite.get();
            } catch (TrixelException e) {
                // The first conflict is no sign of contention. It may even be with a try at a node that then failed.
                if (Remedy.of(e.code()) != Remedy.READ_AGAIN || (!isFirstTry && conflicts.isOver())) {
                    throw e;
                }
            }
        }
    }

    /** As {@link #write}, for a change that names the log index which its client has seen. */
    <Q, R> R writeAtIndex(MethodDescriptor<Q, R> method, WriteRequest<Q> request, Duration timeout) {
        return untilNoConflict(timeout, () -> {
            long seen = call(ClientsGrpc.getPingMethod(), _ -> Empty.getDefaultInstance(), timeout)
                    .getIndex();
            return call(method, millis -> request.make(millis, seen), timeout);
        });
    }

    /** Asks for a list, or for its page that follows a number. */
    <R> R list(MethodDescriptor<ListRequest, R> method, long after, Duration timeout) {
        return call(
                method,
                millis -> ListRequest.newBuilder()
                        .setTimeoutMillis(millis)
                        .setAfter(after)
                        .build(),
                timeout);
    }

    /** Gathers all pages of a list whose items have rising numbers. */
    <R, T> List<T> listAll(
            MethodDescriptor<ListRequest, R> method,
            Function<R, List<T>> items,
            ToLongFunction<T> number,
            Duration timeout) {
        List<T> all = new ArrayList<>();
        for (long after = 0; all.addAll(items.apply(list(method, after, timeout))); ) {
            after = number.applyAsLong(all.getLast());
        }
        return all;
    }

    /** Notes a version that a node has reported, for the {@code seen_version} of later writes. */
    void noteVersion(long version) {
        seenVersion.accumulateAndGet(version, Math::max);
    }

    /**
     * Repeats an attempt, at one node after another, for as long as its failures may be that node's own. No try begins
     * after the timeout, unless the last was lost to a node that died, froze or was cut off. None begins after its grace.
     */
    void withFailover(ProgressDeadline deadline, Consumer<NodeTry> attempt) {
        withFailover(deadline, Optional.empty(), attempt);
    }

    /** @param preferred HOST:PORT of a node for the first try, in place of the pool's own choice */
    void withFailover(ProgressDeadline deadline, Optional<String> preferred, Consumer<NodeTry> attempt) {
        boolean isOwed = true;
        int refusals = 0;
        boolean mayHaveWritten = false;
        for (boolean isFirstTry = true; ; isFirstTry = false) {
            Optional<Failure> failure;
            try {
                failure = tryOnce(deadline, isFirstTry ? preferred : Optional.empty(), attempt, isOwed, isFirstTry);
            } catch (TrixelException e) {
                throw mayHaveWritten ? afterLostWrite(e) : e;
            }
            if (failure.isEmpty()) {
                budget.succeeded();
                return;
            }
            mayHaveWritten |= failure.get().mayHaveWritten();
            isOwed = deadline.tryFailed(failure.get().error(), failure.get().culprit())
                    && failure.get().wasUnfair();
            if (isOwed ? deadline.isGraceOver() : deadline.isOver()) {
                throw deadline.error();
            }
            TrixelException error = failure.get().error();
            if (!failure.get().hasNextNode()) {
                InterruptibleWaits.sleep(
                        error.retryAfter().isPresent() ? pauseAfterRefusal(error, refusals++, deadline) : RETRY_PAUSE);
            }
        }
    }

    /** A refusal says that nothing was changed. A caller who has lost a right can no longer find out whether that is so. */
    private static TrixelException afterLostWrite(TrixelException failure) {
        return !failure.code().isDenial()
                ? failure
                : new TrixelException(
                        ErrorCode.CATALOG_UNAVAILABLE,
                        "The change may or may not have been made: its reply was lost, and its repeat was refused. %s",
                        failure.getMessage());
    }

    /**
     * Throws the refusal if there is no time or budget to retry. The first retry is soon, since it may be at another node.
     * Later ones have jitter, so that requests that were refused together do not return together.
     */
    private Duration pauseAfterRefusal(TrixelException refusal, int earlierRefusals, ProgressDeadline deadline) {
        long asked = refusal.retryAfter().orElseThrow().toMillis();
        Duration pause = earlierRefusals == 0
                ? RETRY_PAUSE
                : Duration.ofMillis(asked + ThreadLocalRandom.current().nextLong(asked / 2 + 1));
        if (deadline.waited().plus(pause).compareTo(deadline.timeout()) >= 0 || !budget.tryRetry()) {
            throw refusal;
        }
        return pause;
    }

    /** @param wasUnfair whether the try took long, and yet says nothing of whether the request can be met */
    private record Failure(
            TrixelException error, String culprit, boolean wasUnfair, boolean mayHaveWritten, boolean hasNextNode) {}

    /** Throws a failure that no other node would mend. */
    private Optional<Failure> tryOnce(
            ProgressDeadline deadline,
            Optional<String> preferred,
            Consumer<NodeTry> attempt,
            boolean isOwed,
            boolean isFirstTry) {
        Stopwatch tried = new Stopwatch();
        NodePool.Choice node;
        try {
            node = preferred.flatMap(pool::chooseAt).orElseGet(() -> pool.choose(deadline::check));
        } catch (TrixelException e) {
            if (!Remedy.of(e.code()).isFailover()) {
                throw e;
            }
            // On a busy machine a cold JVM may spend the pings' deadlines on its own start.
            return Optional.of(new Failure(
                    e, "", isFirstTry && isSlow(tried), /* mayHaveWritten= */ false, /* hasNextNode= */ false));
        }
        if (node.pong().getFormat() == 0) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "Node %s runs a release before 0.3.0, with which this client cannot work. Use the client of that"
                            + " release, or upgrade the federation: see docs/operations/earlier-releases.md.",
                    pool.addressOf(node.node()));
        }
        deadline.endWait();
        noteVersion(node.pong().getVersion());
        tried.restart();
        NodeTry nodeTry = new NodeTry(pool, node, deadline, isOwed);
        try (nodeTry) {
            attempt.accept(nodeTry);
            return Optional.empty();
        } catch (TrixelException e) {
            boolean isCutOff = nodeTry.wasCutOff()
                    || ((Remedy.of(e.code()) == Remedy.ANOTHER_SITE_IF_CUT_OFF || e.code() == ErrorCode.TOO_FEW_COPIES)
                            && !deadline.isGraceOver()
                            && pool.contactOf(node.connection()) == NodePool.Contact.CUT_OFF);
            Remedy remedy = isCutOff ? Remedy.ANOTHER_SITE : Remedy.of(e.code());
            if (!remedy.isFailover()) {
                throw e;
            }
            if (isCutOff || e.code() == ErrorCode.NODE_UNREACHABLE) {
                nodeTry.nodeWasLost();
            } else if (isLackOfRoom(e)) {
                nodeTry.foundNoRoom();
            }
            if (e.retryAfter().isPresent()) {
                var _ = pool.moveBeside(node, () -> true);
            } else {
                pool.leave(node, remedy);
            }
            String culprit = remedy == Remedy.REPLACE_NODE
                    ? "node " + node.node()
                    : "site " + node.pong().getSite();
            return Optional.of(new Failure(
                    e,
                    culprit,
                    isCutOff || nodeTry.wasSilent() || (remedy == Remedy.REPLACE_NODE && isSlow(tried)),
                    nodeTry.wasWrite() && e.retryAfter().isEmpty(),
                    nodeTry.wasSilent()));
        }
    }

    /** Only its text tells copies that found no room from those that found no node. */
    private static boolean isLackOfRoom(TrixelException failure) {
        return failure.code() == ErrorCode.DISK_FULL
                || (failure.code() == ErrorCode.TOO_FEW_COPIES
                        && String.valueOf(failure.getMessage()).contains(" are full."));
    }

    private static boolean isSlow(Stopwatch tried) {
        return tried.elapsed().compareTo(SLOW_FAILURE) > 0;
    }

    CutOffWatch watch(NodeConnection node) {
        return new CutOffWatch(pool, node);
    }

    NodeConnection connectionTo(String host, int port) {
        return pool.connectionTo(host, port);
    }

    /** Pings the nodes that are listed, all of them. */
    List<CompletableFuture<Pong>> pingAll() {
        return pool.pingAll();
    }

    @Override
    public void close() {
        pool.close();
    }
}
