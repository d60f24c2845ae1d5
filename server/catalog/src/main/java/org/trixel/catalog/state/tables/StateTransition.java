package org.trixel.catalog.state.tables;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.trixel.catalog.placement.CopyRule;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.state.limits.EntryBudget;
import org.trixel.catalog.state.limits.MeteredReader;
import org.trixel.catalog.state.limits.MeteredTiles;
import org.trixel.catalog.store.PendingWrites;
import org.trixel.catalog.store.StoreReader;
import org.trixel.catalog.v1.Head;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.federation.Feature;
import org.trixel.model.time.TimeRange;

/**
 * The transaction in which one log entry is applied. A command reads the state from before the entry through it, and
 * gathers its writes, the next head and the next tile map in it. Reads and writes are charged to the entry's
 * {@link EntryBudget}. Nothing is written until the command has finished, so a command that is refused half way changes
 * nothing, and a command cannot read its own writes.
 */
public final class StateTransition {
    private final StoreReader store;
    private final EntryBudget budget;
    private final Head.Builder head;
    private final CopyRule copyRule;
    private final PendingWrites pendingWrites;
    private final Set<UUID> released = new HashSet<>();
    private TileMap map;
    private Optional<String> changedDataset = Optional.empty();
    private Optional<CellChange> cellChange = Optional.empty();

    public StateTransition(StoreReader store, EntryBudget budget, Head.Builder head, TileMap map, CopyRule copyRule) {
        this.store = new MeteredReader(store, budget);
        this.budget = budget;
        this.pendingWrites = new PendingWrites(budget::chargeWrite);
        this.head = head;
        this.map = map;
        this.copyRule = copyRule;
    }

    /** The state before the entry. */
    public StoreReader store() {
        return store;
    }

    /**
     * The entry's budget. Reads and writes are charged automatically; the caller must charge any other work that grows
     * with the command or the state.
     */
    public EntryBudget budget() {
        return budget;
    }

    public MeteredTiles tiles() {
        return new MeteredTiles(budget);
    }

    public Head.Builder head() {
        return head;
    }

    public PendingWrites pendingWrites() {
        return pendingWrites;
    }

    /** The ingests of which this entry releases a batch. */
    public Set<UUID> released() {
        return released;
    }

    /** The name of the dataset that the entry creates, alters or drops. */
    public Optional<String> changedDataset() {
        return changedDataset;
    }

    public void setChangedDataset(String name) {
        changedDataset = Optional.of(name);
    }

    /** What the entry's version changes, if it makes one and has said so. */
    public Optional<CellChange> cellChange() {
        return cellChange;
    }

    /** An entry changes the cells of one dataset at most. */
    public void noteCellsChanged(DatasetId dataset, TimeRange times) {
        cellChange = Optional.of(new CellChange(
                dataset, cellChange.map(noted -> noted.times().span(times)).orElse(times)));
    }

    public CopyRule copyRule() {
        return copyRule;
    }

    public TileMap map() {
        return map;
    }

    /** The same change must be made to the {@link TileMapTable}. */
    public void setMap(TileMap changed) {
        head.setMapIndex(head.getIndex());
        map = changed.at(head.getIndex());
    }

    /** Voids the checks of receipts that proposers have made so far. */
    public void noteNodesChanged() {
        if (Feature.CHECKED_RECEIPTS.isIn(head.getFormat())) {
            head.setNodesChangedAt(head.getIndex());
        }
    }

    /** Whether the format has users, their rights and the audit. */
    public boolean hasUsers() {
        return Feature.USERS.isIn(head.getFormat());
    }

    /** Has every node check its calls again. */
    public void noteAccessChanged() {
        head.setAccessChangedAt(head.getIndex());
    }

    /** Refuses with {@code OVERLOADED} if that version would show the rows of an unfinished installation. */
    public long nextVersion() {
        long version = VersionGaps.after(head, head.getVersion());
        BulkIngestTable.checkNotReserved(head, version);
        return advanceTo(version);
    }

    public long advanceTo(long version) {
        head.setVersion(version);
        pendingWrites.put(CatalogTable.VERSION_AGES.key.and(version), head.getClockMillis());
        return version;
    }
}
