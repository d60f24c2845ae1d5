package org.trixel.node.query.plan;

import com.google.common.math.LongMath;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.trixel.catalog.view.BucketStatistics;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.compute.match.reduce.StepWindows;
import org.trixel.job.Job;
import org.trixel.job.Stage;
import org.trixel.job.group.Grouping;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.mesh.Box;
import org.trixel.mesh.Trixel;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.tile.OwnedTimes;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.TimeRange;
import org.trixel.model.work.YieldPoint;

/**
 * A job's expected cost, estimated from the catalog alone. It decides whether the job is admitted, whether it counts as
 * small, and where it runs. It assumes that cells are spread evenly within each batch, so the limits are enforced again
 * while the job runs.
 *
 * @param cells the driving cells in the job's time and region, each counted once for each of its visits
 * @param resultBytes the size of the finished result
 * @param haloBytes that must be fetched because a join reaches past its partner's halo
 * @param summaryBytes of all the summaries of joins by a trixel that is larger than a tile, each counted once
 * @param stepListBytes of one list of all the driving steps, as requests for summaries may name them
 */
public record CostEstimate(
        long cells, long resultBytes, long haloBytes, long summaryBytes, long stepListBytes, PartialEstimate partials) {
    private static final double SPHERE_SQUARE_KM = 510e6;

    /** A summary's total of one layer, with its count and its time. */
    private static final int BYTES_PER_TOTAL = 16;

    /** A summary's frame, and its tile in the request. */
    private static final int BYTES_PER_SUMMARY = 64;

    /** A time in milliseconds, as a varint. */
    public static final int BYTES_PER_STEP = 6;

    static CostEstimate of(JobPlan plan) {
        Job job = plan.job();
        long cells =
                (long) Math.ceil(total(plan, job.driver(), job.region(), StoredBatch::cells, BucketStatistics::cells)
                        * job.formulas().loops().visits());
        double haloBytes = 0;
        double summaryBytes = 0;
        for (Join join : job.joins()) {
            YieldPoint.offer();
            summaryBytes += summaryBytes(plan, join);
            Halo reach = plan.reach(join);
            if (!join.dataset().halo().covers(reach)) {
                haloBytes += total(plan, join.dataset(), job.region(), StoredBatch::bytes, BucketStatistics::bytes)
                        * haloShare(plan.tilingOf(join.dataset()), reach);
            }
        }
        return new CostEstimate(
                cells,
                job.resultBytes(cells),
                (long) haloBytes,
                (long) summaryBytes,
                summaryBytes == 0 ? 0 : stepListBytes(plan),
                PartialEstimate.of(plan, cells, filledGroups(plan, cells)));
    }

    /** The size of the running values that a job keeps for the cells in a box; for a curvilinear grid, for all cells. */
    public static long runningBytes(Job job, Box box) {
        long values =
                (long) job.formulas().running().size() * job.formulas().loops().visits();
        long positions = switch (job.driver().schema().geometry()) {
            case Geometry.Grid grid -> values == 0 ? 0 : cellsIn(grid, box);
            case Geometry.Swath _ -> 0;
        };
        return LongMath.saturatedMultiply(positions, Double.BYTES * values);
    }

    /** At most. By trixel, each place of a grid fills one group for each period. */
    private static double filledGroups(JobPlan plan, long cells) {
        Grouping grouping = plan.job().grouping();
        boolean hasSteps = !(plan.job().driver().schema().geometry() instanceof Geometry.Swath);
        double stepsOfAGroup = grouping.isSparse() && hasSteps
                ? Math.max(1, steps(plan, plan.job().driver()) / grouping.time().count())
                : 1;
        return Math.min((double) grouping.count(), cells / stepsOfAGroup);
    }

    private static double summaryBytes(JobPlan plan, Join join) {
        Tiling tiling = plan.tiling();
        if (!(join.match() instanceof Match.InTrixel match)
                || match.level() >= tiling.level()
                || plan.planOf(join.dataset()).isPresent()
                || join.dataset().schema().isTimeless()) {
            return 0;
        }
        double share =
                (double) TrixelCover.ofBox(plan.job().region(), match.level()).size() / (8L << 2 * match.level());
        double trixels = share * (8L << 2 * tiling.level());
        double steps =
                Math.min(steps(plan, join.dataset()), 2 * steps(plan, plan.job().driver()));
        double totals = Math.min(share * cellsAnywhere(plan, join.dataset()), trixels * steps);
        return (BYTES_PER_TOTAL * totals * Math.max(1, join.layers().length)
                        + BYTES_PER_SUMMARY * Math.min(totals, trixels * buckets(plan)))
                * (1 + 2.0 * plan.reach(join).millis() / tiling.bucketMillis());
    }

    private static long stepListBytes(JobPlan plan) {
        double steps = steps(plan, plan.job().driver());
        return steps > StepWindows.MAX_STEPS * buckets(plan) ? 0 : (long) (BYTES_PER_STEP * steps);
    }

    private static double buckets(JobPlan plan) {
        TimeRange time = plan.job().time();
        return Math.ceil((double) (time.end() - time.start()) / plan.tiling().bucketMillis());
    }

    /** In the job's time. A swath has no steps to limit its totals. */
    private static double steps(JobPlan plan, Dataset dataset) {
        double cells = cellsAnywhere(plan, dataset);
        return switch (dataset.schema().geometry()) {
            case RectilinearGrid grid -> cells / grid.rows() / grid.columns();
            case Geometry.CurvilinearGrid grid -> cells / grid.rows() / grid.columns();
            case Geometry.Swath _ -> Double.POSITIVE_INFINITY;
        };
    }

    /** Of one copy of a stored dataset, in the job's time and region. */
    static double bytesOf(JobPlan plan, Dataset dataset) {
        return total(plan, dataset, plan.job().region(), StoredBatch::bytes, BucketStatistics::bytes);
    }

    private static double cellsAnywhere(JobPlan plan, Dataset dataset) {
        return total(plan, dataset, Box.WORLD, StoredBatch::cells, BucketStatistics::cells);
    }

    /** @param remoteShare of the job's tiles, those that no live node at the job's own site holds */
    public long crossSiteBytes(double remoteShare) {
        return (long) (remoteShare * (partials.partialBytes() + haloBytes));
    }

    private static double total(
            JobPlan plan,
            Dataset dataset,
            Box region,
            ToLongFunction<StoredBatch> ofBatch,
            ToLongFunction<BucketStatistics> ofBucket) {
        Optional<Stage> stage = plan.planOf(dataset).flatMap(JobPlan::stage);
        if (stage.isPresent()) {
            // Only its cells are ever asked for, since it needs no halo.
            return (double) stage.get().stepsIn(plan.job().time()).count()
                    * cellsIn(stage.get().grid().grid(), region);
        }
        ToDoubleFunction<StoredBatch> inRegion = dataset.schema().geometry() instanceof RectilinearGrid
                ? _ -> 1
                : footprintShare(plan.tilingOf(dataset), region);
        double total = 0;
        for (DatasetSpan datasetSpan : plan.spans(dataset, plan.job().time())) {
            total += switch (datasetSpan) {
                case DatasetSpan.Summarised(BucketStatistics bucketStatistics) ->
                    ofBucket.applyAsLong(bucketStatistics);
                case DatasetSpan.Listed(TimeRange times) ->
                    plan.batches(dataset, times).stream()
                            .mapToDouble(batch -> inRegion.applyAsDouble(batch)
                                    * batch.shareAt(plan.snapshot())
                                    * (dataset.schema().isTimeless()
                                            ? ofBatch.applyAsLong(batch)
                                            : BucketStatistics.part(
                                                    ofBatch.applyAsLong(batch), ownedSpan(batch), times)))
                            .sum();
            };
        }
        return dataset.schema().geometry() instanceof RectilinearGrid grid
                ? total * cellsIn(grid, region) / grid.rows() / grid.columns()
                : total;
    }

    /** A batch's own times also hold bounds and halos, which may be far longer than its cells last. */
    private static TimeRange ownedSpan(StoredBatch batch) {
        return batch.ownedTimes().stream()
                .map(OwnedTimes::times)
                .reduce(TimeRange::span)
                .orElse(batch.times());
    }

    /** Of a curvilinear grid, whose positions the catalog does not have, it counts all. */
    static long cellsIn(Geometry.Grid cells, Box region) {
        if (!(cells instanceof RectilinearGrid grid)) {
            return (long) cells.rows() * cells.columns();
        }
        long rows = IntStream.range(0, grid.rows())
                .map(grid::latitude)
                .filter(region::containsLatitude)
                .count();
        long columns = IntStream.range(0, grid.columns())
                .map(grid::longitude)
                .filter(region::containsLongitude)
                .count();
        return rows * columns;
    }

    static ToDoubleFunction<StoredBatch> footprintShare(Tiling tiling, Box region) {
        Set<Trixel> cover = Set.copyOf(TrixelCover.ofBox(region, tiling.level()));
        double ofCover = Math.min(1, sphereShare(region) * (8L << 2 * tiling.level()) / cover.size());
        return batch -> ofCover
                * batch.footprint().stream()
                        .filter(tile -> cover.contains(tile.trixel()))
                        .count()
                / Math.max(1, batch.footprint().size());
    }

    private static double sphereShare(Box box) {
        double degreesWide = (box.east() - box.west()) / 1e6 + (box.west() < box.east() ? 0 : 360);
        return degreesWide
                / 360
                * (Math.sin(Math.toRadians(box.north() / 1e6)) - Math.sin(Math.toRadians(box.south() / 1e6)))
                / 2;
    }

    /** The cells around a tile, as a multiple of those in it. A trixel is taken for a flat equilateral triangle. */
    private static double haloShare(Tiling tiling, Halo reach) {
        double area = SPHERE_SQUARE_KM / (8L << 2 * tiling.level());
        double perimeter = 3 * Math.sqrt(4 * area / Math.sqrt(3));
        double km = reach.millimetres() / 1e6;
        double reached = Math.min(SPHERE_SQUARE_KM, area + perimeter * km + Math.PI * km * km);
        return reached / area * (1 + 2.0 * reach.millis() / tiling.bucketMillis()) - 1;
    }
}
