package org.trixel.catalog.state.commands;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.trixel.catalog.state.tables.Drops;
import org.trixel.catalog.state.tables.Table;
import org.trixel.catalog.state.tables.Transition;
import org.trixel.catalog.store.Key;
import org.trixel.catalog.store.StoreReader;
import org.trixel.catalog.v1.BatchRecord;
import org.trixel.catalog.v1.DropRecord;
import org.trixel.catalog.v1.Expiry;
import org.trixel.model.dataset.Dataset;

/**
 * One entry's share of collection: it forgets old jobs, moves the horizon, and removes what nobody can read any more.
 * The share is bounded, since it holds up the log on every node.
 */
final class Garbage {
    private static final int JOBS_AT_ONCE = 1024;
    private static final int SPENT_IDS_AT_ONCE = 16 * JOBS_AT_ONCE;
    private static final int ROWS_AT_ONCE = 1024;

    private final Transition transition;
    private final StoreReader store;
    private int rowsLeft = ROWS_AT_ONCE;

    Garbage(Transition transition) {
        this.transition = transition;
        this.store = transition.store();
    }

    /** To be called whenever a batch's record is written. One without a live unit waits for the horizon from now on. */
    static void noteIfHidden(Transition transition, BatchRecord batch) {
        if (!batch.getHiddenAtList().contains(0L)) {
            Key row = Table.HIDDEN_BATCHES
                    .key
                    .and(transition.head().getVersion())
                    .and(batch.getSerial())
                    .and(batch.getId().getNumber());
            transition.changes().put(row, new byte[0]);
            Expiry.Builder expiry = transition.head().getExpiryBuilder();
            expiry.setCollectedFrom(
                    Math.min(expiry.getCollectedFrom(), transition.head().getVersion()));
        }
    }

    /** Returns 1 if another entry would find more to do at once, or else 0. */
    long collect(Collection<Dataset> datasets) {
        List<String> drops = Drops.uncleared(store);
        List<String> readable = Stream.concat(datasets.stream().map(Dataset::id), drops.stream())
                .toList();

        boolean more = Jobs.forgetOld(transition, JOBS_AT_ONCE);
        SpentJobIds.removeOld(transition, SPENT_IDS_AT_ONCE);
        more |= Horizon.advance(transition, readable);
        removeHidden();
        drops.forEach(this::clearAway);
        return more || rowsLeft == 0 ? 1 : 0;
    }

    private void removeHidden() {
        Expiry.Builder expiry = transition.head().getExpiryBuilder();
        // Starting where the last entry ended spares a walk over all that was removed before.
        Key from = Table.HIDDEN_BATCHES.key.and(expiry.getCollectedFrom());
        Optional<Key> last = removeRows(from, Table.HIDDEN_BATCHES.key.and(expiry.getHorizon() + 1), this::removeBatch);
        expiry.setCollectedFrom(rowsLeft == 0 ? last.orElseThrow().numberFromEnd(2) : expiry.getHorizon() + 1);
    }

    private void clearAway(String id) {
        if (rowsLeft == 0) {
            return;
        }
        DropRecord drop = Drops.of(store, id).orElseThrow();
        if (!drop.getIsCondemned() && isRead(id)) {
            return;
        }
        DropRecord.Builder after = drop.toBuilder().setIsCondemned(true);
        transition.changes().remove(Table.DROPPED_DATASETS.key.and(id));
        clear(Table.TIMES.key.and(id), drop.getLastTimeRow(), this::removeBatch).ifPresent(after::setLastTimeRow);
        clear(Table.UNITS.key.and(id), drop.getLastUnitRow(), _ -> {}).ifPresent(after::setLastUnitRow);
        clear(Table.OUTLINES.key.and(id), ByteString.EMPTY, _ -> {});
        clear(Table.TOMBSTONES.key.and(id), ByteString.EMPTY, _ -> {});
        if (rowsLeft > 0) {
            after.clearLastTimeRow().clearLastUnitRow();
            transition.changes().remove(Table.UNCLEARED_DROPS.key.and(id));
            transition.changes().remove(Table.TOTALS.key.and(id));
        }
        transition.changes().put(Drops.keyOf(id), after.build());
    }

    private boolean isRead(String dataset) {
        long horizon = transition.head().getExpiry().getHorizon();
        return Jobs.oldestSnapshot(store, dataset, horizon, Long.MAX_VALUE).isPresent();
    }

    private Optional<ByteString> clear(Key prefix, ByteString lastRow, Consumer<Key> action) {
        return removeRows(lastRow.isEmpty() ? prefix : Key.of(lastRow.toByteArray()), prefix.end(), action)
                .map(Key::toByteString);
    }

    /** Returns the last row that it removed. */
    private Optional<Key> removeRows(Key from, Key to, Consumer<Key> action) {
        List<Key> rows = new ArrayList<>();
        if (rowsLeft > 0) {
            store.scan(from, to, (row, _) -> {
                rows.add(row);
                action.accept(row);
                transition.changes().remove(row);
                rowsLeft = transition.budget().isUpkeepShareSpent() ? 0 : rowsLeft - 1;
                return rowsLeft > 0;
            });
        }
        return rows.stream().reduce((_, later) -> later);
    }

    /** The row ends in a serial and a number. Its batch may have gone already, with its dataset or into a merged one. */
    private void removeBatch(Key row) {
        store.get(Units.batchKey(row.numberFromEnd(1), row.numberFromEnd(0)), BatchRecord.parser())
                .ifPresent(batch -> Batches.remove(transition, batch));
    }
}
