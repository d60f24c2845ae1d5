package org.trixel.node.maintenance.compaction;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.TrixelException;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.Witnesses;
import org.trixel.node.scheduler.PeriodicTask;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.v1.CompactionRequest;
import org.trixel.protocol.v1.CompactionSettings;
import org.trixel.protocol.v1.CompactionState;

/**
 * Background compaction, as in an LSM tree: replaces a bucket's small batches by one large one, and rewrites batches in
 * which many units have expired, or that a newer format would shorten ({@link FormatRewriter}). {@link CompactionBacklog} finds the buckets, {@link SizeTieredPolicy} chooses the
 * batches, and a {@link CompactionAttempt} carries out each compaction, one at a time. It uses up no version, and
 * changes no answer.
 *
 * <p>Every node has one, but it acts only on the catalog's leader. Two at once would be harmless: the catalog refuses a
 * compaction whose sources have gone.
 */
public final class Compactor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);
    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final Duration MAX_BACKOFF = Duration.ofMinutes(2);
    private static final int REWRITES_PER_ROUND = 16;

    private final PeerNetwork network;
    private final Catalog catalog;
    private final Duration renewalPeriod;
    private final PeriodicTask periodicTask;
    private CompactionBacklog backlog;
    private FormatRewriter rewriter;
    /** The pause before the next attempt. It grows with each failure, which may have had every holder write in vain. */
    private Duration backoff = Duration.ZERO;

    /** Starts the periodic task. Each attempt renews its lease every {@code renewalPeriod}. */
    public Compactor(PeerNetwork network, Catalog catalog, Duration renewalPeriod) {
        this.network = network;
        this.catalog = catalog;
        this.renewalPeriod = renewalPeriod;
        backlog = new CompactionBacklog(catalog.view());
        rewriter = new FormatRewriter(network, catalog, renewalPeriod);
        periodicTask =
                new PeriodicTask("compaction", PAUSE, this::compactSmall, this::rewriteWasteful, this::rewriteOld);
    }

    /** Answers {@code trixel compaction}. */
    public CompactionState configure(CompactionRequest request) {
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        if (isChange(request)) {
            catalog.compactions().configure(request.getChange(), timeout);
            new Witnesses(network, catalog.view()).awaitSafe(timeout);
        } else {
            catalog.sync(timeout);
        }
        return catalog.compactions().state();
    }

    public static boolean isChange(CompactionRequest request) {
        return !request.getChange().equals(CompactionSettings.getDefaultInstance());
    }

    private void compactSmall() {
        if (!isActive()) {
            backlog = new CompactionBacklog(catalog.view());
            return;
        }
        for (CompactionBacklog.Due due : backlog.due(settings())) {
            CompactionBacklog.Candidates candidates = backlog.candidatesOf(due.group());
            Halo ingestHalo = ingestHaloOf(due.group().dataset());
            long maxBytes = SizeTieredPolicy.maxCompactedBytes(due.group().halo(), ingestHalo);
            List<List<StoredBatch>> clusters = due.group().areLong()
                    ? OverlapPolicy.clusters(candidates.batches(), OverlapPolicy.Extent::of)
                    : List.of(candidates.batches());
            List<List<StoredBatch>> compactions = clusters.stream()
                    .flatMap(batches ->
                            SizeTieredPolicy.compactions(batches, SizeTieredPolicy.Size::of, maxBytes, due.isQuiet())
                                    .stream())
                    .toList();
            if (!compactions.stream().allMatch(batches -> attempt(batches, Optional.of(ingestHalo)))) {
                backlog.postpone(due);
                return;
            }
            if (!candidates.isPartial() || compactions.isEmpty()) {
                backlog.done(due);
            }
        }
    }

    private void rewriteWasteful() {
        if (isActive()) {
            catalog.compactions()
                    .batchesWithDeadSpace(REWRITES_PER_ROUND)
                    .forEach(batch -> attempt(List.of(batch), Optional.empty()));
        }
    }

    private void rewriteOld() {
        if (isActive()) {
            rewriter.advance();
        } else if (!catalog.leads()) {
            rewriter = new FormatRewriter(network, catalog, renewalPeriod);
        }
    }

    private boolean attempt(List<StoredBatch> batches, Optional<Halo> ingestHalo) {
        InterruptibleWaits.sleep(backoff);
        if (!isActive()) {
            return false;
        }
        try {
            new CompactionAttempt(network, catalog, batches, ingestHalo).run(renewalPeriod);
            backoff = Duration.ZERO;
            return true;
        } catch (TrixelException e) {
            LOG.info("Cannot compact {} batches now: {}", batches.size(), e.getMessage());
            backoff = Comparators.min(
                    MAX_BACKOFF, backoff.plus(backoff.dividedBy(2)).plus(PAUSE));
            return false;
        }
    }

    /** A compaction in a dataset that has been dropped is refused in any case. */
    private Halo ingestHaloOf(DatasetId dataset) {
        return catalog.view().datasetById(dataset).map(Dataset::ingestHalo).orElse(Halo.NONE);
    }

    private boolean isActive() {
        return catalog.leads() && catalog.isReady() && settings().getEnabled();
    }

    private CompactionSettings settings() {
        return catalog.compactions().state().getSettings();
    }

    @Override
    public void close() {
        periodicTask.close();
    }
}
