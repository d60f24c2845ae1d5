package org.trixel.node.maintenance.gc;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.state.IngestRegistry;
import org.trixel.catalog.view.IngestState;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.IdleTimeout;

/**
 * Lease expiry for ingests whose client has died. A node with pieces of an uncommitted ingest polls its lease every
 * {@code sweep_after} / 4. After four polls with no renewal it proposes to abort the ingest, which lets
 * {@link PieceSweeper} remove the pieces. The catalog ignores the proposal if the lease was renewed meanwhile.
 *
 * <p>It counts polls rather than time, and a catalog outage resets the count. So neither an outage, a pause of this
 * node nor a jump of its clock can expire a live client's lease. Not thread-safe.
 */
final class LeaseMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(LeaseMonitor.class);
    private static final int POLLS_BEFORE_ABORT = 4;

    private final IngestRegistry ingestRegistry;
    private final Consumer<Duration> catchUp;
    private final Duration pollPeriod;
    private final IdleTimeout untilNextPoll;
    private final Map<UUID, Watch> watches = new LinkedHashMap<>();
    private boolean catalogWasDown;

    /**
     * An ingest's lease as it was last seen, and how many polls have found it unchanged. The count starts at -1,
     * because the first poll comes after less than a full period.
     */
    private record Watch(IngestState.Open seen, int polls) {}

    /** Creates a monitor that brings this node's replica up to date with {@code catchUp}, as {@link Catalog#sync}. */
    LeaseMonitor(IngestRegistry ingestRegistry, Consumer<Duration> catchUp, Duration sweepAfter) {
        this.ingestRegistry = ingestRegistry;
        this.catchUp = catchUp;
        this.pollPeriod = sweepAfter.dividedBy(POLLS_BEFORE_ABORT);
        this.untilNextPoll = new IdleTimeout(pollPeriod);
    }

    /** Watches an ingest if it is open, and otherwise stops watching it. */
    void note(UUID ingest, IngestState state) {
        if (!(state instanceof IngestState.Open open)) {
            watches.remove(ingest);
        } else if (watches.size() < PieceSweeper.MAX_NOTED || watches.containsKey(ingest)) {
            // The others get their turn as these end, since every sweep notes all that are open.
            watches.compute(
                    ingest, (_, watch) -> watch != null && watch.seen().equals(open) ? watch : new Watch(open, -1));
        }
    }

    void forget(UUID ingest) {
        watches.remove(ingest);
    }

    void pollIfDue() {
        if (untilNextPoll.isOver()) {
            try {
                poll();
            } finally {
                untilNextPoll.progressed();
            }
        }
    }

    void poll() {
        try {
            // While clients renew their leases, no poll costs a write.
            if (catalogWasDown || watches.values().stream().anyMatch(watch -> watch.polls() >= 0)) {
                catchUp.accept(SweepService.CATALOG_TIMEOUT);
                catalogWasDown = false;
                List.copyOf(watches.keySet()).forEach(ingest -> note(ingest, ingestRegistry.stateOf(ingest)));
            }
            watches.replaceAll((_, watch) -> new Watch(watch.seen(), watch.polls() + 1));
            watches.forEach((ingest, watch) -> {
                if (watch.polls() >= POLLS_BEFORE_ABORT) {
                    LOG.info("Proposing to abort the ingest {}, whose client has gone silent", ingest);
                    ingestRegistry.abortIfNotRenewed(ingest, watch.seen(), SweepService.CATALOG_TIMEOUT);
                }
            });
        } catch (TrixelException e) {
            if (e.code() != ErrorCode.CATALOG_UNAVAILABLE) {
                throw e;
            }
            // Clients could not renew either.
            catalogWasDown = true;
            watches.replaceAll((_, watch) -> new Watch(watch.seen(), -1));
        }
    }
}
