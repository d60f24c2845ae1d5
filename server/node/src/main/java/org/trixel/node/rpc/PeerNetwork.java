package org.trixel.node.rpc;

import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.federation.Member;
import org.trixel.protocol.rpc.LocalHealth;

/**
 * How a node calls the other nodes, and itself: blocking RPCs, and a failure detector's hint about which nodes are
 * down. {@link GrpcNetwork} implements it. Thread-safe.
 */
public interface PeerNetwork {
    Member self();

    /**
     * Blocks until the last reply. Fails with {@link ErrorCode#NODE_UNREACHABLE} if the node dies or freezes, or
     * if the call makes no progress for as long as {@link CallLimits} allows.
     */
    <Q, R> void stream(Member to, MethodDescriptor<Q, R> method, Q request, Consumer<R> replies);

    /** Likewise, for replies that may be large: at most so many are in this node's heap at once. */
    default <Q, R> void stream(
            Member to, MethodDescriptor<Q, R> method, Q request, int repliesAhead, Consumer<R> replies) {
        stream(to, method, request, replies);
    }

    /** Whether the node has lately failed to answer. Only a hint: a wrong guess may cost time, never an answer. */
    boolean isSuspect(Member member);

    RepairRateLimiter repairRateLimiter();

    JobTrafficLedger jobTraffic();

    /** The delay that a shortage of processors at this node has lately added to a round trip. */
    default Duration lag() {
        return Duration.ZERO;
    }

    /** Stretches the timeouts after which this node gives up on others. */
    default LocalHealth health() {
        return new LocalHealth();
    }

    default <Q, R> R call(Member to, MethodDescriptor<Q, R> method, Q request) {
        List<R> replies = new ArrayList<>();
        stream(to, method, request, replies::add);
        return replies.getLast();
    }

    /** Likewise, with the caller's own limit on the time without progress, which {@link #health} stretches. */
    default <Q, R> R call(Member to, MethodDescriptor<Q, R> method, Q request, Duration stallLimit) {
        return call(to, method, request);
    }

    default boolean isAtThisSite(Member member) {
        return member.site().equals(self().site());
    }
}
