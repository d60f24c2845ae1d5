package org.trixel.catalog.state.tables;

import java.util.Optional;
import java.util.function.Predicate;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.store.PendingWrites;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.v1.BatchRecord;

/**
 * An index of the batches that are worth rewriting by compaction to reclaim space. These still have a live unit, so
 * garbage collection never removes them, but a quarter or more of their units are replaced or deleted in every version
 * that is kept.
 *
 * <p>A row: the version that completed that quarter, serial, batch number → nothing.
 */
public final class DeadSpaceIndex {
    private static final int SHARE = 4;

    private DeadSpaceIndex() {}

    public static void note(PendingWrites pendingWrites, BatchRecord batch) {
        if (batch.getHiddenAtList().contains(0L)) {
            keyOf(batch).ifPresent(key -> pendingWrites.put(key, new byte[0]));
        } else {
            forget(pendingWrites, batch);
        }
    }

    public static void forget(PendingWrites pendingWrites, BatchRecord batch) {
        keyOf(batch).ifPresent(pendingWrites::remove);
    }

    /**
     * Visits the batches whose dead quarter is at or before the horizon, the oldest first, until the visitor returns
     * false.
     */
    public static void visit(KeyValueStore store, long horizon, Predicate<BatchRecord> visitor) {
        store.scan(
                CatalogTable.DEAD_SPACE.key,
                CatalogTable.DEAD_SPACE.key.and(horizon + 1),
                (key, _) -> store.get(
                                BatchTable.keyOf(key.numberFromEnd(1), key.numberFromEnd(0)), BatchRecord.parser())
                        .map(visitor::test)
                        .orElse(true));
    }

    /** Whether enough of a batch in the index is dead, though tagged versions may need some of its hidden units. */
    public static boolean isWorthRewriting(BatchRecord batch, int unitsNeeded) {
        return batch.getUnitsCount() - unitsNeeded >= Math.ceilDiv(batch.getUnitsCount(), SHARE);
    }

    /** Later hidings have later versions, so a batch's key never changes once it has one. */
    private static Optional<StoreKey> keyOf(BatchRecord batch) {
        return batch.getHiddenAtList().stream()
                .filter(version -> version != 0)
                .sorted()
                .skip(Math.ceilDiv(batch.getUnitsCount(), SHARE) - 1)
                .findFirst()
                .map(version -> CatalogTable.DEAD_SPACE
                        .key
                        .and(version)
                        .and(batch.getSerial())
                        .and(batch.getId().getNumber()));
    }
}
