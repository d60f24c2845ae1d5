package org.trixel.node.query.plan;

import com.google.common.collect.Comparators;
import java.util.OptionalInt;
import org.trixel.catalog.placement.TimelessPlacement;
import org.trixel.job.group.TimeGroups;
import org.trixel.job.join.Match;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.TileSize;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.TimeRange;

/**
 * Decides whether each chunk of a job should be computed within one site, and only its result cross a link. That is so
 * if what the nodes send each other on the way is, in effect, single cells: the summaries of a coarse {@code trixel}
 * join may be, and so are the partials of groups that span many buckets and have few cells in each. So are
 * the cells of stages, and running values.
 */
public final class OneSitePolicy {
    /** A partial of fewer groups holds many tiles before it is sent. */
    private static final int MIN_GROUPS = 4096;

    /** Below this many cells for a group in one tile, its partial tells nearly as much as they do. */
    private static final int MIN_CELLS = 8;

    /** A group that spans no more buckets is hardly more than its partials, so the job itself asks for those. */
    private static final int MAX_BUCKETS = 2;

    private OneSitePolicy() {}

    public static boolean appliesTo(JobPlan plan) {
        return !plan.inputs().isEmpty()
                || plan.job().hasRunningValues()
                || coarsestLevel(plan).isPresent()
                || hasThinPartials(plan);
    }

    /** Of the joins by a trixel that is larger than a base tile. Every node has all of a small timeless partner. */
    public static OptionalInt coarsestLevel(JobPlan plan) {
        return plan.job().joins().stream()
                .filter(join -> !TimelessPlacement.isSmall(join.dataset().schema())
                        && plan.planOf(join.dataset()).isEmpty())
                .mapToInt(join -> join.match() instanceof Match.InTrixel match ? match.level() : Integer.MAX_VALUE)
                .filter(level -> level < finestTiling(plan).level())
                .min();
    }

    /** A merger may scan by the tiles of any dataset that the job reads, and the smallest give the thinnest partials. */
    private static Tiling finestTiling(JobPlan plan) {
        TileSize finest = plan.storedDatasets()
                .filter(dataset -> !TimelessPlacement.isSmall(dataset.schema()))
                .map(Dataset::tileSize)
                .reduce(plan.driverSize(), Comparators::min);
        return plan.tilings().of(finest);
    }

    private static boolean hasThinPartials(JobPlan plan) {
        long groups = plan.job().grouping().count();
        if (groups < MIN_GROUPS || plan.job().driver().schema().isTimeless()) {
            return false;
        }
        double buckets = bucketsOfAGroup(plan);
        return buckets > MAX_BUCKETS && plan.estimate().cells() < buckets * groups * MIN_CELLS;
    }

    /** An hour of the day is in every bucket, and a day of the year in one bucket a year. */
    public static double bucketsOfAGroup(JobPlan plan) {
        TimeGroups periods = plan.job().grouping().time();
        long bucketMillis = finestTiling(plan).bucketMillis();
        TimeRange range = periods.range();
        TimeRange stretch = periods.stretchAround(range.start() + (range.end() - range.start()) / 2);
        double millis = (double) (range.end() - range.start());
        double ofAPeriod = millis / periods.count() / Math.min(stretch.end() - stretch.start(), bucketMillis);
        return Math.min(ofAPeriod, millis / bucketMillis);
    }
}
