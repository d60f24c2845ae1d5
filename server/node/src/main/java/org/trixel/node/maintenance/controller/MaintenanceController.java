package org.trixel.node.maintenance.controller;

import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.Catalog;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.node.scheduler.PeriodicTask;

/**
 * The control loop for the whole federation: about once a second it runs each {@link MaintenancePlanner}, to split hot
 * tiles, rebalance slots, switch finished changes over and collect garbage. Every node has one, but it acts only while
 * its node leads the catalog.
 *
 * <p>It keeps no state that matters, and the catalog validates everything that it proposes. So it may die at any
 * moment, and two that run at once during a change of leader do no harm.
 */
public final class MaintenanceController implements AutoCloseable {
    public static final Duration CATALOG_TIMEOUT = Duration.ofSeconds(5);

    private static final Logger LOG = LoggerFactory.getLogger(MaintenanceController.class);
    private static final Duration PAUSE = Duration.ofSeconds(1);

    private final PeriodicTask periodicTask;

    /**
     * Runs the planners one after another, since each change to the tile map voids the completeness proofs that another
     * planner is collecting.
     */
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
