package org.trixel.protocol.rpc;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.Pong;

/**
 * Blocking gRPC calls to one node, from a client or another node, with failure detection by pings. Calls have no
 * deadline, since work may take any time, though they may have a {@link StallLimit}.
 * A call that has been quiet for half a second pings the node over a
 * second socket, and fails with {@code NODE_UNREACHABLE} if that goes unanswered. So a frozen node is noticed in
 * seconds, and an idle connection sends nothing. A ping's deadline is stretched by the {@link LocalHealth} of either
 * end, and begins again with any reply of the node. Thread-safe.
 */
public final class NodeConnection implements AutoCloseable {
    public static final int MAX_MESSAGE_BYTES = 64 << 20;
    public static final int MAX_HEADERS_BYTES = 64 << 10;

    /** How many replies of a call are in the caller's heap at most, unless it asks for fewer. */
    public static final int REPLIES_AHEAD = 4;

    static final Duration QUIET = Duration.ofMillis(500);
    private static final Duration PING_DEADLINE = Duration.ofMillis(2500);

    /** However much else the other sends meanwhile. */
    private static final Duration MAX_PING_WAIT = Duration.ofSeconds(20);

    /** Giving up on every node would only add to the work of this one's sockets. */
    private static final Duration MAX_PING_WAIT_IF_SWAMPED = Duration.ofSeconds(40);

    /** For how long a node's word that it is short of processor time is believed. */
    private static final Duration STRETCH_LASTS = Duration.ofSeconds(30);

    /** A ping that has waited for this long is seldom answered. */
    private static final Duration SILENT_AFTER = Duration.ofSeconds(1);

    /** A large network forgets the way to a peer in this time, and may take seconds to find it again. */
    private static final Duration PATH_LASTS = Duration.ofSeconds(30);

    private static final Duration PING_DEADLINE_ON_NEW_PATH = PING_DEADLINE.multipliedBy(3);

    private final String node;
    private final Dialer.CloseableChannel calls;
    /** Pings have their own socket, so that they do not queue behind megabytes on a slow link. */
    private final Dialer.CloseableChannel pings;

    private final Runnable onSuspicion;
    private final PingBackoff pingBackoff = new PingBackoff();
    private final LocalHealth health;
    private final DelayTimer quietTimer;

    private volatile long lastHeardNanos = System.nanoTime() - PING_DEADLINE.toNanos();
    private volatile boolean hasBeenHeard;
    private volatile boolean mayNeedNewPath;
    private volatile boolean pingsHaveTheirSocket = true;
    private @Nullable CompletableFuture<Pong> ping;
    private long pingedNanos;
    private volatile double calleesStretch = 1;
    private volatile IdleTimeout calleesStretchLasts = new IdleTimeout(Duration.ZERO);

    /** @param onSuspicion told when the node is slow to answer a ping, before it is given up on */
    public NodeConnection(String node, String host, int port, Dialer dialer, Runnable onSuspicion) {
        this(node, host, port, dialer, onSuspicion, dialer.health());
    }

    NodeConnection(String node, String host, int port, Dialer dialer, Runnable onSuspicion, LocalHealth health) {
        this.node = node;
        this.health = health;
        this.onSuspicion = onSuspicion;
        quietTimer = dialer.quietTimer();
        calls = dialer.dial(host, port);
        pings = dialer.dial(host, port);
    }

    /** Gives a ping longer whenever the node has not been heard lately. It counts as silent just as soon. */
    public void allowForSlowPaths() {
        mayNeedNewPath = true;
    }

    /** Within a site. A node that hears all its many neighbours late must not then shake hands with each of them again. */
    public void pingOverTheCallsSocket() {
        pingsHaveTheirSocket = false;
    }

    /** For services that bring their own deadlines. */
    public Channel channel() {
        return calls;
    }

    /**
     * Hands each reply to {@code replies} on this thread, which sets the sender's pace. If this throws, or the thread
     * is interrupted, the call is cancelled at the other end too.
     */
    public <Q, R> void stream(MethodDescriptor<Q, R> method, Q request, Consumer<R> replies) {
        stream(calls, method, request, REPLIES_AHEAD, replies);
    }

    /** Likewise, and runs {@code whenQuiet}, which may throw, after each half second without a reply. */
    public <Q, R> void stream(MethodDescriptor<Q, R> method, Q request, Consumer<R> replies, Runnable whenQuiet) {
        stream(method, request, replies, quietTimer, whenQuiet);
    }

    /** Likewise, after each of this timer's delays. */
    public <Q, R> void stream(
            MethodDescriptor<Q, R> method, Q request, Consumer<R> replies, DelayTimer timer, Runnable whenQuiet) {
        TrixelException.throwIfInterrupted();
        LivenessCheck liveness = new LivenessCheck();
        StreamingCall<Q, R> call = new StreamingCall<>(calls, method, request, REPLIES_AHEAD, StallLimit.none());
        call.timer = timer;
        exchange(call, replies, () -> {
            liveness.run();
            whenQuiet.run();
        });
    }

    /** Likewise, over any channel to the same node, and with at most so many replies in the heap. */
    public <Q, R> void stream(
            Channel channel, MethodDescriptor<Q, R> method, Q request, int repliesAhead, Consumer<R> replies) {
        stream(channel, method, request, repliesAhead, StallLimit.none(), replies);
    }

    /** Likewise, but also fails with {@code NODE_UNREACHABLE} if the call stalls. */
    public <Q, R> void stream(
            Channel channel,
            MethodDescriptor<Q, R> method,
            Q request,
            int repliesAhead,
            StallLimit limit,
            Consumer<R> replies) {
        // Starting a call serialises its request, which a cancelled loop must not do for node after node.
        TrixelException.throwIfInterrupted();
        LivenessCheck liveness = new LivenessCheck();
        exchange(
                new StreamingCall<>(channel, method, request, repliesAhead, limit),
                replies.andThen(_ -> limit.progressed()),
                () -> {
                    liveness.run();
                    limit.check(node, health);
                });
    }

    private <Q, R> void exchange(StreamingCall<Q, R> exchange, Consumer<R> replies, Runnable whenQuiet) {
        try {
            exchange.drain(replies, whenQuiet);
        } finally {
            exchange.cancel();
        }
    }

    /** Begins a call that streams both ways. It runs {@code whenQuiet}, which may throw, after each half second of waiting. */
    public <Q, R> DuplexCall<Q, R> open(MethodDescriptor<Q, R> method, Runnable whenQuiet) {
        return open(method, () -> Duration.ZERO, whenQuiet);
    }

    /** Likewise, for a call that is costly to repeat: the node is given up on only once its pings have failed for so long. */
    public <Q, R> DuplexCall<Q, R> open(
            MethodDescriptor<Q, R> method, Supplier<Duration> patience, Runnable whenQuiet) {
        LivenessCheck liveness = new LivenessCheck();
        liveness.patience = patience;
        return new DuplexCall<>(node, calls.newCall(method, CallOptions.DEFAULT), () -> {
            liveness.run();
            whenQuiet.run();
        });
    }

    /** Shares a ping that is under way. Fails with a {@link TrixelException} within a few seconds. */
    public synchronized CompletableFuture<Pong> ping() {
        if (ping == null || ping.isDone()) {
            pingedNanos = System.nanoTime();
            ping = pingAnew();
        }
        return ping;
    }

    /** Whether a ping has long been waiting, and nothing else has come meanwhile. It sends none itself. */
    public boolean isSilent() {
        return isSilentFor(SILENT_AFTER);
    }

    public synchronized boolean isSilentFor(Duration time) {
        long since = Math.max(pingedNanos, lastHeardNanos);
        return ping != null
                && !ping.isDone()
                && System.nanoTime() - since > stretch(time).toNanos();
    }

    /** Either end may be the slow one. */
    private Duration stretch(Duration timeout) {
        return LocalHealth.stretch(
                timeout, Math.max(health.factor(), calleesStretchLasts.isOver() ? 1 : calleesStretch));
    }

    /** Always sends a new ping, so that its answer takes a whole round trip. */
    public CompletableFuture<Pong> pingAnew() {
        CompletableFuture<Pong> answer = new CompletableFuture<>();
        Thread.startVirtualThread(() -> sendPing(answer));
        return answer;
    }

    private void sendPing(CompletableFuture<Pong> answer) {
        Stopwatch roundTrip = new Stopwatch();
        try {
            StreamingCall<Empty, Pong> call = new StreamingCall<>(
                    pingsHaveTheirSocket ? pings : calls,
                    ClientsGrpc.getPingMethod(),
                    Empty.getDefaultInstance(),
                    REPLIES_AHEAD,
                    StallLimit.none());
            Consumer<Pong> heard = pong -> {
                calleesStretch = pong.getTimeoutStretch();
                calleesStretchLasts = new IdleTimeout(STRETCH_LASTS);
                answer.complete(pong);
            };
            exchange(call, heard, () -> {
                giveUpIfOverdue(roundTrip.elapsed());
                onSuspicion.run();
            });
            pingBackoff.answeredIn(roundTrip.elapsed());
        } catch (RuntimeException e) {
            answer.completeExceptionally(e);
        }
    }

    /** Judged anew as the ping waits: a burst of handshakes may starve this process only after it was sent. */
    private void giveUpIfOverdue(Duration waited) {
        Duration silence = Comparators.min(waited, Duration.ofNanos(System.nanoTime() - lastHeardNanos));
        // The more nodes would be blamed at once, the less likely it is their fault. Hedges do not wait for this.
        Duration deadline =
                Comparators.max(stretch(PING_DEADLINE), PING_DEADLINE.multipliedBy(health.lateNeighbours()));
        if (mayNeedNewPath && (!hasBeenHeard || System.nanoTime() - lastHeardNanos > PATH_LASTS.toNanos())) {
            deadline = Comparators.max(deadline, PING_DEADLINE_ON_NEW_PATH);
        }
        Duration most = health.isSwamped() ? MAX_PING_WAIT_IF_SWAMPED : MAX_PING_WAIT;
        if (silence.compareTo(deadline) >= 0 || waited.compareTo(most) >= 0) {
            throw RpcFailures.unreachable(node, "a ping has waited for %d ms".formatted(waited.toMillis()));
        }
    }

    @Override
    public void close() {
        calls.close();
        pings.close();
    }

    /** A node that refuses the token is alive. It may be about to report a write that the token began in time. */
    private static boolean wentUnanswered(CompletableFuture<Pong> ping) {
        return ping.isCompletedExceptionally()
                && !(ping.state() == Future.State.FAILED
                        && ping.exceptionNow() instanceof TrixelException e
                        && e.code() == ErrorCode.BAD_TOKEN);
    }

    /** Runs each time a call has been quiet for a while: pings the node, and throws if the last ping failed. */
    private final class LivenessCheck implements Runnable {
        private @Nullable CompletableFuture<Pong> asked;
        private Supplier<Duration> patience = () -> Duration.ZERO;
        private @Nullable Stopwatch sinceFailure;

        @Override
        public void run() {
            long silentNanos = System.nanoTime() - lastHeardNanos;
            Duration tolerated = health.isCongested() ? PingBackoff.MAX_SILENCE : pingBackoff.toleratedSilence();
            if (silentNanos < tolerated.toNanos()) {
                return;
            }
            if (asked != null && wentUnanswered(asked) && silentNanos > PING_DEADLINE.toNanos()) {
                if (sinceFailure == null || sinceFailure.elapsed().toNanos() > silentNanos) {
                    sinceFailure = new Stopwatch();
                }
                if (sinceFailure.elapsed().compareTo(patience.get()) >= 0) {
                    throw new TrixelException(ErrorCode.NODE_UNREACHABLE, "Node %s has stopped answering.", node);
                }
            }
            asked = ping();
        }
    }

    /** One call, whose events are passed from gRPC's threads to the caller's. */
    private final class StreamingCall<Q, R> extends ClientCall.Listener<R> {
        private sealed interface Event<R> {}

        private record Reply<R>(R message) implements Event<R> {}

        private record Closed<R>(Status status, Metadata trailers) implements Event<R> {}

        private record Quiet<R>() implements Event<R> {}

        private final BlockingQueue<Event<R>> events = new LinkedBlockingQueue<>();
        private final ClientCall<Q, R> call;
        private final int repliesAhead;
        private DelayTimer timer;
        private int repliesOwed;
        private boolean hasHadReply;

        /** Cancelling or asking for more would then only wake the socket's thread. */
        private volatile boolean hasEnded;

        StreamingCall(Channel channel, MethodDescriptor<Q, R> method, Q request, int repliesAhead, StallLimit limit) {
            // Replies are only queued, which needs no thread in between.
            call = channel.newCall(
                    method, limit.addTo(CallOptions.DEFAULT.withExecutor(MoreExecutors.directExecutor())));
            call.start(this, new Metadata());
            this.repliesAhead = repliesAhead;
            timer = limit.timer().orElse(quietTimer);
            call.sendMessage(request);
            call.halfClose();
            // Last, so that the socket's thread is woken once for all of this.
            call.request(repliesAhead);
        }

        @Override
        public void onMessage(R message) {
            lastHeardNanos = System.nanoTime();
            hasBeenHeard = true;
            events.add(new Reply<>(message));
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            hasEnded = true;
            events.add(new Closed<>(status, trailers));
        }

        void cancel() {
            if (!hasEnded) {
                call.cancel("The caller is done", null);
            }
        }

        private Event<R> next() {
            try (var _ = timer.set(() -> events.add(new Quiet<>()))) {
                return InterruptibleWaits.take(events);
            } finally {
                // The alarm may have rung just after a reply came.
                events.removeIf(Quiet.class::isInstance);
            }
        }

        /** Not after the first reply, which is mostly the only one: asking wakes the socket's thread. */
        private void askForMore() {
            repliesOwed++;
            if (!hasEnded && (hasHadReply || repliesAhead == 1)) {
                call.request(repliesOwed);
                repliesOwed = 0;
            }
            hasHadReply = true;
        }

        void drain(Consumer<R> replies, Runnable whenQuiet) {
            while (true) {
                switch (next()) {
                    case Quiet<R> _ -> whenQuiet.run();
                    case Reply<R>(R message) -> {
                        replies.accept(message);
                        askForMore();
                    }
                    case Closed<R>(Status status, Metadata trailers) -> {
                        if (status.isOk()) {
                            return;
                        }
                        throw RpcFailures.decode(node, status, trailers);
                    }
                }
            }
        }
    }
}
