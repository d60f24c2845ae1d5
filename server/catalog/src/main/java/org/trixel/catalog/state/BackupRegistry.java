package org.trixel.catalog.state;

import java.time.Duration;
import java.util.UUID;
import java.util.function.Predicate;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.state.queries.StateView;
import org.trixel.catalog.state.tables.BackupHolds;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.view.IngestState;
import org.trixel.model.federation.Feature;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.PieceKey;

/** The writes that keep a backup's pieces from being swept, and the sweep's view of those {@link BackupHolds}. Thread-safe. */
public final class BackupRegistry {
    private final KeyValueStore store;
    private final StateView view;
    private final CommandLog log;

    BackupRegistry(KeyValueStore store, StateView view, CommandLog log) {
        this.store = store;
        this.view = view;
        this.log = log;
    }

    /** To be called before the state is copied. */
    public void noteBegun(UUID backup, Duration timeout) {
        write(Command.NoteBackup.newBuilder().setBegun(backup.toString()), timeout);
    }

    /** To be called soon after it was. The copy is no backup unless this succeeds. */
    public void noteTaken(UUID backup, Duration timeout) {
        write(Command.NoteBackup.newBuilder().setTaken(backup.toString()), timeout);
    }

    /** Refuses with {@code WRITE_CONFLICT} if a backup was begun after that entry. */
    public void release(long seenIndex, Duration timeout) {
        write(Command.NoteBackup.newBuilder().setReleaseSeen(seenIndex), timeout);
    }

    /** Says which pieces of an ingest a node must keep for a backup. Ask it after finding that nothing else needs one. */
    public Predicate<PieceKey> heldAt(Member node, TileMap map, IngestState.Committed ingest) {
        return key -> BackupHolds.isHeld(store, map, node, ingest.serial(), key);
    }

    /** Whether whichever node has a piece keeps it for a backup. */
    public boolean isHeldOnAnyNode(IngestState.Committed ingest, PieceKey key) {
        return BackupHolds.isHeldOnAnyNode(store, ingest.serial(), key);
    }

    /** Whether nodes are to pass held pieces on to each other. For a drain they must try, in any format. */
    public boolean needRepair() {
        Federation federation = view.federation();
        return mayHoldPieces()
                && (canAllTakeHeldPieces() || !federation.members().stream().allMatch(federation::isActive));
    }

    /** False while a node may run an earlier release. */
    public boolean canAllTakeHeldPieces() {
        return Feature.FOLLOWING_HOLDS.isIn(view.format());
    }

    public boolean mayHoldPieces() {
        return BackupHolds.areInUse(view.head());
    }

    /** Changes whenever pieces of any batch may have ceased to be held. */
    public long placesReleased() {
        return view.head().getBackups().getPlacesReleased();
    }

    private void write(Command.NoteBackup.Builder note, Duration timeout) {
        log.write(Command.newBuilder().setNoteBackup(note).build(), timeout);
    }
}
