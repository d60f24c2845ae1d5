package org.trixel.node.rpc;

import static java.util.Map.entry;
import static java.util.Objects.requireNonNull;

import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.StallLimit;
import org.trixel.protocol.v1.PeersGrpc;

/**
 * The {@link StallLimit} of each call between nodes whose caller gives none, with a circuit breaker. A node that has let
 * a call stall is not asked the same for a while, so that it does not hold up every round of some loop. Then it gets
 * twice as long, since it may only be slow. Thread-safe.
 */
final class CallLimits {
    /** A job's merges, scans and summaries are not here: they queue behind other jobs, and have the job's timeout. */
    static final Map<MethodDescriptor<?, ?>, Duration> LIMITS = Map.ofEntries(
            entry(PeersGrpc.getCopyMethod(), Duration.ofSeconds(20)),
            entry(PeersGrpc.getReadPagesMethod(), Duration.ofSeconds(20)),
            entry(PeersGrpc.getProveCompletenessMethod(), Duration.ofSeconds(20)),
            entry(PeersGrpc.getReportLoadMethod(), Duration.ofSeconds(20)),
            entry(PeersGrpc.getTakeLoansMethod(), Duration.ofSeconds(5)),
            entry(PeersGrpc.getShareCrashesMethod(), Duration.ofSeconds(20)),
            entry(PeersGrpc.getReportTrafficMethod(), Duration.ofSeconds(20)),
            entry(PeersGrpc.getKeepSummariesMethod(), Duration.ofSeconds(20)),
            entry(PeersGrpc.getReportJobsMethod(), Duration.ofSeconds(20)),
            entry(PeersGrpc.getGiveReceiptsMethod(), Duration.ofSeconds(30)),
            entry(PeersGrpc.getStandInMethod(), Duration.ofMinutes(2)),
            entry(PeersGrpc.getEstimateSplitMethod(), Duration.ofMinutes(2)),
            entry(PeersGrpc.getTakeHeldMethod(), Duration.ofMinutes(2)),
            entry(PeersGrpc.getPassOnHeldMethod(), Duration.ofMinutes(10)),
            entry(PeersGrpc.getExtractMethod(), Duration.ofMinutes(2)),
            entry(PeersGrpc.getReadExcerptsMethod(), Duration.ofSeconds(30)),
            entry(PeersGrpc.getPickCellsMethod(), Duration.ofSeconds(30)),
            entry(PeersGrpc.getReadStageMethod(), Duration.ofMinutes(2)),
            entry(PeersGrpc.getBuildCompactedMethod(), Duration.ofMinutes(5)),
            entry(PeersGrpc.getBackfillMethod(), Duration.ofMinutes(10)));

    static final Duration OF_A_PROBE = Duration.ofSeconds(2);

    private static final Duration REST = Duration.ofMinutes(1);
    private static final int MAX_FACTOR = 4;

    private record Callee(Member node, String method) {}

    /** @param factor by which the next call's limit is multiplied */
    private record Stall(int factor, IdleTimeout rest) {}

    private final Map<Callee, Stall> stalls = new ConcurrentHashMap<>();

    /** The most that a call of one of the {@link #LIMITS} may stall. */
    static Duration longest(MethodDescriptor<?, ?> method) {
        return requireNonNull(LIMITS.get(method)).multipliedBy(MAX_FACTOR);
    }

    /** Leaves a call to its usual limit and circuit breaker, if the caller's limit allows for those. */
    static <Q, R> R call(PeerNetwork network, Member to, MethodDescriptor<Q, R> method, Q request, Duration limit) {
        return LIMITS.containsKey(method) && limit.compareTo(longest(method)) >= 0
                ? network.call(to, method, request)
                : network.call(to, method, request, limit);
    }

    boolean isResting(Member node, MethodDescriptor<?, ?> method) {
        Stall last = stalls.get(new Callee(node, method.getFullMethodName()));
        return last != null && !last.rest().isOver();
    }

    /** The next call keeps its longer limit. */
    void endRest(Member node, MethodDescriptor<?, ?> method) {
        stalls.computeIfPresent(
                new Callee(node, method.getFullMethodName()),
                (_, last) -> new Stall(last.factor(), new IdleTimeout(Duration.ZERO)));
    }

    void run(Member to, MethodDescriptor<?, ?> method, Consumer<StallLimit> call) {
        Duration usual = LIMITS.get(method);
        if (usual == null) {
            call.accept(StallLimit.none());
            return;
        }
        Callee callee = new Callee(to, method.getFullMethodName());
        Stall last = stalls.get(callee);
        if (isResting(to, method)) {
            throw new TrixelException(ErrorCode.NODE_UNREACHABLE, "Node %s has just let such a call stall.", to);
        }
        int factor = last == null ? 1 : last.factor();
        StallLimit limit = new StallLimit(usual.multipliedBy(factor));
        try {
            call.accept(limit);
            if (last != null) {
                stalls.remove(callee, last);
            }
        } finally {
            if (limit.wasReached()) {
                stalls.put(callee, new Stall(Math.min(2 * factor, MAX_FACTOR), new IdleTimeout(REST)));
            }
        }
    }
}
