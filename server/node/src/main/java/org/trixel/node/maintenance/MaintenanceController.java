package org.trixel.node.maintenance;

import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.Catalog;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.node.scheduler.PeriodicTask;

/**
 * Keeps the federation in shape, from the node that leads the catalog. It remembers nothing that matters and the
 * catalog checks all that it proposes, so it may die at any moment, and two at once do no harm.
 */
public final class MaintenanceController implements AutoCloseable {
    public static final Duration CATALOG_WAIT = Duration.ofSeconds(5);

    private static final Logger LOG = LoggerFactory.getLogger(MaintenanceController.class);
    private static final Duration PAUSE = Duration.ofSeconds(1);

    private final PeriodicTask periodicTask;

    /** The planners take turns, since each change to the map voids the proofs that another is gathering. */
    public MaintenanceController(Catalog catalog, List<MaintenancePlanner> planners) {
        periodicTask = new PeriodicTask(
                "maintenance-controller",
                PAUSE,
                planners.stream()
                        .<Runnable>map(planner -> () -> runIfLeading(catalog, planner))
                        .toArray(Runnable[]::new));
    }

    private static void runIfLeading(Catalog catalog, MaintenancePlanner planner) {
        try {
            if (catalog.isReady() && catalog.leads()) {
                planner.plan();
            }
        } catch (TrixelException e) {
            if (e.code() != ErrorCode.STALE_MAP && e.code() != ErrorCode.CATALOG_UNAVAILABLE) {
                throw e;
            }
            LOG.debug("The maintenance controller will plan again: {}", e.getMessage());
        }
    }

    @Override
    public void close() {
        periodicTask.close();
    }
}
