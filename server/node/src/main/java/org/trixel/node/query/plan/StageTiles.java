package org.trixel.node.query.plan;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.trixel.job.Stage;
import org.trixel.mesh.Box;
import org.trixel.mesh.Trixel;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.TimeRange;
import org.trixel.model.work.YieldPoint;

/** Lists the base tiles that may own a stage's cells. A stage is tiled as a dataset is, so that it meets its partners. */
final class StageTiles {
    private StageTiles() {}

    /** In order of time. */
    static Iterable<Tile> of(
            Stage stage, Tiling tiling, List<Trixel> trixels, TimeRange times, Predicate<TimeRange> wanted) {
        List<Trixel> owners = owners(trixels, stage.grid().grid());
        int end = stage.stepsBefore(times.end());
        IntFunction<TimeRange> periodOf = step -> stage.dataset().schema().isTimeless()
                ? TimeRange.ALWAYS
                : tiling.bucketOf(stage.step(step).time());
        Iterable<List<Tile>> byPeriod = () -> IntStream.iterate(
                        stage.stepsBefore(times.start()),
                        step -> step < end,
                        step -> stage.stepsBefore(periodOf.apply(step).end()))
                .mapToObj(periodOf)
                .filter(wanted)
                .map(period -> Lists.transform(owners, trixel -> new Tile(trixel, period)))
                .iterator();
        return Iterables.concat(byPeriod);
    }

    /** Those that may own cells of a grid. */
    static List<Trixel> owners(List<Trixel> trixels, Geometry geometry) {
        return trixels.stream()
                .filter(trixel -> !(geometry instanceof RectilinearGrid grid) || mayHoldACentre(trixel, grid))
                .toList();
    }

    private static boolean mayHoldACentre(Trixel trixel, RectilinearGrid grid) {
        YieldPoint.offer();
        Box bounds = TrixelCover.bounds(trixel);
        return IntStream.range(0, grid.rows()).map(grid::latitude).anyMatch(bounds::containsLatitude)
                && IntStream.range(0, grid.columns()).map(grid::longitude).anyMatch(bounds::containsLongitude);
    }
}
