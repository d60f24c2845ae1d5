package org.trixel.node.maintenance.gc;

import java.time.Duration;
import java.util.List;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.placement.TileMap;
import org.trixel.disk.PieceStore;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.model.time.Durations;
import org.trixel.node.data.PieceRemovalGuard;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.scheduler.MaintenanceDelay;
import org.trixel.node.scheduler.PeriodicTask;

/**
 * Garbage collection for one node's disk. It runs three periodic tasks: {@link PieceSweeper} removes released pieces,
 * along with {@link LeaseMonitor}, which aborts abandoned ingests; {@link ReclaimDutyCycle} frees the space that they
 * took; and {@link HintedHandoff} releases hinted copies.
 *
 * <p>A piece is removed only after a catalog entry has released it, never on this node's own judgement or clock. If the
 * catalog still needs its cells, their holders must also have shown enough copies.
 */
public final class SweepService implements AutoCloseable {
    public static final Duration DEFAULT_SWEEP_AFTER = Duration.ofMinutes(10);

    static final Duration CATALOG_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration MIN_SWEEP_AFTER = Duration.ofSeconds(5);

    /** Clients renew more often than nodes poll, so that each poll finds a live client's lease changed. */
    private static final int RENEWALS_PER_TIMEOUT = 5;

    private static final Duration SWEEP_PAUSE = Duration.ofSeconds(1);
    private static final int HANDOFFS_PER_TIMEOUT = 20;

    private final Duration sweepAfter;
    private final List<PeriodicTask> tasks;

    /**
     * Starts the tasks.
     *
     * @param sweepAfter how long an ingest's client may be silent before the ingest is aborted
     */
    public SweepService(
            PeerNetwork network,
            Catalog catalog,
            PieceStore store,
            PieceRemovalGuard removals,
            Duration sweepAfter,
            MaintenanceDelay delay) {
        this.sweepAfter = sweepAfter;
        LeaseMonitor leaseMonitor = new LeaseMonitor(catalog.ingests(), catalog::sync, sweepAfter);
        PieceSweeper sweeper = new PieceSweeper(
                network.self(),
                catalog.view(),
                catalog::isReady,
                catalog.ingests(),
                catalog.backups(),
                store,
                removals,
                leaseMonitor,
                new StrayPieces(
                        network.self(), catalog.view(), catalog.ingests(), new PieceCensus(network)::amongHolders));
        store.listen(sweeper);
        catalog.ingests().listen(sweeper);
        HintedHandoff hintedHandoff = new HintedHandoff(network, catalog.view(), catalog.ingests());
        HandoffSchedule schedule = new HandoffSchedule(
                () -> isDrained(network.self(), catalog.view().tileMap()), sweepAfter.dividedBy(HANDOFFS_PER_TIMEOUT));
        catalog.onChange(schedule::noteCatalogChange);
        tasks = List.of(
                new PeriodicTask("sweep", SWEEP_PAUSE, delay::awaitLifted, sweeper::sweep, leaseMonitor::pollIfDue),
                new PeriodicTask(
                        "reclaim-space", SWEEP_PAUSE, delay::awaitLifted, new ReclaimDutyCycle(store)::reclaim),
                new PeriodicTask(
                        "handoff",
                        schedule::pause,
                        List.of(delay::awaitLifted, hintedHandoff::run, sweeper::recheckHintedCopies)));
    }

    private static boolean isDrained(Member node, TileMap map) {
        return !map.federation().isActive(node) && !map.slotsKept().containsKey(node);
    }

    public static void checkSweepAfter(Duration sweepAfter) {
        if (sweepAfter.compareTo(MIN_SWEEP_AFTER) < 0) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "Ingests cannot be swept after less than %s: their clients need time to renew them.",
                    Durations.format(MIN_SWEEP_AFTER.toMillis()));
        }
    }

    /** How often clients must renew their ingests' leases. */
    public Duration renewalPeriod() {
        return sweepAfter.dividedBy(RENEWALS_PER_TIMEOUT);
    }

    @Override
    public void close() {
        tasks.forEach(PeriodicTask::close);
    }
}
