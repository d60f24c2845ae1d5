package org.trixel.compute.grid;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.trixel.compute.cell.PatchFootprint;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.compute.scan.CellCentres;
import org.trixel.compute.scan.LocalGroups;
import org.trixel.compute.scan.PatchGrouping;
import org.trixel.compute.scan.ScanState;
import org.trixel.job.group.Chunk;
import org.trixel.job.group.GroupLattice;
import org.trixel.job.group.Regridding;
import org.trixel.job.group.SpaceGroups;
import org.trixel.job.group.SwathCells;
import org.trixel.piece.GridPatch;

/**
 * The part of a {@link GridLayout} that says which cells of a grid patch lie in the chunk, and in which space groups.
 *
 * @param inChunk a row bitmap
 * @param localGroups by place
 * @param bandStarts a bit for each row whose local groups may differ from those of the row before
 * @param runStarts for each row, likewise for the columns
 */
record GridGrouping(long[] inChunk, LocalGroups localGroups, int bandStarts, long[] runStarts) {

    static GridGrouping of(ScanState state, PatchFootprint footprint, RectangleAxes axes) {
        Chunk chunk = state.chunk();
        RectangleAxes.Rows rows = axes.rowsFrom(footprint.firstRow());
        RectangleAxes.Columns columns = axes.columnsFrom(footprint.firstColumn());
        return switch (chunk.grouping().space()) {
            case GroupLattice groups ->
                byBandAndRun(state, footprint.rows(), axes.lattice(rows, columns), groups.columns());
            case SpaceGroups.Whole _ -> byBandAndRun(state, footprint.rows(), axes.lattice(rows, columns), 1);
            case SpaceGroups.CurvilinearCells _, SwathCells _, Regridding _ ->
                throw new IllegalArgumentException("GridScanner declines these groups");
            case SpaceGroups.Regions regions -> byRegion(regions, footprint.rows(), rows, columns);
            case SpaceGroups.Trixels _ -> cellByCell(chunk, footprint.rows(), rows.latitudes(), columns.longitudes());
        };
    }

    private static GridGrouping byBandAndRun(
            ScanState state, long[] rows, RectangleAxes.Lattice lattice, int groupsInARow) {
        int bandStarts = (int) lattice.down().starts();
        long runStarts = lattice.across().starts();
        long[] groups = new long[1 + Integer.bitCount(bandStarts) * Long.bitCount(runStarts)];
        long[] inChunk = new long[GridPatch.ROWS];
        for (int bands = bandStarts, localGroup = 1; bands != 0; bands &= bands - 1) {
            int first = Integer.numberOfTrailingZeros(bands);
            int end = Integer.numberOfTrailingZeros(bands & bands - 1);
            int groupRow = lattice.down().indexes()[first];
            long inBand = 0;
            for (int row = first; row < end && groupRow != RectangleAxes.OUTSIDE; row++) {
                inBand |= rows[row];
            }
            long columns = 0;
            for (long runs = runStarts; runs != 0; runs &= runs - 1) {
                long run = Long.lowestOneBit(runs & runs - 1) - Long.lowestOneBit(runs);
                int groupColumn = lattice.across().indexes()[Long.numberOfTrailingZeros(runs)];
                long group = (long) groupRow * groupsInARow + groupColumn;
                boolean isMet = (run & inBand) != 0 && groupColumn != RectangleAxes.OUTSIDE && state.needsSpace(group);
                groups[localGroup++] = isMet ? group : PatchGrouping.OUTSIDE;
                columns |= isMet ? run : 0;
            }
            for (int row = first; row < end; row++) {
                inChunk[row] = rows[row] & columns;
            }
        }
        long[] startsByRow = new long[GridPatch.ROWS];
        Arrays.fill(startsByRow, runStarts);
        return new GridGrouping(inChunk, new LocalGroups(List.of(lattice.sheet()), groups), bandStarts, startsByRow);
    }

    /** A cell in no region still belongs to the chunk, which counts it as scanned. */
    private static GridGrouping byRegion(
            SpaceGroups.Regions regions, long[] cells, RectangleAxes.Rows rows, RectangleAxes.Columns columns) {
        long inside = 0;
        for (int column = 0; column < GridPatch.COLUMNS; column++) {
            inside |= columns.groups().indexes()[column] == RectangleAxes.OUTSIDE ? 0 : 1L << column;
        }
        long[] inChunk = new long[GridPatch.ROWS];
        for (int row = 0; row < GridPatch.ROWS; row++) {
            inChunk[row] = rows.groups().indexes()[row] == RectangleAxes.OUTSIDE ? 0 : cells[row] & inside;
        }
        RegionSheets sheets = new RegionSheets(regions, inChunk);
        regions.index().rasterise(rows.latitudes(), columns.longitudes(), sheets);
        return new GridGrouping(inChunk, sheets.localGroups(), sheets.bandStarts(), sheets.changes());
    }

    private static GridGrouping cellByCell(Chunk chunk, long[] rows, int[] latitudes, int[] longitudes) {
        int count = RowBitmaps.count(rows);
        int[] places = new int[RowBitmaps.LIST_LENGTH];
        RowBitmaps.listPlaces(rows, places, 0);
        CellCentres centres = new CellCentres(new int[count], new int[count]);
        Arrays.setAll(centres.latitudes(), cell -> latitudes[places[cell] / GridPatch.COLUMNS]);
        Arrays.setAll(centres.longitudes(), cell -> longitudes[places[cell] % GridPatch.COLUMNS]);
        PatchGrouping placement = PatchGrouping.of(chunk, centres);
        LocalGroups byCell = placement.localGroups();
        long[] inChunk = new long[GridPatch.ROWS];
        for (int cell : placement.cells()) {
            inChunk[places[cell] / GridPatch.COLUMNS] |= 1L << places[cell];
        }
        long[] changes = new long[GridPatch.ROWS];
        List<int[]> sheets = new ArrayList<>();
        for (int[] sheet : byCell.sheets()) {
            int[] byPlace = new int[GridPatch.MAX_CELLS];
            for (int cell = 0; cell < count; cell++) {
                byPlace[places[cell]] = sheet[cell];
            }
            for (int place = 1; place < byPlace.length; place++) {
                changes[place / GridPatch.COLUMNS] |= (long) (-(byPlace[place] ^ byPlace[place - 1]) >>> 31) << place;
            }
            sheets.add(byPlace);
        }
        return new GridGrouping(inChunk, new LocalGroups(sheets, byCell.groups()), -1, changes);
    }
}
