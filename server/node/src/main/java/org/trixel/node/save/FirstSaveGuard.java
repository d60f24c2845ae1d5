package org.trixel.node.save;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.Catalog;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;

/** Discards a dataset as it is closed, if no save into it has been committed by then. */
final class FirstSaveGuard implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FirstSaveGuard.class);

    /** The save has failed, perhaps at its timeout, and its client waits. */
    private static final Duration WAIT = Duration.ofSeconds(3);

    private final Catalog catalog;
    private @Nullable DatasetId dataset;

    FirstSaveGuard(Catalog catalog) {
        this.catalog = catalog;
    }

    void watch(DatasetId target) {
        dataset = target;
    }

    @Override
    public void close() {
        boolean wasInterrupted = Thread.interrupted();
        try {
            if (dataset != null
                    && Feature.ATOMIC_SAVES.isIn(catalog.view().format())
                    && catalog.saves().isUnsaved(dataset)) {
                catalog.discardUnsaved(dataset, WAIT);
            }
        } catch (TrixelException e) {
            LOG.info(
                    "Dataset {} stays until its first save is run again, or its job ends: {}", dataset, e.getMessage());
        } finally {
            if (wasInterrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }
}
