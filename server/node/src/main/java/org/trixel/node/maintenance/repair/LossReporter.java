package org.trixel.node.maintenance.repair;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says in the log that this node lacks pieces, and when it has them again. Until then it speaks again only when their
 * number has doubled, since a node with a full disk lacks more at each ingest. Thread-safe.
 */
final class LossReporter {
    private static final Logger LOG = LoggerFactory.getLogger(LossReporter.class);

    private long foundWhenWhole;
    private long lastSaid;

    /** @param found as {@link MissingPieces#piecesFound} */
    synchronized void report(long found, boolean isWhole) {
        long missing = found - foundWhenWhole;
        if (missing > 0 && missing >= 2 * lastSaid) {
            LOG.warn("Found {} of this node's pieces missing. Repair copies them from other nodes.", missing);
            lastSaid = missing;
        }
        if (missing > 0 && isWhole) {
            LOG.info("None of this node's pieces is missing any more.");
            foundWhenWhole = found;
            lastSaid = 0;
        }
    }
}
