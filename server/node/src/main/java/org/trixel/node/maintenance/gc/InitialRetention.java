package org.trixel.node.maintenance.gc;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.trixel.catalog.Catalog;
import org.trixel.model.time.RetentionPolicy;
import org.trixel.node.maintenance.controller.MaintenanceController;
import org.trixel.node.scheduler.PeriodicTask;

/**
 * Seeds the catalog with the retention policy from this node's configuration file, if this node leads and the policy
 * has never been set. From then on the catalog's policy is the only one, and the nodes' files are ignored. So they
 * are soon after the first version, whatever the policy, since one node's file could otherwise expire versions.
 */
public final class InitialRetention implements AutoCloseable {
    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final int PAUSES_AFTER_FIRST_VERSION = 10;

    private final PeriodicTask periodicTask;

    /** For how many more pauses with a leader the catalog counts as new. */
    private final AtomicInteger pausesLeft = new AtomicInteger();

    public InitialRetention(Catalog catalog, RetentionPolicy configured) {
        // At each change too, since the first version may come within a pause.
        catalog.onChange(() -> noteIfNew(catalog));
        periodicTask = new PeriodicTask("initial-retention", PAUSE, () -> {
            noteIfNew(catalog);
            int passed = catalog.knowsLeader() ? 1 : 0;
            if (pausesLeft.updateAndGet(left -> Math.max(0, left - passed)) > 0
                    && !configured.equals(RetentionPolicy.DEFAULT)
                    && catalog.leads()
                    && catalog.retention().state().changes() == 0) {
                catalog.retention().setPolicy(configured, 0, MaintenanceController.CATALOG_TIMEOUT);
            }
        });
    }

    private void noteIfNew(Catalog catalog) {
        // In this order: a replica that has yet to catch up has no version either.
        if (catalog.hasCaughtUp() && catalog.view().version() == 0) {
            pausesLeft.set(PAUSES_AFTER_FIRST_VERSION);
        }
    }

    @Override
    public void close() {
        periodicTask.close();
    }
}
