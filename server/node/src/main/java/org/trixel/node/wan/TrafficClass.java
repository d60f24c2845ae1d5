package org.trixel.node.wan;

import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.trixel.protocol.v1.PeersGrpc;

/**
 * Who gets a link first, after the catalog, which is never held back. Each class slows down at a shorter queue than the
 * one above it, and so has left the link before that one feels any need to.
 */
enum TrafficClass {
    JOB(Duration.ofMillis(60), 0.9, 0.01, 512e3, 8e6),
    INGEST(Duration.ofMillis(25), 0.9, 0.01, 256e3, 4e6),
    REPAIR(Duration.ofMillis(10), 0.8, 0.005, 64e3, 1e6);

    private static final Map<MethodDescriptor<?, ?>, TrafficClass> BY_METHOD = Map.of(
            PeersGrpc.getMergeMethod(), JOB,
            PeersGrpc.getScanMethod(), JOB,
            PeersGrpc.getExtractMethod(), JOB,
            PeersGrpc.getSummariseMethod(), JOB,
            PeersGrpc.getRelayMethod(), INGEST,
            PeersGrpc.getCopyMethod(), REPAIR);

    final Duration maxQueueDelay;
    /** When the queue is too long, the part that it keeps of what the link carries for it. */
    final double backoffFactor;
    /** By how much each calm round steepens its growth. */
    final double acceleration;
    /** In bytes a second from one node. Above 0, so that a class is slowed but never stopped. */
    final double minRate;

    final double initialRate;

    TrafficClass(
            Duration maxQueueDelay, double backoffFactor, double acceleration, double minRate, double initialRate) {
        this.maxQueueDelay = maxQueueDelay;
        this.backoffFactor = backoffFactor;
        this.acceleration = acceleration;
        this.minRate = minRate;
        this.initialRate = initialRate;
    }

    /** Empty for the small calls, which travel with the catalog's. */
    static Optional<TrafficClass> of(MethodDescriptor<?, ?> method) {
        return Optional.ofNullable(BY_METHOD.get(method));
    }
}
