package org.trixel.catalog.state;

import java.util.Set;
import java.util.UUID;
import org.trixel.catalog.store.Changes;
import org.trixel.catalog.store.Store;
import org.trixel.catalog.v1.Head;

/**
 * What one entry does to the state. Nothing is written until the entry is done with, so a refusal leaves no trace.
 *
 * @param store the state before the entry
 * @param released the ingests that lose a batch
 */
record Transition(Store store, Head.Builder head, Changes changes, Set<UUID> released) {
    long nextVersion() {
        long version = head.getVersion() + 1;
        head.setVersion(version);
        changes.put(Table.VERSION_AGES.key.and(version), head.getClockMillis());
        return version;
    }
}
