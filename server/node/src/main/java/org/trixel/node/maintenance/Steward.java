package org.trixel.node.maintenance;

import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.Catalog;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.node.scheduler.Chore;

/**
 * Keeps the federation in shape, from the node that leads the catalog. It remembers nothing that matters and the
 * catalog checks all that it proposes, so it may die at any moment, and two at once do no harm.
 */
public final class Steward implements AutoCloseable {
    public static final Duration CATALOG_WAIT = Duration.ofSeconds(5);

    private static final Logger LOG = LoggerFactory.getLogger(Steward.class);
    private static final Duration PAUSE = Duration.ofSeconds(1);

    private final Chore chore;

    /** The planners take turns, since each change to the map voids the proofs that another is gathering. */
    public Steward(Catalog catalog, List<Planner> planners) {
        chore = new Chore(
                "steward",
                PAUSE,
                planners.stream()
                        .<Runnable>map(planner -> () -> runIfLeading(catalog, planner))
                        .toArray(Runnable[]::new));
    }

    private static void runIfLeading(Catalog catalog, Planner planner) {
        try {
            if (catalog.isReady() && catalog.leads()) {
                planner.plan();
            }
        } catch (TrixelException e) {
            if (e.code() != ErrorCode.STALE_MAP && e.code() != ErrorCode.CATALOG_UNAVAILABLE) {
                throw e;
            }
            LOG.debug("The steward will plan again: {}", e.getMessage());
        }
    }

    @Override
    public void close() {
        chore.close();
    }
}
