package org.trixel.node.maintenance.gc;

import com.google.common.collect.Comparators;
import java.time.Duration;
import org.trixel.catalog.state.RetentionRegistry;
import org.trixel.model.time.RetentionPolicy;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.Stopwatch;

/**
 * Asks the catalog now and then to collect what has expired, which also moves the log's clock when nothing else does.
 * It decides nothing, so its own clock may be wrong. Once nothing is left to expire, it writes nothing.
 */
public final class GarbageCollectionTrigger {
    private static final Duration MAX_PAUSE = Duration.ofMinutes(1);
    private static final int ROUNDS_PER_RETENTION = 8;
    private static final Duration CATALOG_TIMEOUT = Duration.ofSeconds(5);

    /** A backlog gets this much of each turn. Other planners, and other writes, get the rest. */
    private static final Duration TURN = Duration.ofMillis(250);

    private final RetentionRegistry retentionRegistry;
    private final Stopwatch sinceRound = new Stopwatch();
    private boolean hasBacklog = true;

    public GarbageCollectionTrigger(RetentionRegistry retentionRegistry) {
        this.retentionRegistry = retentionRegistry;
    }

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
