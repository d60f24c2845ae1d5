package org.trixel.node.query.plan;

import java.time.Duration;
import java.util.List;
import org.trixel.catalog.view.CatalogView;
import org.trixel.job.Job;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.time.TimeRange;

/** At least what a job and its stages can read: no batch of another dataset, or outside these times, bears on its result. */
public record ReadSet(List<DatasetId> datasets, TimeRange times) {
    /** A stamp is taken as up to a leap day and an instant earlier, for the driver and again for a partner. */
    private static final long MARGIN_MILLIS = Duration.ofDays(3).toMillis();

    public static ReadSet of(JobPlan plan) {
        // The positions of such a grid are read from any of its steps.
        boolean readsPositions =
                plan.job().datasets().anyMatch(each -> each.schema().geometry() instanceof Geometry.CurvilinearGrid);
        return new ReadSet(
                plan.job().datasets().map(Dataset::id).toList(),
                readsPositions
                        ? TimeRange.ALWAYS
                        : plan.withInputs().stream()
                                .map(ReadSet::timesOf)
                                .reduce(TimeRange::span)
                                .orElseThrow());
    }

    /** A timeless batch overlaps any range. */
    private static TimeRange timesOf(JobPlan part) {
        Job job = part.job();
        long reach = job.joins().stream()
                .mapToLong(join -> part.reach(join).millis())
                .max()
                .orElse(0);
        return job.driver().schema().isTimeless()
                ? TimeRange.ALWAYS
                : job.time().widenedBy(reach + MARGIN_MILLIS);
    }

    /** False if in doubt. */
    public boolean isAlikeAt(long earlier, long later, CatalogView catalog) {
        return catalog.readsAlike(datasets, times, earlier, later);
    }
}
