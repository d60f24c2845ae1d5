package org.trixel.node.query.plan;

import java.util.function.ToDoubleFunction;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.job.Job;
import org.trixel.job.LevelsRead;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.time.TimeRange;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;

/**
 * Counts the stored cells that drive a job, which decides whether a stage may cross between sites. It goes by the steps
 * and granules of the job's snapshot, so neither replaced data nor the layout of batches adds to the count.
 */
final class CellsBehind {
    private CellsBehind() {}

    /** A cell counts once for each level that is read of it. */
    static boolean areAtMost(JobPlan plan, double limit) {
        Job job = plan.job();
        double cells = limit / LevelsRead.ofEachCell(job);
        return job.driver().schema().geometry() instanceof RectilinearGrid grid
                ? StoredSteps.areAtMost(plan, cells / CostEstimate.cellsIn(grid, job.region()))
                : unitsHaveAtMost(plan, cells);
    }

    /** The catalog does not have these cells' positions, so their share in a region is estimated. */
    private static boolean unitsHaveAtMost(JobPlan plan, double limit) {
        Job job = plan.job();
        ToDoubleFunction<StoredBatch> inRegion = CostEstimate.footprintShare(plan.tiling(), job.region());
        double cells = 0;
        for (DatasetSpan span : plan.spans(job.driver(), job.time())) {
            for (StoredBatch batch : plan.batches(job.driver(), span.times())) {
                YieldPoint.offer();
                cells += inRegion.applyAsDouble(batch)
                        * batch.unitsAt(plan.snapshot()).stream()
                                .mapToDouble(unit -> unit.cells() * shareOf(unit, job, span.times()))
                                .sum();
                if (cells > limit) {
                    return false;
                }
            }
            MemoryAccount.current().release(MemoryUse.BATCHES);
        }
        return true;
    }

    private static double shareOf(StoredBatch.Unit unit, Job job, TimeRange times) {
        if (job.driver().schema().isTimeless()) {
            return 1;
        }
        return unit.asStep()
                .map(step -> times.contains(step.time()) && StoredSteps.isInRange(job, step) ? 1.0 : 0.0)
                .orElseGet(() -> (double) unit.times().intersection(times).length()
                        / unit.times().length());
    }
}
