package org.trixel.simulation.scenario;

import java.util.HashSet;
import java.util.Set;
import org.trixel.model.dataset.Dataset;
import org.trixel.simulation.machine.Cluster;
import org.trixel.simulation.machine.Machine;
import org.trixel.simulation.oracle.Archive;

/**
 * Fills disks, and remembers which datasets had a widening pending while one was full. A widening that does not fit
 * cancels all that is pending of its dataset, and so ends another that runs beside it.
 */
final class FullDisks {
    private final Cluster cluster;
    private final Set<String> widenedMeanwhile = new HashSet<>();
    private int fills;

    FullDisks(Cluster cluster) {
        this.cluster = cluster;
        cluster.log().onEntry(_ -> noteWidenings());
    }

    /** Returns what undoes it. */
    Runnable fill(Machine machine) {
        Runnable undo = machine.disk().fill();
        fills++;
        noteWidenings();
        return () -> {
            undo.run();
            fills--;
        };
    }

    boolean metWideningOf(Archive archive) {
        return widenedMeanwhile.contains(archive.label());
    }

    private void noteWidenings() {
        if (fills > 0) {
            cluster.log().view().datasets().stream()
                    .filter(Dataset::hasPendingWidening)
                    .forEach(dataset -> widenedMeanwhile.add(dataset.name()));
        }
    }
}
