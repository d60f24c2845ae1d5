package org.trixel.node.maintenance.compaction;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.state.tables.BackupHolds;
import org.trixel.catalog.view.CatalogView;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.piece.codec.BlockStyle;
import org.trixel.protocol.rpc.Stopwatch;

/**
 * Rewrites the batches of grids that would be shorter in piece format 5, one at a time and oldest first, each by a
 * {@link CompactionAttempt}. It does nothing unless strips are written.
 *
 * <p>The catalog does not know a piece's format, so holders try a few pieces of each batch first. That spares rain and
 * masks, and what was rewritten already. So it keeps no state: a new leader goes through all batches once. Not thread-safe.
 */
final class FormatRewriter {
    private static final Logger LOG = LoggerFactory.getLogger(FormatRewriter.class);

    /** It rests so many times as long as it has worked. */
    private static final int REST_FACTOR = 4;

    /** A backup holds the old pieces. In the time that it does so, about this share of all bytes is rewritten at most. */
    private static final double HELD_SHARE = 0.1;

    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMinutes(1);
    private static final int MAX_FAILURES = 3;

    private final PeerNetwork network;
    private final Catalog catalog;
    private final Duration renewalPeriod;
    private final Queue<StoredBatch> waiting = new ArrayDeque<>();
    private final Stopwatch sinceLast = new Stopwatch();
    private Duration rest = Duration.ZERO;

    /** Of the batch that was rewritten last. */
    private long bytesHeld;

    private long serial;

    /** Later batches were written with strips. It is 0 until those are. */
    private long lastSerial;

    private int failures;

    FormatRewriter(PeerNetwork network, Catalog catalog, Duration renewalPeriod) {
        this.network = network;
        this.catalog = catalog;
        this.renewalPeriod = renewalPeriod;
    }

    /** Deals with the next batch, if it is time to. */
    void advance() {
        if (!BlockStyle.of(catalog.view().format()).allowsStrips()
                || sinceLast.elapsed().compareTo(rest) < 0
                || isHeldBack()) {
            return;
        }
        lastSerial = lastSerial == 0 ? catalog.view().index() : lastSerial;
        findMore();
        if (waiting.isEmpty()) {
            return;
        }
        sinceLast.restart();
        try {
            rewrite(waiting.element());
            rest = sinceLast.elapsed().multipliedBy(1 + REST_FACTOR);
            skip();
        } catch (TrixelException e) {
            LOG.info("Cannot rewrite a batch now: {}", e.getMessage());
            rest = sinceLast.elapsed().multipliedBy(1 + REST_FACTOR).plus(PAUSE_AFTER_FAILURE);
            // Waiting for holders is no fault of the batch's. Any other that keeps failing is left to the next leader.
            if (e.code() != ErrorCode.DATA_UNAVAILABLE && ++failures == MAX_FAILURES) {
                skip();
            }
        }
    }

    private void skip() {
        waiting.remove();
        failures = 0;
    }

    private void rewrite(StoredBatch batch) {
        CompactionAttempt attempt = new CompactionAttempt(network, catalog, List.of(batch), Optional.empty());
        bytesHeld = 0;
        if (!catalog.compactions().unitsNeeded(batch).isEmpty() && attempt.wouldShrink()) {
            bytesHeld = batch.bytes();
            attempt.run(renewalPeriod);
            LOG.info("Rewrote a batch of {} bytes in piece format 5.", batch.bytes());
        }
    }

    private boolean isHeldBack() {
        if (bytesHeld == 0 || !catalog.backups().mayHoldPieces()) {
            return false;
        }
        long all = catalog.view().datasets().stream()
                .mapToLong(dataset -> catalog.view().summary(dataset.name()).bytes())
                .sum();
        return sinceLast.elapsed().toMillis() * HELD_SHARE * all < (double) BackupHolds.KEPT.toMillis() * bytesHeld;
    }

    private void findMore() {
        while (waiting.isEmpty() && serial < lastSerial) {
            List<CatalogView.Ingest> next = catalog.view().ingestsAfter(serial, 1);
            serial = next.isEmpty() ? lastSerial : next.getFirst().serial();
            next.stream()
                    .filter(ingest -> ingest.serial() <= lastSerial && isOfGrid(ingest))
                    .forEach(ingest -> ingest.batches().forEach(waiting::add));
            // A bulk ingest may have staged some that it has not committed.
            waiting.removeIf(batch -> batch.version() > catalog.view().version());
        }
    }

    private boolean isOfGrid(CatalogView.Ingest ingest) {
        return catalog.view()
                .datasetById(ingest.dataset())
                .filter(dataset -> dataset.schema().geometry() instanceof RectilinearGrid)
                .isPresent();
    }
}
