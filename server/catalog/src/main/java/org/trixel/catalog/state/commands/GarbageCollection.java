package org.trixel.catalog.state.commands;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.trixel.catalog.state.tables.BackupHolds;
import org.trixel.catalog.state.tables.BatchTable;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.state.tables.DropTable;
import org.trixel.catalog.state.tables.JobTable;
import org.trixel.catalog.state.tables.StateTransition;
import org.trixel.catalog.state.tables.VersionHorizon;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.store.StoreReader;
import org.trixel.catalog.v1.BatchRecord;
import org.trixel.catalog.v1.DropRecord;
import org.trixel.catalog.v1.Expiry;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;

/**
 * Incremental garbage collection of the catalog, one log entry's share at a time. It forgets expired jobs, advances the
 * {@link VersionHorizon}, and removes the batches and dropped datasets that no job can read any more, which releases
 * their pieces to be swept. The share is bounded, since it holds up the log on every node;
 * {@code GarbageCollectionTrigger} proposes further entries while there is more to do.
 */
final class GarbageCollection {
    private static final int JOBS_AT_ONCE = 1024;
    private static final int SPENT_IDS_AT_ONCE = 16 * JOBS_AT_ONCE;
    private static final int ROWS_AT_ONCE = 1024;

    private final StateTransition transition;
    private final StoreReader store;
    private int rowsLeft = ROWS_AT_ONCE;

    GarbageCollection(StateTransition transition) {
        this.transition = transition;
        this.store = transition.store();
    }

    /** To be called whenever a batch's record is written. One without a live unit waits for the horizon from now on. */
    static void noteIfHidden(StateTransition transition, BatchRecord batch) {
        if (!batch.getHiddenAtList().contains(0L)) {
            // An installation hides units as of a version that is yet to come.
            long version =
                    batch.getHiddenAtList().stream().reduce(transition.head().getVersion(), Math::max);
            StoreKey row = CatalogTable.HIDDEN_BATCHES
                    .key
                    .and(version)
                    .and(batch.getSerial())
                    .and(batch.getId().getNumber());
            transition.pendingWrites().put(row, new byte[0]);
            Expiry.Builder expiry = transition.head().getExpiryBuilder();
            expiry.setCollectedFrom(Math.min(expiry.getCollectedFrom(), version));
        }
    }

    /** Returns 1 if another entry would find more to do at once, or else 0. */
    long collect(Collection<Dataset> datasets) {
        List<DatasetId> drops = DropTable.uncleared(store);
        List<DatasetId> readable = Stream.concat(datasets.stream().map(Dataset::id), drops.stream())
                .toList();

        boolean more = JobCommands.forgetOld(transition, JOBS_AT_ONCE);
        SpentJobIds.removeOld(transition, SPENT_IDS_AT_ONCE);
        more |= VersionHorizon.advance(transition, readable);
        removeHidden();
        drops.forEach(this::clearAway);
        more |= BackupHolds.endLapsed(transition);
        return more || rowsLeft == 0 ? 1 : 0;
    }

    private void removeHidden() {
        Expiry.Builder expiry = transition.head().getExpiryBuilder();
        // Starting where the last entry ended spares a walk over all that was removed before.
        StoreKey from = CatalogTable.HIDDEN_BATCHES.key.and(expiry.getCollectedFrom());
        Optional<StoreKey> last =
                removeRows(from, CatalogTable.HIDDEN_BATCHES.key.and(expiry.getHorizon() + 1), this::removeBatch);
        expiry.setCollectedFrom(rowsLeft == 0 ? last.orElseThrow().numberFromEnd(2) : expiry.getHorizon() + 1);
    }

    private void clearAway(DatasetId id) {
        if (rowsLeft == 0) {
            return;
        }
        DropRecord drop = DropTable.of(store, id).orElseThrow();
        if (!drop.getIsCondemned() && (DropTable.isRestorable(transition.head(), drop) || isRead(id))) {
            return;
        }
        DropRecord.Builder after = drop.toBuilder().setIsCondemned(true);
        transition.pendingWrites().remove(CatalogTable.DROPPED_DATASETS.key.and(id));
        clear(CatalogTable.TIME_INDEX.key.and(id), drop.getLastTimeRow(), this::removeBatch)
                .ifPresent(after::setLastTimeRow);
        clear(CatalogTable.UNITS.key.and(id), drop.getLastUnitRow(), _ -> {}).ifPresent(after::setLastUnitRow);
        clear(CatalogTable.BUCKET_STATISTICS.key.and(id), ByteString.EMPTY, _ -> {});
        clear(CatalogTable.TOMBSTONES.key.and(id), ByteString.EMPTY, _ -> {});
        clear(CatalogTable.SAVES.key.and(id), ByteString.EMPTY, _ -> {});
        clear(CatalogTable.SAVE_IDS.key.and(id), ByteString.EMPTY, _ -> {});
        if (rowsLeft > 0) {
            after.clearLastTimeRow().clearLastUnitRow();
            transition.pendingWrites().remove(CatalogTable.UNCLEARED_DROPS.key.and(id));
            transition.pendingWrites().remove(CatalogTable.TOTALS.key.and(id));
        }
        transition.pendingWrites().put(DropTable.keyOf(id), after.build());
    }

    private boolean isRead(DatasetId dataset) {
        long horizon = transition.head().getExpiry().getHorizon();
        return JobTable.oldestSnapshot(store, dataset, horizon, Long.MAX_VALUE).isPresent();
    }

    private Optional<ByteString> clear(StoreKey prefix, ByteString lastRow, Consumer<StoreKey> action) {
        return removeRows(lastRow.isEmpty() ? prefix : StoreKey.of(lastRow.toByteArray()), prefix.end(), action)
                .map(StoreKey::toByteString);
    }

    /** Returns the last row that it removed. */
    private Optional<StoreKey> removeRows(StoreKey from, StoreKey to, Consumer<StoreKey> action) {
        List<StoreKey> rows = new ArrayList<>();
        if (rowsLeft > 0) {
            store.scan(from, to, (row, _) -> {
                rows.add(row);
                action.accept(row);
                transition.pendingWrites().remove(row);
                rowsLeft = transition.budget().isMaintenanceShareSpent() ? 0 : rowsLeft - 1;
                return rowsLeft > 0;
            });
        }
        return rows.stream().reduce((_, later) -> later);
    }

    /**
     * The row ends in a serial and a number. Its batch may have gone already, with its dataset or into a compacted one.
     */
    private void removeBatch(StoreKey row) {
        store.get(BatchTable.keyOf(row.numberFromEnd(1), row.numberFromEnd(0)), BatchRecord.parser())
                .ifPresent(batch -> BatchRemoval.remove(transition, batch));
    }
}
