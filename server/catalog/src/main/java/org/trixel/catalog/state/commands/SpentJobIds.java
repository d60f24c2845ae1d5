package org.trixel.catalog.state.commands;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.state.tables.StateTransition;
import org.trixel.catalog.state.tables.VersionHorizon;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.store.StoreReader;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.result.JobId;

/**
 * Tombstones for the ids of jobs that expired soon after their confirmation, under a short retention. A late repeat of
 * the submission would otherwise confirm the id again at a newer snapshot, and the chunks that were kept or delivered
 * under it would mix two versions.
 */
final class SpentJobIds {
    /** No submission is on its way for longer. A job that is kept this long guards its id by itself. */
    private static final Duration KEPT = Duration.ofHours(12);

    private static final int BYTES_AN_ID = 2 * ReserveQuotas.BYTES_A_ROW;

    private SpentJobIds() {}

    static void check(StoreReader store, JobId id) {
        if (store.get(CatalogTable.SPENT_JOB_IDS.key.and(id)).isPresent()) {
            throw new TrixelException(ErrorCode.UNKNOWN_JOB, "Job '%s' has expired. Submit it again.", id);
        }
    }

    static void add(StateTransition transition, JobId id) {
        if (VersionHorizon.policy(transition.head()).jobs().compareTo(KEPT) < 0) {
            StoreKey age = CatalogTable.SPENT_JOB_AGES
                    .key
                    .and(transition.head().getClockMillis())
                    .and(id);
            transition.pendingWrites().put(CatalogTable.SPENT_JOB_IDS.key.and(id), new byte[0]);
            transition.pendingWrites().put(age, id.toString().getBytes(UTF_8));
            ReserveQuotas.chargeJobs(transition.head(), BYTES_AN_ID);
        }
    }

    static void removeOld(StateTransition transition, int limit) {
        StoreKey before = CatalogTable.SPENT_JOB_AGES.key.and(transition.head().getClockMillis() - KEPT.toMillis());
        AtomicInteger removed = new AtomicInteger();
        transition.store().scan(CatalogTable.SPENT_JOB_AGES.key, before, (age, id) -> {
            transition.pendingWrites().remove(age);
            transition.pendingWrites().remove(CatalogTable.SPENT_JOB_IDS.key.and(new String(id, UTF_8)));
            ReserveQuotas.chargeJobs(transition.head(), -BYTES_AN_ID);
            return removed.incrementAndGet() < limit;
        });
    }
}
