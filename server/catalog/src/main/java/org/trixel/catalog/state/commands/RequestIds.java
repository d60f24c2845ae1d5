package org.trixel.catalog.state.commands;

import java.util.function.LongSupplier;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.state.tables.StateTransition;
import org.trixel.catalog.store.StoreKey;

/** Idempotency keys, for the commands that leave no other trace by which to tell a repeat. */
final class RequestIds {
    private RequestIds() {}

    /** Makes a change unless its request has taken effect before, and returns its first value. */
    static long once(StateTransition transition, String request, LongSupplier change) {
        StoreKey key = CatalogTable.REQUEST_IDS.key.and(request);
        return transition.store().number(key).orElseGet(() -> {
            long value = change.getAsLong();
            transition.pendingWrites().put(key, value);
            return value;
        });
    }
}
