package org.trixel.compute.grid;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.trixel.compute.cell.Footprint;
import org.trixel.compute.cell.RowMap;
import org.trixel.compute.eval.LayerTest;
import org.trixel.compute.scan.Centres;
import org.trixel.compute.scan.Placement;
import org.trixel.compute.scan.PositionalValues;
import org.trixel.job.Job;
import org.trixel.job.expression.Expression;
import org.trixel.job.group.Chunk;
import org.trixel.job.group.SpaceGroups;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.storage.piece.GridPatch;

/** All that depends only on where the cells of a grid patch lie. Patches with the same {@link Footprint} share it. */
final class GridLayout {
    private static final int BLOCKS_ALONG_A_WINDOW = 4;

    private final long[] rows;
    private final int[] rowStarts = new int[GridPatch.ROWS + 1];
    private final long[] inChunk = new long[GridPatch.ROWS];
    private final int[] latitudes;
    private final int[] longitudes;
    private final Placement placement;
    private final PositionalValues positional;
    private final RowMap[] rowMaps;
    private final long bytesAllowed;

    private final Map<Expression, long[]> positionalTruths = new IdentityHashMap<>(2);
    private final Map<Runs.Grain, Runs> runs = new EnumMap<>(Runs.Grain.class);

    GridLayout(Job job, Chunk chunk, Footprint footprint, PositionalValues.Programs programs) {
        RectilinearGrid grid = (RectilinearGrid) job.driver().schema().geometry();
        rows = footprint.rows();
        for (int row = 0; row < GridPatch.ROWS; row++) {
            rowStarts[row + 1] = rowStarts[row] + Long.bitCount(rows[row]);
        }
        latitudes = footprint.latitudes(grid);
        longitudes = footprint.longitudes(grid);
        placement = chunk.grouping().space() instanceof SpaceGroups.Degrees degrees
                ? placeByRowAndColumn(chunk, degrees)
                : Placement.of(chunk, centres());
        markCellsInChunk();
        positional = new PositionalValues(programs, this::centres);
        rowMaps = job.joins().stream()
                .map(join -> new RowMap(join, latitudes, longitudes))
                .toArray(RowMap[]::new);
        long bytesPerCell =
                16 + Integer.BYTES * (long) placement.sheets().size() + Double.BYTES * (long) programs.count();
        bytesAllowed = 2048L * (1 + rowMaps.length) + cellCount() * bytesPerCell;
    }

    private Placement placeByRowAndColumn(Chunk chunk, SpaceGroups.Degrees degrees) {
        int[] groupColumns = Arrays.stream(longitudes).map(degrees::columnOf).toArray();
        long[] groups = new long[cellCount()];
        for (int row = 0, cell = 0; row < GridPatch.ROWS; row++) {
            long first = (long) degrees.rowOf(latitudes[row]) * degrees.columns();
            for (long bits = rows[row]; bits != 0; bits &= bits - 1) {
                int column = groupColumns[Long.numberOfTrailingZeros(bits)];
                groups[cell++] = first < 0 || column < 0 ? Placement.OUTSIDE : first + column;
            }
        }
        return Placement.of(chunk, groups);
    }

    private void markCellsInChunk() {
        int[] cells = placement.cells();
        if (cells.length == cellCount()) {
            System.arraycopy(rows, 0, inChunk, 0, rows.length);
            return;
        }
        int row = 0;
        for (int cell : cells) {
            while (cell >= rowStarts[row + 1]) {
                row++;
            }
            inChunk[row] |= Long.expand(1L << cell - rowStarts[row], rows[row]);
        }
    }

    private Centres centres() {
        Centres centres = new Centres(new int[cellCount()], new int[cellCount()]);
        for (int row = 0, cell = 0; row < GridPatch.ROWS; row++) {
            for (long bits = rows[row]; bits != 0; bits &= bits - 1, cell++) {
                centres.latitudes()[cell] = latitudes[row];
                centres.longitudes()[cell] = longitudes[Long.numberOfTrailingZeros(bits)];
            }
        }
        return centres;
    }

    int cellCount() {
        return rowStarts[GridPatch.ROWS];
    }

    /** The row bitmap of all its cells. */
    long[] rows() {
        return rows;
    }

    /** The row bitmap of the cells that lie in the chunk. */
    long[] inChunk() {
        return inChunk;
    }

    /**
     * Row bitmaps, none empty, that share out {@link #inChunk}. There is only one, unless a partner is so much finer that
     * its blocks under the whole patch could not stay in memory from one step to the next.
     */
    List<long[]> windows() {
        int height = Math.ceilDiv(GridPatch.ROWS, partsFor(RowMap::blocksDown));
        int width = Math.ceilDiv(GridPatch.COLUMNS, partsFor(RowMap::blocksAcross));
        List<long[]> windows = new ArrayList<>();
        for (int top = 0; top < GridPatch.ROWS; top += height) {
            for (int left = 0; left < GridPatch.COLUMNS; left += width) {
                long[] window = new long[GridPatch.ROWS];
                for (int row = top; row < Math.min(top + height, GridPatch.ROWS); row++) {
                    window[row] = inChunk[row] & (-1L >>> -width) << left;
                }
                windows.add(window);
            }
        }
        windows.removeIf(Filter::isEmpty);
        return windows;
    }

    private int partsFor(ToIntFunction<RowMap> blocks) {
        int most = Arrays.stream(rowMaps).mapToInt(blocks).max().orElse(1);
        return Math.ceilDiv(most, BLOCKS_ALONG_A_WINDOW);
    }

    /** The number of the cell at the lowest bit of a row's word. */
    int cellAt(int row, long bits) {
        return rowStarts[row] + Long.bitCount(rows[row] & ~bits & bits - 1);
    }

    /** Writes the numbers of the cells of a row bitmap, ascending, and returns how many there are. */
    int list(long[] bitmap, int[] cells) {
        int count = 0;
        for (int row = 0; row < GridPatch.ROWS; row++) {
            for (long bits = bitmap[row]; bits != 0; bits &= bits - 1) {
                cells[count++] = cellAt(row, bits);
            }
        }
        return count;
    }

    Placement placement() {
        return placement;
    }

    /** By cell. */
    double[] valuesOf(Expression positionalExpression) {
        return positional.of(positionalExpression);
    }

    /** The row bitmap of the cells for which a condition on the position is true. */
    long[] cellsWhere(Expression positionalCondition) {
        return positionalTruths.computeIfAbsent(positionalCondition, _ -> {
            long[] cells = rows.clone();
            LayerTest.keepTrue(valuesOf(positionalCondition), rows, cells);
            return cells;
        });
    }

    RowMap rowMap(int join) {
        return rowMaps[join];
    }

    Runs runs(Runs.Grain grain) {
        return runs.computeIfAbsent(grain, _ -> new Runs(this, grain));
    }

    /** An allowance for its arrays by cell, those made later included. */
    long bytesAllowed() {
        return bytesAllowed;
    }
}
