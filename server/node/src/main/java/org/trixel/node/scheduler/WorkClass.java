package org.trixel.node.scheduler;

import java.time.Duration;

/**
 * The classes of work among which the {@link FairShareQueue} first divides a node's cores. Small jobs weigh most, so
 * that they stay interactive beside large ones. Time that one class leaves unused goes to the others.
 */
enum WorkClass {
    SMALL(17, Duration.ofMillis(2)),
    /** Cutting and checking the batches of ingests, whose clients wait for them. */
    INGEST(8, Duration.ofMillis(2)),
    /** Repairs, compactions and halo supplements. */
    MAINTENANCE(1, Duration.ofMillis(10)),
    LARGE(2, Duration.ofMillis(100));

    /** The classes that have work share the time in proportion to this. */
    final int weight;

    /**
     * When its turn has come, how long other work may have run before it gives way. Each change of work cools caches.
     */
    final long graceNanos;

    WorkClass(int weight, Duration grace) {
        this.weight = weight;
        this.graceNanos = grace.toNanos();
    }
}
