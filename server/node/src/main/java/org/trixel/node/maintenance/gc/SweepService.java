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

/** Keeps this node's disk free of what nobody needs, unaided. Nothing goes until a catalog entry has released it. */
public final class SweepService implements AutoCloseable {
    public static final Duration DEFAULT_SWEEP_AFTER = Duration.ofMinutes(10);

    static final Duration CATALOG_WAIT = Duration.ofSeconds(5);

    private static final Duration MIN_PATIENCE = Duration.ofSeconds(5);

    /** More often than nodes look at leases, so that each look finds a live client's lease changed. */
    private static final int RENEWALS = 5;

    private static final Duration SWEEP_PAUSE = Duration.ofSeconds(1);
    private static final int HANDOFFS = 20;

    private final Duration patience;
    private final List<PeriodicTask> chores;

    /** @param patience how long an ingest's client may be silent before its pieces go */
    public SweepService(
            PeerNetwork network,
            Catalog catalog,
            PieceStore store,
            PieceRemovalGuard removals,
            Duration patience,
            MaintenanceDelay hold) {
        this.patience = patience;
        LeaseMonitor leaseMonitor = new LeaseMonitor(catalog.ingests(), catalog::sync, patience);
        PieceSweeper sweeper = new PieceSweeper(
                network.self(), catalog.view(), catalog::isReady, catalog.ingests(), store, removals, leaseMonitor);
        store.listen(sweeper);
        catalog.ingests().listen(sweeper);
        HintedHandoff hintedHandoff = new HintedHandoff(network, catalog.view(), catalog.ingests());
        HandoffSchedule pace = new HandoffSchedule(
                () -> isDrained(network.self(), catalog.view().tileMap()), patience.dividedBy(HANDOFFS));
        catalog.onChange(pace::noteCatalogChange);
        chores = List.of(
                new PeriodicTask("sweep", SWEEP_PAUSE, hold::awaitLifted, sweeper::sweep, leaseMonitor::pollIfDue),
                new PeriodicTask("tidy", SWEEP_PAUSE, hold::awaitLifted, new ReclaimDutyCycle(store)::reclaim),
                new PeriodicTask(
                        "handoff",
                        pace::pause,
                        List.of(hold::awaitLifted, hintedHandoff::run, sweeper::recheckHintedCopies)));
    }

    private static boolean isDrained(Member node, TileMap map) {
        return !map.federation().isActive(node) && !map.slotsKept().containsKey(node);
    }

    public static void checkSweepAfter(Duration patience) {
        if (patience.compareTo(MIN_PATIENCE) < 0) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "Ingests cannot be swept after less than %s: their clients need time to renew them.",
                    Durations.format(MIN_PATIENCE.toMillis()));
        }
    }

    /** How often clients are to renew their ingests. */
    public Duration renewalPeriod() {
        return patience.dividedBy(RENEWALS);
    }

    @Override
    public void close() {
        chores.forEach(PeriodicTask::close);
    }
}
