package org.trixel.node.query.plan;

import com.google.common.collect.Lists;
import java.util.List;
import org.trixel.job.Job;
import org.trixel.job.group.StampRule;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.TileSize;

/**
 * What a job's scans count for, by its kind alone. A wrong guess costs some time, or some bytes.
 *
 * @param secondsACell the rough cost of a driving cell
 * @param isLendable whether a node can scan any slice of a leaf, given only that leaf's pieces and the timeless ones
 */
public record ScanWork(double secondsACell, boolean isLendable) {
    private static final double GRID_NANOS = 2;
    private static final double POINT_NANOS = 30;
    private static final double SEARCH_NANOS = 70;

    public static ScanWork of(JobPlan plan) {
        Job job = plan.job();
        boolean isOnGrid = job.driver().schema().geometry() instanceof RectilinearGrid;
        return new ScanWork(
                nanosACell(isOnGrid, Lists.transform(job.joins(), Join::match)) / 1e9,
                plan.inputs().isEmpty()
                        && plan.readsStoredCells()
                        && !job.hasRunningValues()
                        && !job.driver().schema().isTimeless()
                        && job.driver().tileSize() == TileSize.BASE
                        && job.joins().stream().allMatch(join -> needsNoNeighbours(plan, join)));
    }

    public static double nanosACell(boolean isOnGrid, List<Match> matches) {
        long searches = matches.stream().filter(ScanWork::searchesByDistance).count();
        return (isOnGrid ? GRID_NANOS : POINT_NANOS) + searches * SEARCH_NANOS;
    }

    private static boolean needsNoNeighbours(JobPlan plan, Join join) {
        return !(join.match() instanceof Match.InTrixel)
                && join.dataset().tileSize() == TileSize.BASE
                && join.eligibility().stamps() == StampRule.AS_STAMPED
                && join.dataset().halo().covers(plan.reach(join));
    }

    private static boolean searchesByDistance(Match match) {
        return switch (match) {
            case Match.Nearest _, Match.Radius _ -> true;
            case Match.Cell _, Match.InTrixel _, Match.Window _, Match.Offset _ -> false;
        };
    }
}
