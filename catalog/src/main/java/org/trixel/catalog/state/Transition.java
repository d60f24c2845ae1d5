package org.trixel.catalog.state;

import org.trixel.catalog.store.Changes;
import org.trixel.catalog.store.Store;
import org.trixel.catalog.v1.Head;

/**
 * What one entry does to the state. Nothing is written until the entry is done with, so a refusal leaves no trace.
 *
 * @param store the state before the entry
 */
record Transition(Store store, Head.Builder head, Changes changes) {
    long nextVersion() {
        return head.setVersion(head.getVersion() + 1).getVersion();
    }
}
