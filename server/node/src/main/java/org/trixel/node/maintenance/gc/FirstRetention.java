package org.trixel.node.maintenance.gc;

import java.time.Duration;
import org.trixel.catalog.Catalog;
import org.trixel.model.time.RetentionPolicy;
import org.trixel.node.maintenance.Steward;
import org.trixel.node.scheduler.Chore;

/** Puts a configured retention into a catalog that has none yet. Once it has one, no node's file counts any more. */
public final class FirstRetention implements AutoCloseable {
    private static final Duration PAUSE = Duration.ofSeconds(1);

    private final Chore chore;

    public FirstRetention(Catalog catalog, RetentionPolicy configured) {
        chore = new Chore("first-retention", PAUSE, () -> {
            if (!configured.equals(RetentionPolicy.DEFAULT)
                    && catalog.leads()
                    && catalog.keeping().state().changes() == 0) {
                catalog.keeping().retain(configured, 0, Steward.CATALOG_WAIT);
            }
        });
    }

    @Override
    public void close() {
        chore.close();
    }
}
