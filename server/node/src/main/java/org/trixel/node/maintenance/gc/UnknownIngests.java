package org.trixel.node.maintenance.gc;

import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.state.IngestRegistry;
import org.trixel.catalog.view.IngestState;
import org.trixel.disk.DiskReport;
import org.trixel.disk.PieceStore;

/**
 * Spares the ingests that a catalog which has gone back in time does not know. They look abandoned, but may have committed,
 * and a compaction among them may have the only cells of ingests that it does know. So while a node's folder is older than
 * its disks, it proposes to abort only those that have arrived since its start. That ends once it has no others that are
 * open, as when it has caught up with a catalog that never went back. One thread sweeps; any may call {@link #arrived}.
 */
final class UnknownIngests {
    private static final Logger LOG = LoggerFactory.getLogger(UnknownIngests.class);

    private final PieceStore store;
    private final IngestRegistry ingests;
    private final Set<UUID> arrivals = ConcurrentHashMap.newKeySet();
    private int spared;
    private boolean hasWarned;

    UnknownIngests(PieceStore store, IngestRegistry ingests) {
        this.store = store;
        this.ingests = ingests;
    }

    void arrived(UUID ingest) {
        if (arrivals.size() < PieceSweeper.MAX_NOTED) {
            arrivals.add(ingest);
        }
    }

    /** Whether this node must not propose to abort an ingest that a sweep has come across. */
    boolean spares(UUID ingest, IngestState state) {
        if (!(state instanceof IngestState.Open)) {
            arrivals.remove(ingest);
            return false;
        }
        boolean isSpared = !arrivals.contains(ingest) && store.olderFolderMark().isPresent();
        spared += isSpared ? 1 : 0;
        return isSpared;
    }

    void endSweep(boolean hasCaughtUp) {
        Optional<Path> mark = store.olderFolderMark();
        if (hasCaughtUp && mark.isPresent()) {
            if (spared == 0 && areAllKnown()) {
                store.clearOlderFolderMark();
            } else if (spared > 0 && !hasWarned) {
                hasWarned = true;
                LOG.warn(
                        "This node's 'dir' is older than its disks, which have {} ingests or compactions that the catalog does"
                                + " not know. They are kept, for a later copy of the catalog. To erase them, delete {}.",
                        spared,
                        mark.get());
            }
        }
        spared = 0;
    }

    /** The disks first: one that is in use has all its pieces in the index. */
    private boolean areAllKnown() {
        return store.disks().stream().noneMatch(disk -> disk.state() == DiskReport.State.FAILED)
                && store.ingests()
                        .noneMatch(ingest ->
                                !arrivals.contains(ingest) && ingests.stateOf(ingest) instanceof IngestState.Open);
    }
}
