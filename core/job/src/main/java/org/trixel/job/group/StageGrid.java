package org.trixel.job.group;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.function.IntFunction;
import org.trixel.job.text.JobField;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.dataset.AxisEdges;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.RectilinearGrid;

/**
 * The grid that a stage's groups in space make, with their centres and extents. An axis that is not grouped has one
 * centre, 0, and the whole axis as its extent.
 *
 * @param firstGroupColumn the column of groups that is the grid's first. A result's columns begin at its region's
 *     western edge, and a grid's at its seam.
 */
public record StageGrid(Geometry.Grid grid, int firstGroupColumn) {
    private static final List<RegridMethod.Target> ALL_LATITUDES =
            List.of(new RegridMethod.Target(0, -Microdegrees.HALF_TURN, Microdegrees.HALF_TURN));
    private static final List<RegridMethod.Target> ALL_LONGITUDES =
            List.of(new RegridMethod.Target(0, -Microdegrees.FULL_TURN, Microdegrees.FULL_TURN));

    /** @param columns in the grid's order */
    private record Lines(List<RegridMethod.Target> rows, List<RegridMethod.Target> columns, int firstGroupColumn) {}

    /** @param group where to refuse groups that make no grid */
    public static StageGrid of(SpaceGroups space, Geometry driver, JobField group) {
        if (space instanceof SpaceGroups.CurvilinearCells) {
            return new StageGrid((Geometry.Grid) driver, 0);
        }
        Lines lines = linesOf(space, group);
        int[] longitudes = lines.columns.stream()
                .mapToInt(column -> Microdegrees.wrap(column.centre()))
                .toArray();
        RegridMethod.Target first = lines.columns.getFirst();
        int west =
                2 * longitudes[0] - Math.floorMod(2L * first.centre() - first.lowerEdge(), 2 * Microdegrees.FULL_TURN);
        return new StageGrid(
                new RectilinearGrid(
                        lines.rows.stream()
                                .mapToInt(RegridMethod.Target::centre)
                                .toArray(),
                        longitudes,
                        edges(lines.rows.getFirst().lowerEdge(), lines.rows),
                        edges(west, lines.columns),
                        space.coordinates()),
                lines.firstGroupColumn);
    }

    /** The number of a cell's group, in a map. */
    public long groupAt(int row, int column) {
        int shifted = column + firstGroupColumn;
        return (long) row * grid.columns() + (shifted < grid.columns() ? shifted : shifted - grid.columns());
    }

    private static Lines linesOf(SpaceGroups space, JobField group) {
        return switch (space) {
            case SpaceGroups.Whole _, SpaceGroups.Regions _, Stations _ -> new Lines(ALL_LATITUDES, ALL_LONGITUDES, 0);
            case SpaceGroups.Degrees degrees -> linesOf(degrees, group.get("degrees"));
            case GridCells cells -> linesOf(cells, group.get("grid"));
            case RegriddedCells cells -> linesOf(cells.target(), group.get("grid"));
            case MergedLattice(SpaceGroups whole, boolean keepsRows) -> {
                Lines lines = linesOf(whole, group);
                yield keepsRows
                        ? new Lines(lines.rows, ALL_LONGITUDES, 0)
                        : new Lines(ALL_LATITUDES, lines.columns, lines.firstGroupColumn);
            }
            case SpaceGroups.Trixels _ ->
                throw group.refusal("a stage cannot group by trixels. Use 'degrees', or a 'grid'.");
            case SwathCells _ -> throw group.refusal("a stage cannot group by cells. Use 'degrees', or a 'grid'.");
            case SpaceGroups.CurvilinearCells _ -> throw new IllegalArgumentException("These cells lie in no lines");
        };
    }

    private static Lines linesOf(SpaceGroups.Degrees degrees, JobField place) {
        int size = degrees.microdegrees();
        if (Microdegrees.HALF_TURN % size != 0 || size % 2 != 0) {
            throw place.refusal(
                    "a stage's degrees must divide 180, and be an even number of microdegrees. Choose another size, or a 'grid'.");
        }
        List<RegridMethod.Target> columns = bands(degrees.longitudes().centres(), size);
        boolean isClosed = (long) columns.size() * size == Microdegrees.FULL_TURN;
        int first = isClosed
                ? Microdegrees.eastward(columns.getFirst().centre(), size / 2 - Microdegrees.HALF_TURN) / size
                : 0;
        return new Lines(bands(degrees.latitudes().centres(), size), lines(columns.size(), first, columns::get), first);
    }

    private static List<RegridMethod.Target> bands(double[] centres, int size) {
        return lines(centres.length, 0, line -> {
            int centre = Microdegrees.round(centres[line]);
            return new RegridMethod.Target(centre, 2 * centre - size, 2 * centre + size);
        });
    }

    private static Lines linesOf(GridCells cells, JobField place) {
        int first = cells.columnAfterGap()
                .orElseThrow(
                        () -> place.refusal(
                                "the stage's region picks both ends of this grid, but not its middle. Widen the region, or make a stage for each end."));
        return new Lines(lines(cells.rows(), 0, cells::row), lines(cells.columns(), first, cells::column), first);
    }

    /** From one of them on, and round to the one before it. */
    private static List<RegridMethod.Target> lines(int count, int first, IntFunction<RegridMethod.Target> lineAt) {
        return Lists.transform(
                ContiguousSet.closedOpen(0, count).asList(), line -> lineAt.apply((first + line) % count));
    }

    private static AxisEdges edges(int first, List<RegridMethod.Target> lines) {
        int[] starts = new int[lines.size()];
        int[] ends = new int[lines.size()];
        int origin = lines.getFirst().lowerEdge();
        for (int index = 0; index < lines.size(); index++) {
            RegridMethod.Target line = lines.get(index);
            starts[index] = first + Math.floorMod((long) line.lowerEdge() - origin, 2 * Microdegrees.FULL_TURN);
            ends[index] = starts[index] + line.upperEdge() - line.lowerEdge();
        }
        return new AxisEdges(starts, ends);
    }
}
