package org.trixel.model.tile;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import org.trixel.mesh.Htm;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.TileSize;

/**
 * Chooses a new dataset's {@link TileSize}: the longest that its steps call for and whose pieces stay of a handy size. It has
 * few outcomes, so that datasets of a kind share their holders ({@code journal/decisions/long-tiles.md}).
 */
public final class TileSizeRule {
    private static final double SPHERE_SQUARE_MILLIMETRES = 510e18;

    private static final int STEPS_OF_A_PATCH = 32;

    /** Along each axis. */
    private static final int SAMPLES = 32;

    /** So many values take about 12 MB, and a piece may have 16 MiB. */
    private static final double MAX_VALUES_OF_A_TILE = 8e6;

    private TileSizeRule() {}

    public static TileSize choose(Dataset dataset, StepSample sample, Tilings tilings) {
        long step = sample.stepMillis();
        long bucket = tilings.base().bucketMillis();
        // Shorter steps give even a base tile more than a patch can hold.
        if (dataset.schema().isTimeless() || step < bucket / STEPS_OF_A_PATCH) {
            return TileSize.BASE;
        }
        List<TileSize> wanted = step > bucket ? List.of(TileSize.LONGEST, TileSize.LONG) : List.of(TileSize.LONG);
        return wanted.stream()
                .filter(size -> fits(dataset, sample, tilings.of(size)))
                .findFirst()
                .orElse(TileSize.BASE);
    }

    /** It leaves room for later steps whose bounds are longer than the sample's. */
    private static boolean fits(Dataset dataset, StepSample sample, Tiling tiling) {

        return sample.spanMillis() <= tiling.bucketMillis()
                && cellsOfFullestTile(dataset, tiling) * dataset.schema().layerCount() * sample.stepsIn(tiling)
                        <= MAX_VALUES_OF_A_TILE;
    }

    /** At one step, and roughly. Without limit for a swath. */
    public static double cellsOfFullestTile(Dataset dataset, Tiling tiling) {
        return switch (dataset.schema().geometry()) {
            case RectilinearGrid grid -> fullestShare(grid, tiling.level()) * grid.rows() * grid.columns();
            case Geometry.CurvilinearGrid grid -> {
                double spacing = (double) dataset.metadata().spacingMillimetres();
                double room = SPHERE_SQUARE_MILLIMETRES / (8L << 2 * tiling.level()) / (spacing * spacing);
                yield Math.min(room, (double) grid.rows() * grid.columns());
            }
            case Geometry.Swath _ -> Double.POSITIVE_INFINITY;
        };
    }

    private static double fullestShare(RectilinearGrid grid, int level) {
        Multiset<Long> owners = HashMultiset.create();
        for (int row = 0; row < SAMPLES; row++) {
            int latitude = grid.latitude((int) ((row + 0.5) * grid.rows() / SAMPLES));
            for (int column = 0; column < SAMPLES; column++) {
                owners.add(
                        Htm.idOf(latitude, grid.longitude((int) ((column + 0.5) * grid.columns() / SAMPLES)), level));
            }
        }
        return (double) owners.entrySet().stream()
                        .mapToInt(Multiset.Entry::getCount)
                        .max()
                        .orElseThrow()
                / owners.size();
    }
}
