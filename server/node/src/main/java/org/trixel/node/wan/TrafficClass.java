package org.trixel.node.wan;

import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.trixel.protocol.v1.PeersGrpc;

/**
 * The priority classes of paced traffic between sites, highest first. The catalog comes before them all, and is never
 * held back. Each class slows down at a shorter queueing delay than the class above it, so it has yielded the link
 * before that class needs to slow down.
 */
enum TrafficClass {
    JOB(Duration.ofMillis(60), 0.9, 0.01, 512e3, 8e6),
    INGEST(Duration.ofMillis(25), 0.9, 0.01, 256e3, 4e6),
    REPAIR(Duration.ofMillis(10), 0.8, 0.005, 64e3, 1e6);

    private static final Map<MethodDescriptor<?, ?>, TrafficClass> BY_METHOD = Map.of(
            PeersGrpc.getMergeMethod(), JOB,
            PeersGrpc.getScanMethod(), JOB,
            PeersGrpc.getCombineMethod(), JOB,
            PeersGrpc.getExtractMethod(), JOB,
            PeersGrpc.getSummariseMethod(), JOB,
            PeersGrpc.getRelayMethod(), INGEST,
            PeersGrpc.getCopyMethod(), REPAIR);

    /** The queueing delay above which the class cuts its rate. */
    final Duration maxQueueDelay;
    /** When the delay is too long, the fraction of its delivered rate that the class keeps. */
    final double backoffFactor;
    /** How much each round without congestion adds to the rate's growth factor. */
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
