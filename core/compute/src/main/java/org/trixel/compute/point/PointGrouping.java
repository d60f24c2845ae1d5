package org.trixel.compute.point;

import java.util.Arrays;
import java.util.List;
import org.trixel.compute.scan.CellCentres;
import org.trixel.compute.scan.LocalGroups;
import org.trixel.compute.scan.PatchGrouping;
import org.trixel.job.group.Chunk;
import org.trixel.job.group.SpaceGroups;
import org.trixel.mesh.Box;
import org.trixel.model.dataset.EvenIntervals;
import org.trixel.piece.Patch;
import org.trixel.piece.PointBuffer;
import org.trixel.piece.PointPatch;

/**
 * Finds which cells of a patch lie in the chunk, and in which space groups, for a {@link PointScanner}. It is a faster
 * {@link PatchGrouping} for groups by degrees or no groups, which need only arithmetic, and it tests no cell of a
 * patch that lies wholly in the chunk. Its result is valid until the next patch.
 */
final class PointGrouping {
    private final Chunk chunk;
    private final Box region;
    private final int[] sheet = new int[Patch.MAX_CELLS];
    private final int[] columns = new int[Patch.MAX_CELLS];
    private final List<int[]> sheets = List.of(sheet);

    PointGrouping(Chunk chunk) {
        this.chunk = chunk;
        region = chunk.grouping().region();
    }

    /** Writes the cells that are the chunk's. The local groups of other cells may be anything. */
    LocalGroups place(PointPatch patch, PointBuffer points, long[] cells) {
        Box extent = patch.extent();
        CellBitmaps.fill(cells, points.count());
        if (chunk.grouping().space() instanceof SpaceGroups.Whole) {
            Arrays.fill(sheet, 0, points.count(), 1);
            keepRegion(extent, points, cells);
            return new LocalGroups(sheets, new long[] {PatchGrouping.OUTSIDE, 0});
        }
        if (chunk.grouping().space() instanceof SpaceGroups.Degrees degrees) {
            EvenIntervals rows = intervalsFrom(Box.WORLD.south(), extent.south(), degrees.microdegrees());
            EvenIntervals across = intervalsFrom(Box.WORLD.west(), extent.west(), degrees.microdegrees());
            int height = rows.intervalOf(extent.north()) + 1;
            int width = across.intervalOf(extent.east() - 1) + 1;
            if ((long) height * width < Math.min(IntervalDivider.MAX_INTERVALS, 64 + 4 * points.count())) {
                PointLoops loops = PointLoops.best();
                loops.divide(points.latitudes(), points.count(), IntervalDivider.of(rows, extent.north(), 0), sheet);
                loops.divide(
                        points.longitudes(), points.count(), IntervalDivider.of(across, extent.east(), -1), columns);
                loops.toBoxes(sheet, columns, points.count(), width);
                keepRegion(extent, points, cells);
                return keepChunk(groupsOf(degrees, rows, height, across, width), points.count(), cells);
            }
        }
        PatchGrouping placement = PatchGrouping.of(chunk, centresOf(points));
        Arrays.fill(cells, 0);
        for (int cell : placement.cells()) {
            cells[cell / Long.SIZE] |= 1L << cell;
        }
        return placement.localGroups();
    }

    static CellCentres centresOf(PointBuffer points) {
        return new CellCentres(
                Arrays.copyOf(points.latitudes(), points.count()), Arrays.copyOf(points.longitudes(), points.count()));
    }

    private static EvenIntervals intervalsFrom(int firstEdge, int least, int size) {
        return new EvenIntervals(least - (least - firstEdge) % size, size, 0);
    }

    /** By box, from 1 on. Each is asked for by its first position within the region, if it has one. */
    private long[] groupsOf(
            SpaceGroups.Degrees degrees, EvenIntervals rows, int height, EvenIntervals across, int width) {
        for (int column = 0; column < width; column++) {
            int west = across.origin() + column * across.size();
            boolean holdsEdge = region.west() >= west && region.west() - west < across.size();
            columns[column] = degrees.columnOf(holdsEdge && region.west() < Box.WORLD.east() ? region.west() : west);
        }
        long[] groups = new long[1 + height * width];
        groups[0] = PatchGrouping.OUTSIDE;
        for (int box = 1, south = rows.origin(); box < groups.length; box += width, south += rows.size()) {
            boolean holdsEdge = region.south() >= south && region.south() - south < rows.size();
            long row = degrees.rowOf(holdsEdge ? region.south() : south);
            for (int column = 0; column < width; column++) {
                long group = row * degrees.columns() + columns[column];
                boolean isHeld = row >= 0 && columns[column] >= 0 && chunk.holdsSpace(group);
                groups[box + column] = isHeld ? group : PatchGrouping.OUTSIDE;
            }
        }
        return groups;
    }

    private void keepRegion(Box extent, PointBuffer points, long[] cells) {
        if (!PatchGrouping.holdsAll(region, extent)) {
            PointLoops.best().keepInside(points.latitudes(), points.longitudes(), points.count(), region, cells);
        }
    }

    /** Drops the boxes that are not the chunk's, and their cells. */
    private LocalGroups keepChunk(long[] groups, int count, long[] cells) {
        int[] localGroupOfBox = new int[groups.length];
        int kept = 1;
        for (int box = 1; box < groups.length; box++) {
            groups[kept] = groups[box];
            localGroupOfBox[box] = groups[box] == PatchGrouping.OUTSIDE ? -1 : kept++;
        }
        if (kept == groups.length) {
            return new LocalGroups(sheets, groups);
        }
        for (int cell = 0; cell < count; cell++) {
            sheet[cell] = localGroupOfBox[sheet[cell]];
        }
        dropNegative(sheet, count, cells);
        return new LocalGroups(sheets, Arrays.copyOf(groups, kept));
    }

    private static void dropNegative(int[] values, int count, long[] cells) {
        for (int from = 0; from < count; from += Long.SIZE) {
            long negative = 0;
            for (int i = Long.SIZE - 1; i >= 0; i--) {
                negative = negative << 1 | values[from + i] >>> 31;
            }
            cells[from / Long.SIZE] &= ~negative;
        }
    }
}
