package org.trixel.node.query.plan;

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
    private static final double POINT_NANOS = 10;
    private static final double SECONDS_A_TILE = 0.3e-3;

    public static ScanWork of(JobPlan plan) {
        Job job = plan.job();
        boolean isOnGrid = job.driver().schema().geometry() instanceof RectilinearGrid;
        return new ScanWork(
                ((isOnGrid ? GRID_NANOS : POINT_NANOS)
                                + job.joins().stream()
                                        .mapToDouble(ScanWork::nanosOf)
                                        .sum())
                        / 1e9,
                plan.inputs().isEmpty()
                        && plan.readsStoredCells()
                        && !job.hasRunningValues()
                        && !job.driver().schema().isTimeless()
                        && job.driver().tileSize() == TileSize.BASE
                        && job.joins().stream().allMatch(join -> needsNoNeighbours(plan, join)));
    }

    /** Of one tile, in seconds. */
    public double of(long cells) {
        return cells > 0 ? SECONDS_A_TILE + cells * secondsACell : 0;
    }

    private static boolean needsNoNeighbours(JobPlan plan, Join join) {
        return !(join.match() instanceof Match.InTrixel)
                && join.dataset().tileSize() == TileSize.BASE
                && join.eligibility().stamps() == StampRule.AS_STAMPED
                && join.dataset().halo().covers(plan.reach(join));
    }

    /** A popular tile's nearest partners are remembered, and those within a radius are not. */
    private static double nanosOf(Join join) {
        return switch (join.match()) {
            case Match.Radius _ -> 200;
            case Match.Window _ -> 30;
            case Match.Nearest _ -> 10;
            case Match.Cell _, Match.InTrixel _, Match.Offset _ -> 1;
        };
    }
}
