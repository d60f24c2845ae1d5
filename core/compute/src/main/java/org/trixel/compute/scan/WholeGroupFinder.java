package org.trixel.compute.scan;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.trixel.compute.task.TileInput;
import org.trixel.job.Job;
import org.trixel.job.group.Chunk;
import org.trixel.job.group.Grouping;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Patch;

/**
 * Finds the groups that are <i>whole</i> in one tile: no other tile can have a cell of theirs, so the holder can finish
 * them. That is so if the tile's patches cover the group's {@link GroupExtents extent}, since a position has one owner,
 * and the tile's times hold its period. It may miss some, which only costs time. Not thread-safe.
 */
public final class WholeGroupFinder {
    private static final long[] NO_CELLS = new long[GridPatch.ROWS];

    private static final int MIN_GROUPS_IN_SPACE = 512;

    /** Every node walks all the rows and columns of the grid once for a job. */
    private static final int MIN_GROUPS_A_LINE = 4;

    private record Corner(int row, int column) {}

    private final Chunk chunk;
    private final GroupExtents extents;
    private final PeriodFinder finder;
    private final BitSet keys = new BitSet();

    // Of the latest tile.
    private final Map<Corner, long[]> cover = new HashMap<>();
    private final BitSet periods = new BitSet();
    private long[] wholeSlices = {};

    /** Whether a chunk is large enough that finishing its groups may save more than finding them takes. */
    static boolean mayPay(Job job, Chunk chunk) {
        return job.driver().schema().geometry() instanceof RectilinearGrid grid
                && chunk.spaceCount() >= MIN_GROUPS_IN_SPACE
                && chunk.groupCount() >= MIN_GROUPS_A_LINE * ((long) grid.rows() + grid.columns());
    }

    static Optional<WholeGroupFinder> of(Job job, Chunk chunk) {
        return GroupExtents.of(job).map(extents -> new WholeGroupFinder(chunk, extents));
    }

    private WholeGroupFinder(Chunk chunk, GroupExtents extents) {
        this.chunk = chunk;
        this.extents = extents;
        finder = new PeriodFinder(chunk);
    }

    public GroupExtents extents() {
        return extents;
    }

    /** Those of the tiles since the last {@link #clear}. */
    public BitSet keys() {
        return keys;
    }

    /** Those in which the latest tile has a step, counted from the chunk's first. */
    public BitSet periods() {
        return periods;
    }

    void clear() {
        keys.clear();
    }

    void add(TileInput tile) {
        findPeriods(tile.driving());
        wholeSlices = periods.stream()
                .map(period -> period + chunk.firstPeriod())
                .filter(period -> holds(tile.tile().period(), period))
                .mapToLong(period -> chunk.keyOf(period, chunk.firstCategory(), 0))
                .toArray();
        cover.clear();
        GridPatch previous = null;
        for (Patch patch : wholeSlices.length == 0 ? List.<Patch>of() : tile.driving()) {
            GridPatch grid = (GridPatch) patch;
            if (previous == null || !haveSameCells(grid, previous)) {
                long[] rows = cover.computeIfAbsent(
                        new Corner(grid.firstRow(), grid.firstColumn()), _ -> new long[GridPatch.ROWS]);
                long[] cells = grid.rowMasks();
                for (int row = 0; row < GridPatch.ROWS; row++) {
                    rows[row] |= cells[row];
                }
            }
            previous = grid;
        }
        cover.forEach(this::addEndingIn);
    }

    /** The runs of steps of one rectangle follow each other. */
    private static boolean haveSameCells(GridPatch one, GridPatch other) {
        return one.firstRow() == other.firstRow()
                && one.firstColumn() == other.firstColumn()
                && Arrays.equals(one.rowMasks(), other.rowMasks());
    }

    /** Most patches have the steps of one shortly before. */
    private void findPeriods(List<Patch> patches) {
        periods.clear();
        Map<Long, Patch> byStart = new HashMap<>();
        for (Patch patch : patches) {
            Patch earlier = patch.stepCount() == 0 ? patch : byStart.put(patch.time(0, 0), patch);
            boolean isNew = earlier == null || earlier.stepCount() != patch.stepCount();
            for (int step = 0; isNew && step < patch.stepCount(); step++) {
                int period = finder.periodOf(patch, step);
                if (period != PeriodFinder.OUTSIDE) {
                    periods.set(period - chunk.firstPeriod());
                }
            }
        }
    }

    private boolean holds(TimeRange times, int period) {
        Grouping grouping = chunk.grouping();
        TimeRange stamps = grouping.stamps().stampsOf(grouping.time().span(period, period + 1));
        return stamps.start() >= times.start() && stamps.end() <= times.end();
    }

    private void addEndingIn(Corner corner, long[] cells) {
        GroupExtents.Axis rows = extents.rows();
        GroupExtents.Axis columns = extents.columns();
        int endColumn = columns.entryFrom(corner.column + GridPatch.COLUMNS);
        for (int row = rows.entryFrom(corner.row); row < rows.entryFrom(corner.row + GridPatch.ROWS); row++) {
            long firstOfRow = (long) rows.group(row) * extents.groupsInARow();
            if (firstOfRow >= chunk.endSpace() || firstOfRow + extents.groupsInARow() <= chunk.firstSpace()) {
                continue;
            }
            long covered = rows.firstLine(row) == rows.lastLine(row)
                    ? cells[rows.lastLine(row) - corner.row]
                    : coveredIn(row, corner.column);
            long start = 0;
            long end = 0;
            for (int column = columns.entryFrom(corner.column); covered != 0 && column < endColumn; column++) {
                int first = columns.firstLine(column) - corner.column;
                long wanted = -1L << Math.max(first, 0) & -1L >>> ~columns.lastLine(column);
                if ((wanted & ~covered) == 0 && (first >= 0 || coversWestOf(row, corner.column, -first))) {
                    long group = firstOfRow + columns.group(column);
                    if (group != end) {
                        addRun(start, end);
                        start = group;
                    }
                    end = group + 1;
                }
            }
            addRun(start, end);
        }
    }

    /** Those of 64 columns that the tile has in every row of a group. */
    private long coveredIn(int rowEntry, int firstColumn) {
        long covered = -1;
        long[] cells = NO_CELLS;
        int first = extents.rows().firstLine(rowEntry);
        for (int row = first; covered != 0 && row <= extents.rows().lastLine(rowEntry); row++) {
            if (row == first || row % GridPatch.ROWS == 0) {
                cells = cover.getOrDefault(new Corner(row - row % GridPatch.ROWS, firstColumn), NO_CELLS);
            }
            covered &= cells[row % GridPatch.ROWS];
        }
        return covered;
    }

    private boolean coversWestOf(int rowEntry, int column, int width) {
        for (int left = width, start = column - Long.SIZE; left > 0; left -= Long.SIZE, start -= Long.SIZE) {
            if (Long.numberOfLeadingZeros(~coveredIn(rowEntry, start)) < Math.min(left, Long.SIZE)) {
                return false;
            }
        }
        return true;
    }

    private void addRun(long firstGroup, long endGroup) {
        long start = Math.max(firstGroup, chunk.firstSpace());
        long end = Math.min(endGroup, chunk.endSpace());
        for (int slice = 0; start < end && slice < wholeSlices.length; slice++) {
            for (int category = 0; category < chunk.categoryCount(); category++) {
                long offset = wholeSlices[slice] + category * chunk.spaceCount();
                keys.set((int) (offset + start), (int) (offset + end));
            }
        }
    }
}
