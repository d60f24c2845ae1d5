package org.trixel.compute.grid;

import java.util.Arrays;
import java.util.List;
import org.trixel.compute.cell.PartnerGrid;
import org.trixel.compute.match.search.QueryPoints;
import org.trixel.compute.scan.PeriodFinder;
import org.trixel.job.join.Join;
import org.trixel.piece.Patch;

/**
 * For each step of a driving patch, its period in the result and the step of each partner that it is matched with. Most
 * patches of a piece have the same steps, and share one instance within a tile.
 *
 * @param periods by step
 * @param partnerSteps by join and step; none for a step outside the chunk
 */
record StepMatches(int[] periods, int[][] partnerSteps) {

    static StepMatches of(Patch patch, PeriodFinder periods, List<Join> joins, List<PartnerGrid> partners) {
        StepMatches stepMatches =
                new StepMatches(new int[patch.stepCount()], new int[partners.size()][patch.stepCount()]);
        Arrays.setAll(stepMatches.periods, step -> periods.periodOf(patch, step));
        for (int join = 0; join < partners.size(); join++) {
            PartnerGrid partner = partners.get(join);
            Join joined = joins.get(join);
            Arrays.setAll(
                    stepMatches.partnerSteps[join],
                    step -> stepMatches.periods[step] == PeriodFinder.OUTSIDE
                            ? PartnerGrid.NO_STEP
                            : partner.stepAt(QueryPoints.timeOfStep(joined, patch, step)));
        }
        return stepMatches;
    }
}
