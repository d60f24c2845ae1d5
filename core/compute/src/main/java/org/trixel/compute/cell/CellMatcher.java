package org.trixel.compute.cell;

import org.trixel.compute.match.PartnerReader;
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
 * rectilinear grid whose extent holds the driving centre, at the closest eligible step. It reads only the layers that are
 * asked for, since a job may select one of hundreds at each step.
 */
public final class CellMatcher {
    private final Join join;

    private final PartnerGrid partner;
    private final boolean cellsHaveOwnTimes;

    public CellMatcher(Job job, Join join, TileInput input) {
        this.join = join;

        partner = new PartnerGrid(job, join, input);
        cellsHaveOwnTimes = job.driver().schema().geometry() instanceof Geometry.Swath;
    }

    public PartnerReader readerOf(Patch driver) {
        CellMap map = new CellMap(join, driver);
        return new PartnerReader() {
            private int step;

            private int stepFor(int cell) {
                return partner.stepAt(
                        cellsHaveOwnTimes ? driver.time(step, cell) : QueryPoints.timeOfStep(join, driver, step));
            }

            @Override
            public int moveTo(int step, int[] cells) {
                this.step = step;
                int unmatched = 0;
                for (int from = 0, to; from < cells.length; from = to) {
                    int partnerStep = stepFor(cells[from]);
                    to = endOfRun(driver, partnerStep, cells, from, cells.length);
                    unmatched += map.unmatched(partnerStep, cells, from, to);
                }
                return unmatched;
            }

            @Override
            public void read(int layer, int[] cells, int count, double[] values) {
                for (int from = 0, to; from < count; from = to) {
                    int partnerStep = stepFor(cells[from]);
                    to = endOfRun(driver, partnerStep, cells, from, count);
                    map.gather(partner, layer, partnerStep, cells, from, to, values);
                }
            }
        };
    }

    /** The first of the cells that is matched with another step than the one at {@code from}. */
    private int endOfRun(Patch driver, int partnerStep, int[] cells, int from, int count) {
        if (!cellsHaveOwnTimes) {
            return count;
        }
        PointPatch swath = (PointPatch) driver;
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
