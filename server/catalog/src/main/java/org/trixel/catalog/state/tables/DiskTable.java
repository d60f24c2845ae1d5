package org.trixel.catalog.state.tables;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Optional;
import org.trixel.catalog.store.StoreReader;
import org.trixel.catalog.v1.Registration;
import org.trixel.model.federation.Federation;
import org.trixel.protocol.v1.Receipt;

/**
 * Each node's current disk incarnation and count of starts, which the node registers whenever it starts. They work as
 * fencing tokens: a receipt or a completeness proof counts only if it names the current ones, so a node that may have
 * lost data is not taken to have it. A disk that was once replaced never counts again.
 */
public final class DiskTable {
    private DiskTable() {}

    public static Optional<Registration> of(StoreReader store, String node) {
        return store.get(CatalogTable.DISKS.key.and(node), Registration.parser());
    }

    /** Whether a receipt has not lapsed, given its node's latest start. */
    public static boolean honours(Registration start, Receipt receipt) {
        return start.getDisk().equals(receipt.getDisk())
                && (!receipt.hasStarts() || start.getStarts() == receipt.getStarts());
    }

    public static boolean honours(StoreReader store, Receipt receipt) {
        return of(store, receipt.getNode())
                .filter(start -> honours(start, receipt))
                .isPresent();
    }

    /** Whether a node's disk has forgotten a start, or a successor, that the catalog remembers. */
    public static boolean isRolledBack(StoreReader store, Registration start) {
        return store.get(CatalogTable.RETIRED_DISKS.key.and(start.getDisk())).isPresent()
                || of(store, start.getNode())
                        .filter(known -> known.getDisk().equals(start.getDisk()))
                        .filter(known -> known.getStarts() >= start.getStarts() && !known.equals(start))
                        .isPresent();
    }

    /** Ignores a disk that was rolled back. Its node sees that, and draws a new incarnation. */
    public static long register(StateTransition transition, Federation federation, Registration start) {
        String node = federation.member(start.getNode()).name();
        checkArgument(!start.getDisk().isEmpty(), "it names no disk");
        if (!isRolledBack(transition.store(), start)) {
            of(transition.store(), node)
                    .map(Registration::getDisk)
                    .filter(old -> !old.equals(start.getDisk()))
                    .ifPresent(old ->
                            transition.pendingWrites().put(CatalogTable.RETIRED_DISKS.key.and(old), new byte[0]));
            transition.pendingWrites().put(CatalogTable.DISKS.key.and(node), start);
            transition.noteNodesChanged();
        }
        return transition.head().getVersion();
    }
}
