package org.trixel.node.maintenance.gc;

import java.time.Duration;
import org.trixel.catalog.Catalog;
import org.trixel.model.time.RetentionPolicy;
import org.trixel.node.maintenance.controller.MaintenanceController;
import org.trixel.node.scheduler.PeriodicTask;

/**
 * Seeds the catalog with the retention policy from this node's configuration file, if this node leads and the policy
 * has never been set. From then on the catalog's policy is the only one, and the nodes' files are ignored.
 */
public final class InitialRetention implements AutoCloseable {
    private static final Duration PAUSE = Duration.ofSeconds(1);

    private final PeriodicTask periodicTask;

    public InitialRetention(Catalog catalog, RetentionPolicy configured) {
        periodicTask = new PeriodicTask("initial-retention", PAUSE, () -> {
            if (!configured.equals(RetentionPolicy.DEFAULT)
                    && catalog.leads()
                    && catalog.retention().state().changes() == 0) {
                catalog.retention().setPolicy(configured, 0, MaintenanceController.CATALOG_TIMEOUT);
            }
        });
    }

    @Override
    public void close() {
        periodicTask.close();
    }
}
