package org.trixel.node.maintenance.split;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.TileSize;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.cut.HaloCost;

/**
 * Refuses a {@link ManualSplit} that would cost too much, in halo copies or in tiny leaves. A split applies to all
 * datasets, and cannot be undone.
 */
final class SplitLimits {
    /** Children that take less than this together are harmless, however small the tile was. */
    private static final long MIN_REFUSED_BYTES = 256 << 20;

    /** Every job and ingest pays for each leaf that it meets, even an empty one. */
    private static final int MAX_LEAVES_OF_SMALL_SPLITS = 4096;

    /** Children of this size on average are worth what they cost. */
    private static final long MIN_USEFUL_CHILD_BYTES = 1 << 20;

    private SplitLimits() {}

    /**
     * Refuses periods so short that a dataset's halo in time would store each cell too often. Datasets with no cells in
     * the tile yet count too. Halos in space are left to {@link #checkGrowth}: wide ones are usual for small, coarse
     * datasets, and must not keep a fine dataset's tiles from being split.
     */
    static void checkPeriods(List<Tile> tiles, SplitShape shape, CatalogView catalog) {
        if (shape.parts() == 1 || tiles.isEmpty()) {
            return;
        }
        long shortest =
                tiles.stream().mapToLong(tile -> tile.period().length()).min().orElseThrow() / shape.parts();
        for (Dataset dataset : catalog.datasets()) {
            if (!dataset.schema().isTimeless()
                    && dataset.tileSize() == TileSize.BASE
                    && HaloCost.copiesInTime(dataset.ingestHalo(), shortest) > HaloCost.MAX_COPIES) {
                throw new TrixelException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "The children's periods would be so short that the halo of dataset '%s' (%s) stored each cell"
                                + " over %d times. Split into fewer --parts, or in space.",
                        dataset.name(),
                        dataset.ingestHalo(),
                        HaloCost.MAX_COPIES);
            }
        }
    }

    static void checkGrowth(Tile tile, SplitForecast forecast) {
        if (forecast.total() > Math.max(MIN_REFUSED_BYTES, HaloCost.MAX_USUAL_COPIES * forecast.bytes())) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "With their halos, the children of %s would take about %,d MiB instead of %,d, and the limit is %d"
                            + " times as much. Split by fewer --levels, or into fewer --parts.",
                    tile,
                    forecast.total() >> 20,
                    forecast.bytes() >> 20,
                    HaloCost.MAX_USUAL_COPIES);
        }
    }

    /** Small and empty tiles may be split only while their bucket has few leaves, whichever splits made those. */
    static void checkSmallLeaves(List<ChildPlacement.Plan> plans, TileMap map) {
        Map<TimeRange, Integer> added = new HashMap<>();
        for (ChildPlacement.Plan plan : plans) {
            int children = plan.forecast().children().size();
            if (plan.forecast().bytes() < children * MIN_USEFUL_CHILD_BYTES) {
                added.merge(bucketOf(plan.tileLoad().tile(), map), children - 1, Integer::sum);
            }
        }
        map.splits()
                .forEach(split -> added.computeIfPresent(
                        bucketOf(split.tile(), map),
                        (_, leaves) -> leaves + split.slots().size() - 1));
        added.forEach((bucket, leaves) -> {
            if (leaves > MAX_LEAVES_OF_SMALL_SPLITS) {
                throw new TrixelException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "Splits would add %,d tiles to the bucket %s, which would slow every job and ingest in it for"
                                + " good. Beyond %,d, a tile must have %d MiB for each child. Split fewer tiles, or into"
                                + " fewer children. Splits that were begun already go on.",
                        leaves,
                        bucket,
                        MAX_LEAVES_OF_SMALL_SPLITS,
                        MIN_USEFUL_CHILD_BYTES >> 20);
            }
        });
    }

    private static TimeRange bucketOf(Tile tile, TileMap map) {
        return map.tilings().baseOf(tile).period();
    }
}
