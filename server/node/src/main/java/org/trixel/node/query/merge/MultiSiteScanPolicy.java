package org.trixel.node.query.merge;

import java.util.List;
import org.trixel.job.join.Match;
import org.trixel.node.query.coordinator.JobLimits;
import org.trixel.node.query.plan.CostEstimate;

/**
 * Decides whether a merger spreads a small job's scans over the holders at every site, instead of its own site's alone.
 * Small jobs overtake large ones at every node, so a small job that would keep its own site's cores busy for several
 * round trips ends sooner that way. Only partials cross between sites.
 */
final class MultiSiteScanPolicy {
    private static final double MIN_SECONDS = 0.4;
    /** What a link carries in a fraction of that time. */
    private static final long MAX_BYTES = 8 << 20;

    /** Rough costs of a driving cell. A wrong guess costs some time, or some bytes. */
    private static final double GRID_NANOS = 2;

    private static final double POINT_NANOS = 30;
    private static final double SEARCH_NANOS = 70;

    private MultiSiteScanPolicy() {}

    /** @param matches those of the job's joins */
    static boolean pays(CostEstimate job, boolean isOnGrid, List<Match> matches, int siteCores, JobLimits limits) {
        // Each site would gather the same halos, or the same summaries of coarse trixels.
        boolean repeatsWork = job.haloBytes() > 0 || matches.stream().anyMatch(MultiSiteScanPolicy::mayNeedSummaries);
        long searches =
                matches.stream().filter(MultiSiteScanPolicy::searchesByDistance).count();
        double nanos = job.cells() * ((isOnGrid ? GRID_NANOS : POINT_NANOS) + searches * SEARCH_NANOS);
        return !repeatsWork
                && nanos / siteCores >= 1e9 * MIN_SECONDS
                && job.resultBytes() + job.crossSiteBytes(1) <= Math.min(MAX_BYTES, limits.crossSiteBytes() / 8);
    }

    private static boolean mayNeedSummaries(Match match) {
        return switch (match) {
            case Match.InTrixel _ -> true;
            case Match.Cell _, Match.Nearest _, Match.Radius _, Match.Window _, Match.Offset _ -> false;
        };
    }

    private static boolean searchesByDistance(Match match) {
        return switch (match) {
            case Match.Nearest _, Match.Radius _ -> true;
            case Match.Cell _, Match.InTrixel _, Match.Window _, Match.Offset _ -> false;
        };
    }
}
