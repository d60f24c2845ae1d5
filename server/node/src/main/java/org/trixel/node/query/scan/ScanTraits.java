package org.trixel.node.query.scan;

import org.trixel.compute.ChunkScan;
import org.trixel.job.join.Match;
import org.trixel.node.query.plan.JobPlan;

/**
 * What all of a job's scans at this node have in common. A call may have only two tiles, so it is worked out once.
 *
 * @param needsNoNeighbours whether every join's partners lie in the tile's own pieces, as a rule
 * @param loadsAlone whether a tile's input is all on this node, as a rule
 */
record ScanTraits(boolean hasFewChunks, boolean needsNoNeighbours, boolean loadsAlone, boolean isByTrixel) {
    static ScanTraits of(JobPlan plan) {
        boolean needsNoNeighbours = plan.job().joins().stream()
                .allMatch(join -> !(join.match() instanceof Match.InTrixel)
                        && join.dataset().halo().covers(plan.reach(join)));
        boolean loadsAlone = plan.inputs().isEmpty() && needsNoNeighbours;
        return new ScanTraits(plan.hasFewChunks(), needsNoNeighbours, loadsAlone, ChunkScan.reusesLayouts(plan.job()));
    }
}
