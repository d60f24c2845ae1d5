package org.trixel.node.query.merge;

import org.trixel.job.group.Chunk;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.job.join.TimeEligibility;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.TimeRange;
import org.trixel.node.query.plan.JobPlan;

/**
 * Tells whether a chunk's holders need nothing from another site. They fetch only a stage's cells, trixel summaries, the
 * steps before a tile, and halos wider than a batch's own from there. Whoever adds to those must add to this.
 */
final class SelfContainedScans {
    private SelfContainedScans() {}

    /** False if in doubt. It is asked by a call that has just been interrupted, which would stop the catalog's search. */
    static boolean of(JobPlan plan, Chunk chunk) {
        boolean wasInterrupted = Thread.interrupted();
        try {
            return plan.inputs().isEmpty()
                    && plan.job().joins().stream().allMatch(join -> liesInEachTile(plan, chunk, join));
        } catch (TrixelException _) {
            // The partner has too many batches to list.
            return false;
        } finally {
            if (wasInterrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private static boolean liesInEachTile(JobPlan plan, Chunk chunk, Join join) {
        if (join.match() instanceof Match.InTrixel || join.eligibility() instanceof TimeEligibility.Bounds) {
            return false;
        }
        TimeRange times = join.dataset().schema().isTimeless()
                ? TimeRange.ALWAYS
                : chunk.times().widenedBy(plan.reach(join).millis());
        return plan.batches(join.dataset(), times).stream()
                .allMatch(batch -> batch.halo().covers(plan.reach(join)));
    }
}
