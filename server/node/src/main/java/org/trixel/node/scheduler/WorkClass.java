package org.trixel.node.scheduler;

import java.time.Duration;

/** The kinds of work among which a node's cores are divided first. What one leaves unused goes to the others. */
enum WorkClass {
    SMALL(17, Duration.ofMillis(2)),
    /** Checks of a loader's parcels. They are brief, and an acknowledgement waits for them. */
    VERIFICATION(8, Duration.ofMillis(2)),
    /** Streamed ingests, repairs and halos. */
    MAINTENANCE(1, Duration.ofMillis(10)),
    LARGE(2, Duration.ofMillis(100));

    /** The kinds that have work share the time in proportion to this. */
    final int weight;

    /** When its turn has come, how long other work may have run before it gives way. Each change of work cools caches. */
    final long graceNanos;

    WorkClass(int weight, Duration grace) {
        this.weight = weight;
        this.graceNanos = grace.toNanos();
    }
}
