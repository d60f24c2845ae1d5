package org.trixel.compute.grid;

import java.util.Arrays;
import java.util.List;
import org.trixel.compute.cell.PartnerGrid;
import org.trixel.compute.match.search.QueryPoints;
import org.trixel.compute.scan.PeriodFinder;
import org.trixel.compute.stencil.StencilReducer;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.piece.Patch;

/**
 * For each step of a driving patch, its period in the result and the step of each partner that it is matched with. Most
 * patches of a piece have the same steps, and share one instance within a tile.
 *
 * @param periods by step
 * @param partnerSteps by join and step; none for a step outside the chunk
 * @param reducedSteps likewise, all the eligible steps, for the joins that reduce their partners
 * @param first the first step in the chunk
 * @param end the step after the last in the chunk
 */
record StepMatches(int[] periods, int[][] partnerSteps, int[][][] reducedSteps, int first, int end) {
    static StepMatches of(Patch patch, PeriodFinder finder, List<Join> joins, List<PartnerGrid> partners) {
        int[] periods = new int[patch.stepCount()];
        int first = periods.length;
        int end = 0;
        for (int step = 0; step < periods.length; step++) {
            periods[step] = finder.periodOf(patch, step);
            if (periods[step] != PeriodFinder.OUTSIDE) {
                first = Math.min(first, step);
                end = step + 1;
            }
        }
        StepMatches stepMatches = new StepMatches(
                periods, new int[partners.size()][periods.length], new int[partners.size()][0][], first, end);
        for (int join = 0; join < partners.size(); join++) {
            PartnerGrid partner = partners.get(join);
            Join joined = joins.get(join);
            Arrays.setAll(
                    stepMatches.partnerSteps[join],
                    step -> stepMatches.periods[step] == PeriodFinder.OUTSIDE
                            ? PartnerGrid.NO_STEP
                            : partner.stepAt(QueryPoints.timeOfStep(joined, patch, step)));
            if (joined.match() instanceof Match.Reducing match) {
                stepMatches.reducedSteps[join] = new int[periods.length][];
                Arrays.setAll(
                        stepMatches.reducedSteps[join],
                        step -> periods[step] == PeriodFinder.OUTSIDE
                                ? new int[0]
                                : partner.stepsAt(
                                        QueryPoints.timeOfStep(joined, patch, step),
                                        StencilReducer.maxSteps(match) + 1));
            }
        }
        return stepMatches;
    }

    /** Whether a join reduces so many steps that the general path is quicker. They are then not all listed. */
    boolean areTooMany(List<Join> joins) {
        for (int join = 0; join < reducedSteps.length; join++) {
            for (int[] steps : reducedSteps[join]) {
                if (steps.length
                        > StencilReducer.maxSteps(
                                (Match.Reducing) joins.get(join).match())) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Whether no step of a join counts but those in {@link #partnerSteps}. */
    boolean hasSingleSteps(int join) {
        for (int step = 0; step < reducedSteps[join].length; step++) {
            if (reducedSteps[join][step].length != (partnerSteps[join][step] == PartnerGrid.NO_STEP ? 0 : 1)) {
                return false;
            }
        }
        return true;
    }

    /** All the steps of a join that count for a driving step. */
    int[] stepsOf(int join, int step) {
        if (reducedSteps[join].length > 0) {
            return reducedSteps[join][step];
        }
        return partnerSteps[join][step] == PartnerGrid.NO_STEP ? new int[0] : new int[] {partnerSteps[join][step]};
    }
}
