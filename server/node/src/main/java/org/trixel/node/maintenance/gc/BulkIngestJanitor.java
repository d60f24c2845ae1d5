package org.trixel.node.maintenance.gc;

import java.time.Duration;
import java.util.UUID;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.state.BulkIngestRegistry;
import org.trixel.node.maintenance.controller.MaintenancePlanner;
import org.trixel.protocol.rpc.IdleTimeout;

/**
 * Sees bulk ingests to their end when their clients do not. It aborts one whose lease has run out, finishes a commit
 * that has begun, and discards the pages that an ended ingest has left. Holders take staged pages for committed, so this
 * one watcher on the catalog's leader stands in for all of theirs.
 */
public final class BulkIngestJanitor implements MaintenancePlanner {
    /** How long one call may spend on a backlog. Other planners get the rest of the time. */
    private static final Duration TURN = Duration.ofSeconds(1);

    private final Catalog catalog;
    private final LeaseMonitor leaseMonitor;

    public BulkIngestJanitor(Catalog catalog, Duration sweepAfter) {
        this.catalog = catalog;
        this.leaseMonitor = new LeaseMonitor(catalog.ingests(), catalog::sync, sweepAfter);
    }

    @Override
    public void plan() {
        BulkIngestRegistry registry = catalog.bulkIngests();
        IdleTimeout turn = new IdleTimeout(TURN);
        for (UUID ingest : registry.list()) {
            leaseMonitor.note(ingest, catalog.ingests().stateOf(ingest));
            while (registry.canAdvance(ingest) && !turn.isOver()) {
                registry.advance(ingest, SweepService.CATALOG_TIMEOUT);
            }
        }
        leaseMonitor.pollIfDue();
    }
}
