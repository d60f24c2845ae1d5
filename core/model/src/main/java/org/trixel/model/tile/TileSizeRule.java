package org.trixel.model.tile;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import org.trixel.mesh.Htm;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.RectilinearGrid;

/** Judges which size of tile suits a grid. */
public final class TileSizeRule {
    private static final double SPHERE_SQUARE_MILLIMETRES = 510e18;

    /** Along each axis. */
    private static final int SAMPLES = 32;

    private TileSizeRule() {}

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
