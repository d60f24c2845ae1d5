package org.trixel.compute.cell;

import org.trixel.compute.match.JoinMatcher;
import org.trixel.compute.match.search.QueryPoints;
import org.trixel.compute.task.TileInput;
import org.trixel.job.Job;
import org.trixel.job.join.Join;
import org.trixel.job.join.TimeEligibility;
import org.trixel.model.dataset.Geometry;
import org.trixel.piece.Patch;
import org.trixel.piece.PointPatch;

/**
 * The {@code cell} match on the general path, for a driver of any geometry. A driving cell's partner is the cell of a
 * rectilinear grid whose extent holds the driving centre, at the closest eligible step.
 */
public final class CellMatcher implements JoinMatcher {
    private final Join join;
    private final int[] layers;
    private final PartnerGrid partner;
    private final boolean cellsHaveOwnTimes;

    public CellMatcher(Job job, Join join, TileInput input) {
        this.join = join;
        layers = join.layers();
        partner = new PartnerGrid(job, join, input);
        cellsHaveOwnTimes = job.driver().schema().geometry() instanceof Geometry.Swath;
    }

    @Override
    public Partners partnersOf(Patch driver) {
        CellMap map = new CellMap(join, driver);
        return (step, cells, count, values) -> {
            int unmatched = 0;
            for (int from = 0, to; from < count; from = to) {
                int partnerStep = partner.stepAt(
                        cellsHaveOwnTimes
                                ? driver.time(step, cells[from])
                                : QueryPoints.timeOfStep(join, driver, step));
                to = cellsHaveOwnTimes ? endOfRun((PointPatch) driver, partnerStep, cells, from, count) : count;
                unmatched += map.unmatched(partnerStep, cells, from, to);
                for (int k = 0; k < layers.length; k++) {
                    map.gather(partner, layers[k], partnerStep, cells, from, to, values[k]);
                }
            }
            return unmatched;
        };
    }

    /** The first of a swath's cells that is matched with another step than the one at {@code from}. */
    private int endOfRun(PointPatch swath, int partnerStep, int[] cells, int from, int count) {
        // Only with bounds, or where there is no step, can the times of one choice have a gap.
        if (join.eligibility() instanceof TimeEligibility.Within
                && partnerStep != PartnerGrid.NO_STEP
                && partner.stepAt(swath.times().start()) == partnerStep
                && partner.stepAt(swath.times().end() - 1) == partnerStep) {
            return count;
        }
        long[] times = swath.positions().times();
        int to = from + 1;
        while (to < count
                && (times[cells[to]] == times[cells[to - 1]] || partner.stepAt(times[cells[to]]) == partnerStep)) {
            to++;
        }
        return to;
    }
}
