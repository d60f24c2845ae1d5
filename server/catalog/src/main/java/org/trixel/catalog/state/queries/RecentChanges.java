package org.trixel.catalog.state.queries;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.Optional;
import org.trixel.catalog.state.tables.CellChange;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.time.TimeRange;

/**
 * The write sets of the latest versions, for validating what was read optimistically at an earlier one. A version that it
 * was not told of, as after a restart or a copy of the state, counts as having changed everything. Thread-safe.
 */
public final class RecentChanges {
    private static final int MAX_STEPS = 1024;

    /** Numbers between the two read as the first does. */
    private record Step(long from, long to, CellChange change) {}

    /** Newest first. */
    private final Deque<Step> steps = new ArrayDeque<>();

    /** @param change empty if the entry did not say, such as a drop or an upgrade */
    public synchronized void add(long versionBefore, long versionAfter, Optional<CellChange> change) {
        if (versionAfter > versionBefore && change.isPresent()) {
            steps.addFirst(new Step(versionBefore, versionAfter, change.get()));
            if (steps.size() > MAX_STEPS) {
                steps.removeLast();
            }
        }
    }

    synchronized boolean leaveAlone(Collection<DatasetId> datasets, TimeRange times, long earlier, long later) {
        long reached = later;
        for (Step step : steps) {
            if (reached <= earlier) {
                break;
            }
            if (step.from() < reached) {
                CellChange change = step.change();
                if (step.to() < reached
                        || (datasets.contains(change.dataset())
                                && change.times().overlaps(times))) {
                    return false;
                }
                reached = step.from();
            }
        }
        return earlier <= later && reached <= earlier;
    }
}
