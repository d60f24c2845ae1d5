package org.trixel.catalog.state.commands;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trixel.catalog.state.tables.BackupHolds;
import org.trixel.catalog.state.tables.BatchTable;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.state.tables.DropTable;
import org.trixel.catalog.state.tables.JobTable;
import org.trixel.catalog.state.tables.StateTransition;
import org.trixel.catalog.state.tables.TagTable;
import org.trixel.catalog.state.tables.VersionHorizon;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.store.StoreReader;
import org.trixel.catalog.v1.BatchRecord;
import org.trixel.catalog.v1.DropRecord;
import org.trixel.catalog.v1.Expiry;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.federation.Feature;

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
    private final NavigableSet<Long> tagged;
    private int rowsLeft = ROWS_AT_ONCE;

    GarbageCollection(StateTransition transition) {
        this.transition = transition;
        this.store = transition.store();
        this.tagged = TagTable.keptVersions(transition);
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
        if (transition.hasUsers()) {
            TagTable.untaggedVersions(store).forEach(version -> release(version, readable));
        }
        drops.forEach(this::clearAway);
        more |= BackupHolds.endLapsed(transition);
        return more || rowsLeft == 0 ? 1 : 0;
    }

    private void removeHidden() {
        Expiry.Builder expiry = transition.head().getExpiryBuilder();
        // Starting where the last entry ended spares a walk over all that was removed before.
        StoreKey from = CatalogTable.HIDDEN_BATCHES.key.and(expiry.getCollectedFrom());
        Optional<StoreKey> last = removeRows(
                from, CatalogTable.HIDDEN_BATCHES.key.and(expiry.getHorizon() + 1), this::removeUnlessTagged);
        expiry.setCollectedFrom(rowsLeft == 0 ? last.orElseThrow().numberFromEnd(2) : expiry.getHorizon() + 1);
    }

    /** Gives up a version that has lost its tags, once no job reads it. A later entry then looks at its batches again. */
    private void release(long version, List<DatasetId> datasets) {
        if (rowsLeft == 0 || transition.budget().isMaintenanceShareSpent()) {
            return;
        }
        if (tagged.contains(version)) {
            if (datasets.stream()
                    .allMatch(dataset -> JobTable.oldestSnapshot(store, dataset, version, version + 1)
                            .isEmpty())) {
                transition.pendingWrites().remove(CatalogTable.TAGGED_VERSIONS.key.and(version));
            }
            return;
        }
        StoreKey batches = CatalogTable.TAGGED_BATCHES.key.and(version);
        var _ = removeRows(batches, batches.end(), this::removeUnlessTagged);
        if (rowsLeft > 0) {
            transition.pendingWrites().remove(CatalogTable.UNTAGGED_VERSIONS.key.and(version));
        }
    }

    /** As {@link #removeBatch}. A batch that a tagged version holds is set aside under that version. */
    private void removeUnlessTagged(StoreKey row) {
        batchOf(row)
                .ifPresent(batch -> IntStream.range(0, batch.getUnitsCount())
                        .mapToObj(place -> TagTable.firstHolding(tagged, batch, place))
                        .flatMap(Optional::stream)
                        .findFirst()
                        .map(version -> CatalogTable.TAGGED_BATCHES
                                .key
                                .and(version)
                                .and(batch.getSerial())
                                .and(batch.getId().getNumber()))
                        .ifPresentOrElse(
                                aside -> transition.pendingWrites().put(aside, new byte[0]),
                                () -> BatchRemoval.remove(transition, batch)));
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
        clear(CatalogTable.DESCRIPTIONS.key.and(id), ByteString.EMPTY, _ -> {});
        clear(CatalogTable.SAVES.key.and(id), ByteString.EMPTY, _ -> {});
        // In later formats they stay, so that the repeat of a save does not bring its dataset back.
        if (!Feature.ATOMIC_SAVES.isIn(transition.head().getFormat())) {
            clear(CatalogTable.SAVE_IDS.key.and(id), ByteString.EMPTY, _ -> {});
        }
        if (rowsLeft > 0) {
            after.clearLastTimeRow().clearLastUnitRow();
            transition.pendingWrites().remove(CatalogTable.UNCLEARED_DROPS.key.and(id));
            transition.pendingWrites().remove(CatalogTable.TOTALS.key.and(id));
        }
        transition.pendingWrites().put(DropTable.keyOf(id), after.build());
    }

    private boolean isRead(DatasetId dataset) {
        long horizon = transition.head().getExpiry().getHorizon();
        long first = tagged.isEmpty() ? horizon : Math.min(horizon, tagged.first());
        return JobTable.oldestSnapshot(store, dataset, first, Long.MAX_VALUE).isPresent();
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
        batchOf(row).ifPresent(batch -> BatchRemoval.remove(transition, batch));
    }

    private Optional<BatchRecord> batchOf(StoreKey row) {
        return store.get(BatchTable.keyOf(row.numberFromEnd(1), row.numberFromEnd(0)), BatchRecord.parser());
    }
}
