package org.trixel.compute.grid;

import com.google.common.primitives.ImmutableLongArray;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.trixel.compute.scan.LocalGroups;
import org.trixel.compute.scan.PatchGrouping;
import org.trixel.job.group.SpaceGroups;
import org.trixel.job.region.RegionIndex;
import org.trixel.piece.GridPatch;

/** Builds the {@link LocalGroups} of a grid patch from the row bitmap of each region, a run of cells at a time. */
final class RegionSheets implements RegionIndex.Raster {
    private final SpaceGroups.Regions regions;
    private final long[] cells;
    private final ImmutableLongArray.Builder groups =
            ImmutableLongArray.builder().add(PatchGrouping.OUTSIDE);
    private final List<int[]> sheets = new ArrayList<>();
    /** For each sheet, the row bitmap of the places that have a group there. */
    private final List<long[]> filled = new ArrayList<>();

    private final long[] changes = new long[GridPatch.ROWS];
    private int bandStarts = 1;
    private int localGroup;

    /** @param cells the row bitmap of those that matter */
    RegionSheets(SpaceGroups.Regions regions, long[] cells) {
        this.regions = regions;
        this.cells = cells;
    }

    /** Places that are no cells get their groups too, so that the rows within a region are alike, and form one band. */
    @Override
    public void accept(int region, long[] rows) {
        long any = 0;
        for (int row = 0; row < GridPatch.ROWS; row++) {
            any |= rows[row] & cells[row];
        }
        if (any == 0) {
            return;
        }
        groups.add(region);
        localGroup++;
        for (int row = 0; row < GridPatch.ROWS; row++) {
            changes[row] |= rows[row] ^ rows[row] << 1;
            bandStarts |= row > 0 && rows[row] != rows[row - 1] ? 1 << row : 0;
            long left = rows[row];
            for (int depth = 0; left != 0; depth++) {
                left = fill(depth, row, left);
            }
        }
    }

    /** Returns those of some columns that the sheet has no room for. */
    private long fill(int depth, int row, long columns) {
        if (depth == sheets.size()) {
            PatchGrouping.chargeSheets(regions, depth + 1);
            sheets.add(new int[GridPatch.MAX_CELLS]);
            filled.add(new long[GridPatch.ROWS]);
        }
        long taken = filled.get(depth)[row];
        filled.get(depth)[row] |= columns;
        for (long free = columns & ~taken; free != 0; free &= free + Long.lowestOneBit(free)) {
            int column = Long.numberOfTrailingZeros(free);
            int place = row * GridPatch.COLUMNS + column;
            Arrays.fill(sheets.get(depth), place, place + Long.numberOfTrailingZeros(~(free >>> column)), localGroup);
        }
        return columns & taken;
    }

    LocalGroups localGroups() {
        return new LocalGroups(sheets, groups.build().toArray());
    }

    /** As {@link GridGrouping#bandStarts}. */
    int bandStarts() {
        return bandStarts;
    }

    /** As {@link GridGrouping#runStarts}. */
    long[] changes() {
        return changes;
    }
}
