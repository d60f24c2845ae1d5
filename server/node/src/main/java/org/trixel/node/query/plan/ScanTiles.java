package org.trixel.node.query.plan;

import com.google.common.collect.Comparators;
import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trixel.catalog.placement.TimelessPlacement;
import org.trixel.job.Job;
import org.trixel.job.expression.Expression;
import org.trixel.job.expression.JobFormulas;
import org.trixel.job.group.Chunk;
import org.trixel.mesh.Trixel;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.TileSize;
import org.trixel.model.federation.Federation;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.TileSizeRule;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;

/**
 * Chooses and lists the tiles by which a chunk is scanned. Where a job's datasets differ in their {@link TileSize}, the
 * work stays with the heavier side, whose holders read the other from their site. Tiles of any size give the same answer,
 * so mergers need not agree ({@code journal/decisions/long-tiles.md}).
 */
public record ScanTiles(JobPlan plan, Chunk chunk) {
    /** A scan keeps the patches of all the timeless tiles within its own, which for a finer mask is too much heap. */
    private static final double MAX_GATHERED_MASK_CELLS = 1 << 26;

    /** A scan holds all that its tile reads of stages, as doubles. */
    private static final double MAX_STAGE_VALUES = 8e6;

    /** A base tile opens a long piece's blocks for a few of their steps, which costs as much as this many nodes reading it. */
    private static final int MIN_READERS_OF_LONG_TILES = 16;

    static TileSize sizeFor(JobPlan plan, Federation federation) {
        TileSize wanted = heaviestOf(plan, federation);
        // Running values are dealt out by the driver's trixels, which a longer tile would straddle.
        TileSize longest = plan.job().hasRunningValues() ? Comparators.min(wanted, plan.driverSize()) : wanted;
        return Stream.of(TileSize.LONGEST, TileSize.LONG)
                .filter(size -> size.compareTo(longest) <= 0
                        && fitsHeap(plan, plan.tilings().of(size)))
                .findFirst()
                .orElse(TileSize.BASE);
    }

    private static TileSize heaviestOf(JobPlan plan, Federation federation) {
        List<Dataset> timed = plan.storedDatasets()
                .filter(dataset -> !dataset.schema().isTimeless())
                .distinct()
                .toList();
        if (timed.stream().allMatch(dataset -> dataset.tileSize() == plan.driverSize())) {
            return plan.driverSize();
        }
        Map<TileSize, Double> bytes = new EnumMap<>(TileSize.class);
        timed.forEach(dataset -> bytes.merge(dataset.tileSize(), CostEstimate.bytesOf(plan, dataset), Double::sum));
        return heaviest(bytes, federation.members().size() / federation.sites().size());
    }

    /** Gathering moves a small piece once, but nearly every node of a site would read a long one. A method, so that the simulation can replace it. */
    public static TileSize heaviest(Map<TileSize, Double> bytes, int siteNodes) {
        List<TileSize> longestFirst = bytes.keySet().stream().sorted().toList().reversed();
        TileSize chosen = longestFirst.getFirst();
        double longer = 0;
        for (TileSize size : longestFirst) {
            double own = bytes.getOrDefault(size, 0.0);
            chosen = own > Math.max(siteNodes, MIN_READERS_OF_LONG_TILES) * longer ? size : chosen;
            longer += own;
        }
        return chosen;
    }

    /** Masks and stages may be far finer than the dataset whose size is wanted. */
    private static boolean fitsHeap(JobPlan plan, Tiling tiling) {
        Job job = plan.job();
        return plan.storedDatasets().noneMatch(dataset -> isFineMask(dataset, tiling))
                && stageValues(plan, job.driver(), Expression.Value.DRIVER, tiling)
                                + IntStream.range(0, job.joins().size())
                                        .mapToDouble(join -> stageValues(
                                                plan, job.joins().get(join).dataset(), join, tiling))
                                        .sum()
                        <= MAX_STAGE_VALUES;
    }

    private static boolean isFineMask(Dataset dataset, Tiling tiling) {
        return dataset.schema().isTimeless()
                && !TimelessPlacement.isSmall(dataset.schema())
                && TileSizeRule.cellsOfFullestTile(dataset, tiling) > MAX_GATHERED_MASK_CELLS;
    }

    /** About the most that one tile reads of a dataset, if that is a stage. A cycle's layers are picked by the day. */
    private static double stageValues(JobPlan plan, Dataset dataset, int join, Tiling tiling) {
        return plan.planOf(dataset)
                .flatMap(JobPlan::stage)
                .map(stage -> {
                    JobFormulas formulas = plan.job().formulas();
                    boolean isTimeless = dataset.schema().isTimeless();
                    double days = Math.ceil((double) tiling.bucketMillis() / Calendar.DAY_MILLIS);
                    double picked = (double) formulas.valuesOf(join).size()
                            * formulas.loops().visits()
                            * (isTimeless ? days : 1);
                    double steps = Math.min(stage.stepCount(), stage.sample().stepsIn(tiling));
                    return TileSizeRule.cellsOfFullestTile(dataset, tiling)
                            * steps
                            * Math.min(dataset.schema().layerCount(), picked);
                })
                .orElse(0.0);
    }

    /** The base tiles of a size that may hold driving cells, each once and in order of time. */
    Iterable<Tile> of(TileSize size) {
        Tiling tiling = plan.tilings().of(size);
        Dataset driver = plan.job().driver();
        if (size.compareTo(plan.driverSize()) < 0) {
            return bySteps(tiling);
        }
        Iterable<Tile> own = plan.baseTiles(driver, trixels(plan.tiling()), chunk.times(), chunk::mayTouch);
        return size == plan.driverSize() ? own : around(own, tiling);
    }

    private List<Trixel> trixels(Tiling tiling) {
        return TrixelCover.ofBox(chunk.box(), tiling.level()).stream()
                .filter(chunk::mayTouch)
                .toList();
    }

    /** Only a grid has long tiles, and many of the shorter buckets have none of its steps. */
    private Iterable<Tile> bySteps(Tiling tiling) {
        Dataset driver = plan.job().driver();
        List<Trixel> trixels =
                StageTiles.owners(trixels(tiling), driver.schema().geometry());
        List<TimeRange> buckets = StoredSteps.listOf(plan, driver, chunk.times()).stream()
                .map(step -> tiling.bucketOf(step.time()))
                .distinct()
                .filter(chunk::mayTouch)
                .toList();
        return FluentIterable.from(buckets)
                .transformAndConcat(bucket -> Lists.transform(trixels, trixel -> new Tile(trixel, bucket)));
    }

    /** @param smaller in order of time, so that only one period's tiles need be remembered */
    private static Iterable<Tile> around(Iterable<Tile> smaller, Tiling tiling) {
        return () -> {
            Set<Tile> listed = new HashSet<>();
            return Iterators.filter(Iterators.transform(smaller.iterator(), tiling::baseOf), tile -> {
                if (listed.contains(tile)) {
                    return false;
                }
                listed.removeIf(
                        earlier -> earlier.period().start() < tile.period().start());
                return listed.add(tile);
            });
        };
    }
}
