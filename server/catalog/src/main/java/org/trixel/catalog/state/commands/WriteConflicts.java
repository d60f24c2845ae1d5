package org.trixel.catalog.state.commands;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.trixel.catalog.state.tables.BatchTable;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.state.tables.DropTable;
import org.trixel.catalog.state.tables.StateTransition;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.v1.UnitRecord;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.v1.DeleteRequest;
import org.trixel.protocol.v1.IngestManifest;

/**
 * Optimistic concurrency control for one ingest, delete or drop. A write names the version that its client had seen
 * when it last asked, and is refused with {@code WRITE_CONFLICT} if it would undo anything newer. A request can be held
 * up for any time, at a frozen node say, but only a client that is still waiting can raise that version. So a write
 * that was given up on cannot later overwrite a newer one.
 */
final class WriteConflicts {
    /** An ingest that has missed more deletes than this is refused unread, which costs its client one more try. */
    static final int MAX_TOMBSTONES_READ = 1024;

    private final StateTransition transition;
    private final Dataset dataset;
    private final long seenVersion;

    /** To be made before the write takes its version. */
    WriteConflicts(StateTransition transition, Dataset dataset, long seenVersion) {
        long newest = transition.head().getVersion();
        if (seenVersion < 0 || seenVersion > newest) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "The request claims to have seen version %d, but the newest is %d. Send a version that a node gave.",
                    seenVersion,
                    newest);
        }
        this.transition = transition;
        this.dataset = dataset;
        this.seenVersion = seenVersion;
        // It may have been meant for another dataset of this name, or been refused while this one was dropped.
        if (DropTable.wasRestoredAfter(transition, dataset.id(), seenVersion)) {
            throw conflict();
        }
    }

    /** Every delete leaves a tombstone, since even one that removed nothing must outlast an older ingest. */
    static void putTombstone(StateTransition transition, Dataset dataset, DeleteRequest delete, long version) {
        DeleteRequest.Builder units = delete.hasGranule()
                ? DeleteRequest.newBuilder().setGranule(delete.getGranule())
                : DeleteRequest.newBuilder().setSteps(delete.getSteps());
        transition
                .pendingWrites()
                .put(CatalogTable.TOMBSTONES.key.and(dataset.id()).and(version), units.build());
    }

    /** Refuses the write if a unit that it would replace or remove is newer than the version seen. */
    void checkUnit(UnitRecord unit) {
        if (unit.getVersion() > seenVersion) {
            throw conflict();
        }
    }

    /**
     * Refuses an ingest of a unit that was deleted after the version seen. Deletes need no such check, since two of
     * them have the same effect in either order. Returns how many it has read.
     */
    int checkTombstones(IngestManifest manifest) {
        StoreKey prefix = CatalogTable.TOMBSTONES.key.and(dataset.id());
        List<DeleteRequest> missed = new ArrayList<>();
        transition.store().scan(prefix.and(seenVersion + 1), prefix.end(), (_, units) -> {
            missed.add(KeyValueStore.parse(units, DeleteRequest.parser()));
            return missed.size() <= MAX_TOMBSTONES_READ;
        });
        if (missed.size() > MAX_TOMBSTONES_READ || (!missed.isEmpty() && anyConcerns(missed, manifest))) {
            throw conflict();
        }
        return missed.size();
    }

    /** Whether the dataset has had an ingest or a delete since the version seen. If not, no unit need be checked. */
    boolean arePossible() {
        StoreKey tombstones = CatalogTable.TOMBSTONES.key.and(dataset.id());
        AtomicBoolean hasMissedDelete = new AtomicBoolean();
        transition.store().scan(tombstones.and(seenVersion + 1), tombstones.end(), (_, _) -> {
            hasMissedDelete.set(true);
            return false;
        });
        return hasMissedDelete.get()
                || BatchTable.totals(transition.store(), dataset.id()).getLastIngest() > seenVersion;
    }

    /** A drop removes every unit, and goes by a name that may have passed to a newer dataset. */
    void checkWholeDataset() {
        if (BatchTable.totals(transition.store(), dataset.id()).getLastIngest() > seenVersion
                || DropTable.firstVersionOf(transition.store(), dataset) > seenVersion) {
            throw conflict();
        }
    }

    private static boolean anyConcerns(List<DeleteRequest> deletes, IngestManifest manifest) {
        Set<String> granules = new HashSet<>();
        RangeSet<Long> times = TreeRangeSet.create();
        for (DeleteRequest delete : deletes) {
            if (delete.hasGranule()) {
                granules.add(delete.getGranule());
            } else {
                times.add(Range.closedOpen(
                        delete.getSteps().getStart(), delete.getSteps().getEnd()));
            }
        }
        return manifest.getGranulesList().stream().anyMatch(granules::contains)
                || manifest.getStepsList().stream().anyMatch(times::contains);
    }

    private TrixelException conflict() {
        return new TrixelException(
                ErrorCode.WRITE_CONFLICT,
                "Others have written to the same part of dataset '%s' since version %d, so nothing was changed. Try"
                        + " again, or stop the other writers first.",
                dataset.name(),
                seenVersion);
    }
}
