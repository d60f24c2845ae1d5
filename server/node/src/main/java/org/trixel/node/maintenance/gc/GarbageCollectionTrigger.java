package org.trixel.node.maintenance.gc;

import com.google.common.collect.Comparators;
import java.time.Duration;
import org.trixel.catalog.state.RetentionRegistry;
import org.trixel.model.time.RetentionPolicy;
import org.trixel.node.maintenance.controller.MaintenancePlanner;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.Stopwatch;

/**
 * Prompts the catalog to collect garbage: from the maintenance controller, it periodically proposes a log entry at
 * which the catalog's state machine removes expired jobs, versions and batches. The entry also advances the log's clock
 * when nothing else does.
 *
 * <p>It decides nothing itself, so this node's clock may be wrong. While nothing is waiting to expire, it writes
 * nothing.
 */
public final class GarbageCollectionTrigger implements MaintenancePlanner {
    private static final Duration MAX_PAUSE = Duration.ofMinutes(1);
    private static final int ROUNDS_PER_RETENTION = 8;
    private static final Duration CATALOG_TIMEOUT = Duration.ofSeconds(5);

    /** How long one call may spend on a backlog. Other planners, and other writes, get the rest of the time. */
    private static final Duration TURN = Duration.ofMillis(250);

    private final RetentionRegistry retentionRegistry;
    private final Stopwatch sinceRound = new Stopwatch();
    private boolean hasBacklog = true;

    public GarbageCollectionTrigger(RetentionRegistry retentionRegistry) {
        this.retentionRegistry = retentionRegistry;
    }

    @Override
    public void plan() {
        if (hasBacklog || sinceRound.elapsed().compareTo(pause()) >= 0) {
            IdleTimeout turn = new IdleTimeout(TURN);
            do {
                hasBacklog = retentionRegistry.isWaiting() && retentionRegistry.collect(CATALOG_TIMEOUT);
            } while (hasBacklog && !turn.isOver());
            sinceRound.restart();
        }
    }

    private Duration pause() {
        RetentionPolicy policy = retentionRegistry.state().policy();
        return Comparators.min(
                MAX_PAUSE, Comparators.min(policy.versions(), policy.jobs()).dividedBy(ROUNDS_PER_RETENTION));
    }
}
