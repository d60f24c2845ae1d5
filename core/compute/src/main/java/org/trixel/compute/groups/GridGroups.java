package org.trixel.compute.groups;

import java.util.Arrays;
import org.trixel.compute.scan.ScanState;
import org.trixel.compute.task.RecentValues;
import org.trixel.job.Job;
import org.trixel.job.group.GroupLattice;
import org.trixel.job.group.Regridding;
import org.trixel.job.group.SpaceGroups;
import org.trixel.job.group.SwathCells;
import org.trixel.mesh.Box;
import org.trixel.mesh.HtmLocator;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.GridPatch;

/** Makes the {@link BandGroups} of a rectilinear driver, and keeps the latest for the next tiles of their trixel. */
public final class GridGroups {
    private static final long BYTES_KEPT = 1 << 20;

    private record Band(int firstRow, int firstColumn, int patches) {}

    private final ScanState state;
    private final RectilinearGrid grid;
    private final SpaceGroups space;
    private final Box region;
    private final RecentValues<Band, BandGroups> bands = new RecentValues<>(BYTES_KEPT, (_, band) -> band.bytesHeld());

    /** For a job whose groups {@link SpaceGroups#followFromCentres}. */
    public GridGroups(Job job, ScanState state) {
        this.state = state;
        grid = (RectilinearGrid) job.driver().schema().geometry();
        space = state.chunk().grouping().space();
        region = state.chunk().grouping().region();
    }

    /** The band of so many patches side by side. Cells beyond the grid's edge lie in no chunk. */
    public BandGroups of(int firstRow, int firstColumn, int patches) {
        return bands.get(new Band(firstRow, firstColumn, patches), this::find);
    }

    private BandGroups find(Band band) {
        int[] latitudes = new int[Math.min(GridPatch.ROWS, grid.rows() - band.firstRow)];
        int[] longitudes = new int[Math.min(band.patches * GridPatch.COLUMNS, grid.columns() - band.firstColumn)];
        Arrays.setAll(latitudes, row -> grid.latitude(band.firstRow + row));
        Arrays.setAll(longitudes, column -> grid.longitude(band.firstColumn + column));
        GroupRuns[] runs = new GroupRuns[GridPatch.ROWS];
        long[][] inChunk = new long[GridPatch.ROWS][band.patches];
        Arrays.fill(runs, new GroupRuns.Builder().build());
        switch (space) {
            case GroupLattice lattice ->
                byLattice(
                        Arrays.stream(latitudes).map(lattice::rowOf).toArray(),
                        Arrays.stream(longitudes).map(lattice::columnOf).toArray(),
                        lattice.columns(),
                        runs,
                        inChunk);
            case SpaceGroups.Whole _ ->
                byLattice(rowsInRegion(latitudes), columnsInRegion(longitudes), 1, runs, inChunk);
            case SpaceGroups.Regions regions -> byRegion(regions, latitudes, longitudes, runs, inChunk);
            case SpaceGroups.Trixels(int level) ->
                byTrixel(new HtmLocator(level), latitudes, longitudes, runs, inChunk);
            case SpaceGroups.CurvilinearCells _, SwathCells _, Regridding _ ->
                throw new IllegalArgumentException("These groups do not follow from centres alone");
        }
        return new BandGroups(runs, inChunk);
    }

    private int[] rowsInRegion(int[] latitudes) {
        return Arrays.stream(latitudes)
                .map(latitude -> region.containsLatitude(latitude) ? 0 : -1)
                .toArray();
    }

    private int[] columnsInRegion(int[] longitudes) {
        return Arrays.stream(longitudes)
                .map(longitude -> region.containsLongitude(longitude) ? 0 : -1)
                .toArray();
    }

    /** Takes each row's row of groups, or -1 for none, and likewise for columns. */
    private void byLattice(int[] groupRows, int[] groupColumns, int groupsInARow, GroupRuns[] runs, long[][] inChunk) {
        GroupRuns.Builder across = new GroupRuns.Builder();
        for (int column = 0; column < groupColumns.length; column++) {
            across.add(column, column + 1, groupColumns[column]);
        }
        GroupRuns columns = across.build();
        for (int row = 0; row < groupRows.length; row++) {
            if (row > 0 && groupRows[row] == groupRows[row - 1]) {
                runs[row] = runs[row - 1];
                inChunk[row] = inChunk[row - 1];
            } else if (groupRows[row] >= 0) {
                GroupRuns.Builder ofRow = new GroupRuns.Builder();
                for (int run = 0; run < columns.count(); run++) {
                    long group = (long) groupRows[row] * groupsInARow + columns.groups[run];
                    if (columns.groups[run] >= 0 && state.needsSpace(group)) {
                        ofRow.add(columns.starts[run], columns.ends[run], group);
                        setBits(inChunk[row], columns.starts[run], columns.ends[run]);
                    }
                }
                runs[row] = ofRow.build();
            }
        }
    }

    private static void setBits(long[] words, int from, int to) {
        for (int start = from; start < to; start = (start | Long.SIZE - 1) + 1) {
            words[start / Long.SIZE] |= -1L << start & (to - 1 >> 6 == start >> 6 ? -1L >>> -to : -1L);
        }
    }

    private void byRegion(
            SpaceGroups.Regions regions, int[] latitudes, int[] longitudes, GroupRuns[] runs, long[][] inChunk) {
        GroupRuns.Builder[] rows = new GroupRuns.Builder[latitudes.length];
        Arrays.setAll(rows, _ -> new GroupRuns.Builder());
        for (int row = 0; row < latitudes.length; row++) {
            for (int column = 0; region.containsLatitude(latitudes[row]) && column < longitudes.length; column++) {
                inChunk[row][column / Long.SIZE] |= region.containsLongitude(longitudes[column]) ? 1L << column : 0;
            }
        }
        long[] runCount = {0};
        for (int next = 0; next < longitudes.length; next += Long.SIZE) {
            int first = next;
            int[] ofPatch = Arrays.copyOfRange(longitudes, first, Math.min(first + Long.SIZE, longitudes.length));
            regions.index().rasterise(latitudes, ofPatch, (group, cells) -> {
                for (int row = 0; row < latitudes.length; row++) {
                    long left = cells[row] & inChunk[row][first / Long.SIZE];
                    for (; left != 0; left &= left + Long.lowestOneBit(left), runCount[0]++) {
                        int start = Long.numberOfTrailingZeros(left);
                        rows[row].add(
                                first + start, first + start + Long.numberOfTrailingZeros(~(left >>> start)), group);
                    }
                }
                MemoryAccount.current().raiseTo(MemoryUse.OVERLAPS, 64 * runCount[0]);
            });
        }
        for (int row = 0; row < rows.length; row++) {
            setRow(runs, row, rows[row]);
        }
    }

    private void byTrixel(HtmLocator locator, int[] latitudes, int[] longitudes, GroupRuns[] runs, long[][] inChunk) {
        for (int row = 0; row < latitudes.length; row++) {
            GroupRuns.Builder ofRow = new GroupRuns.Builder();
            for (int column = 0; column < longitudes.length; column++) {
                if (region.contains(latitudes[row], longitudes[column])) {
                    long group = locator.idOf(latitudes[row], longitudes[column]);
                    if (state.chunk().holdsSpace(group)) {
                        ofRow.add(column, column + 1, group);
                        inChunk[row][column / Long.SIZE] |= 1L << column;
                    }
                }
            }
            setRow(runs, row, ofRow);
        }
    }

    private static void setRow(GroupRuns[] runs, int row, GroupRuns.Builder ofRow) {
        runs[row] = row > 0 && ofRow.isSameAs(runs[row - 1]) ? runs[row - 1] : ofRow.build();
    }
}
