package org.trixel.catalog.state;

import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import org.trixel.catalog.placement.CopyRule;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.store.Changes;
import org.trixel.catalog.store.Store;
import org.trixel.catalog.v1.Head;

/** What one entry does to the state. Nothing is written until the entry is done with, so a refusal leaves no trace. */
final class Transition {
    private final Store store;
    private final Head.Builder head;
    private final CopyRule copyRule;
    private final Changes changes = new Changes();
    private final Set<UUID> released = new HashSet<>();
    private TileMap map;

    Transition(Store store, Head.Builder head, TileMap map, CopyRule copyRule) {
        this.store = store;
        this.head = head;
        this.map = map;
        this.copyRule = copyRule;
    }

    /** The state before the entry. */
    Store store() {
        return store;
    }

    Head.Builder head() {
        return head;
    }

    Changes changes() {
        return changes;
    }

    /** The ingests that lose a batch. */
    Set<UUID> released() {
        return released;
    }

    CopyRule copyRule() {
        return copyRule;
    }

    TileMap map() {
        return map;
    }

    /** The same change must be made to the {@link StoredMap}. */
    void setMap(TileMap changed) {
        head.setMapIndex(head.getIndex());
        map = changed.at(head.getIndex());
    }

    long nextVersion() {
        long version = head.getVersion() + 1;
        head.setVersion(version);
        changes.put(Table.VERSION_AGES.key.and(version), head.getClockMillis());
        return version;
    }
}
