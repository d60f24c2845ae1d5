package org.trixel.compute.grid;

import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import org.trixel.compute.cell.PartnerColumns;
import org.trixel.compute.cell.PartnerRows;
import org.trixel.compute.stencil.StencilFinder;
import org.trixel.compute.task.RecentValues;
import org.trixel.job.Job;
import org.trixel.job.group.Chunk;
import org.trixel.job.group.GroupLattice;
import org.trixel.job.group.SpaceGroups;
import org.trixel.job.join.Join;
import org.trixel.mesh.Box;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.piece.GridPatch;

/**
 * A cache for building {@link GridLayout}s. It holds the coordinates, groups and partner positions that depend only on
 * a driving rectangle's rows, or only on its columns, since many rectangles share either.
 */
final class RectangleAxes {
    static final int OUTSIDE = -1;

    private static final int MAX_KEPT = 64;

    /**
     * @param indexes for each row, its row of groups, if they form a grid; or {@link #OUTSIDE}. Likewise for columns.
     * @param starts a bit for the first, and for each that differs from the one before
     */
    record Groups(int[] indexes, long starts) {
        static Groups of(int[] indexes) {
            long starts = 1;
            for (int i = 1; i < indexes.length; i++) {
                starts |= indexes[i] == indexes[i - 1] ? 0 : 1L << i;
            }
            return new Groups(indexes, starts);
        }
    }

    /**
     * Rows beyond the grid's edge have no cells, and repeat its last.
     *
     * @param partners by join
     */
    record Rows(int[] latitudes, Groups groups, List<PartnerRows> partners) {}

    /** As {@link Rows}. */
    record Columns(int[] longitudes, Groups groups, List<PartnerColumns> partners) {}

    /**
     * Where bands of rows cross runs of columns.
     *
     * @param sheet for each place, its crossing, numbered row by row from 1. Most rectangles share one of a few.
     */
    record Lattice(Groups down, Groups across, int[] sheet) {}

    private record Starts(long bands, long runs) {}

    private final RecentValues<Starts, int[]> sheets = new RecentValues<>(MAX_KEPT / 2, (_, _) -> 1);
    private final Job job;
    private final RectilinearGrid grid;
    private final SpaceGroups space;
    private final Box region;
    private final List<Optional<StencilFinder>> finders;

    // By the rectangle's number along the axis: multiples of 64 would all fall in one bucket of the hash table.
    private final RecentValues<Integer, Rows> rows = new RecentValues<>(MAX_KEPT, (_, _) -> 1);
    private final RecentValues<Integer, Columns> columns = new RecentValues<>(MAX_KEPT, (_, _) -> 1);

    RectangleAxes(Job job, Chunk chunk) {
        this.job = job;
        grid = (RectilinearGrid) job.driver().schema().geometry();
        space = chunk.grouping().space();
        region = chunk.grouping().region();
        finders = job.joins().stream().map(join -> StencilFinder.of(grid, join)).toList();
    }

    List<Join> joins() {
        return job.joins();
    }

    /** Empty for a join that measures no distances. */
    Optional<StencilFinder> finderOf(int join) {
        return finders.get(join);
    }

    Rows rowsFrom(int firstRow) {
        return rows.get(firstRow / GridPatch.ROWS, _ -> {
            int[] latitudes = map(GridPatch.ROWS, row -> grid.latitude(Math.min(firstRow + row, grid.rows() - 1)));
            return new Rows(
                    latitudes,
                    Groups.of(map(GridPatch.ROWS, row -> groupRowOf(latitudes[row]))),
                    job.joins().stream()
                            .map(join -> PartnerRows.of(join, latitudes))
                            .toList());
        });
    }

    Columns columnsFrom(int firstColumn) {
        return columns.get(firstColumn / GridPatch.COLUMNS, _ -> {
            int[] longitudes = map(
                    GridPatch.COLUMNS, column -> grid.longitude(Math.min(firstColumn + column, grid.columns() - 1)));
            return new Columns(
                    longitudes,
                    Groups.of(map(GridPatch.COLUMNS, column -> groupColumnOf(longitudes[column]))),
                    job.joins().stream()
                            .map(join -> PartnerColumns.of(join, longitudes))
                            .toList());
        });
    }

    Lattice lattice(Rows down, Columns across) {
        Starts starts = new Starts(down.groups.starts, across.groups.starts);
        return new Lattice(down.groups, across.groups, sheets.get(starts, RectangleAxes::sheetOf));
    }

    private static int[] sheetOf(Starts starts) {
        int[] runs = map(GridPatch.COLUMNS, column -> Long.bitCount(starts.runs << ~column));
        int[] sheet = new int[GridPatch.MAX_CELLS];
        for (int row = 0; row < GridPatch.ROWS; row++) {
            int before = (Long.bitCount(starts.bands << ~row) - 1) * Long.bitCount(starts.runs);
            for (int column = 0; column < GridPatch.COLUMNS; column++) {
                sheet[row * GridPatch.COLUMNS + column] = before + runs[column];
            }
        }
        return sheet;
    }

    private int groupRowOf(int latitude) {
        if (space instanceof GroupLattice lattice) {
            return lattice.rowOf(latitude);
        }
        return region.containsLatitude(latitude) ? 0 : OUTSIDE;
    }

    private int groupColumnOf(int longitude) {
        if (space instanceof GroupLattice lattice) {
            return lattice.columnOf(longitude);
        }
        return region.containsLongitude(longitude) ? 0 : OUTSIDE;
    }

    private static int[] map(int count, IntUnaryOperator valueOf) {
        int[] values = new int[count];
        for (int i = 0; i < count; i++) {
            values[i] = valueOf.applyAsInt(i);
        }
        return values;
    }
}
