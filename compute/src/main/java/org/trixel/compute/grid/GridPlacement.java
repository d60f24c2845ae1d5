package org.trixel.compute.grid;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.compute.scan.Centres;
import org.trixel.compute.scan.Members;
import org.trixel.compute.scan.Placement;
import org.trixel.job.group.Chunk;
import org.trixel.job.group.SpaceGroups;
import org.trixel.storage.piece.GridPatch;

/**
 * Which cells of a grid patch lie in a chunk, and in which groups.
 *
 * @param inChunk a row bitmap
 * @param members by place
 * @param bandStarts a bit for each row whose members may differ from those of the row before
 * @param runStarts likewise for the columns, or 0 if that is not known
 */
record GridPlacement(long[] inChunk, Members members, int bandStarts, long runStarts) {

    static GridPlacement of(Chunk chunk, long[] cells, GridAxes.Rows rows, GridAxes.Columns columns) {
        return switch (chunk.grouping().space()) {
            case SpaceGroups.Degrees degrees ->
                byRowAndColumn(chunk, cells, rows.groups(), columns.groups(), degrees.columns());
            case SpaceGroups.Whole _ -> byRowAndColumn(chunk, cells, rows.groups(), columns.groups(), 1);
            case SpaceGroups.Trixels _, SpaceGroups.Regions _ ->
                cellByCell(chunk, cells, rows.latitudes(), columns.longitudes());
        };
    }

    /** Only the first row of each band is worked out, a run of columns at a time. */
    private static GridPlacement byRowAndColumn(
            Chunk chunk, long[] rows, GridAxes.Groups down, GridAxes.Groups across, int groupsInARow) {
        int[] groupRows = down.indexes();
        int[] groupColumns = across.indexes();
        int bandStarts = (int) down.starts();
        long runStarts = across.starts();
        long[] groups = new long[1 + Integer.bitCount(bandStarts) * Long.bitCount(runStarts)];
        int[] sheet = new int[GridPatch.MAX_CELLS];
        long[] inChunk = new long[GridPatch.ROWS];
        long columns = 0;
        int member = 0;
        for (int row = 0; row < GridPatch.ROWS; row++) {
            int first = row * GridPatch.COLUMNS;
            if ((bandStarts >>> row & 1) == 0) {
                System.arraycopy(sheet, first - GridPatch.COLUMNS, sheet, first, GridPatch.COLUMNS);
            } else {
                long inBand = columnsOfBand(rows, groupRows, row);
                columns = 0;
                for (long left = runStarts; left != 0; left &= left - 1) {
                    int column = Long.numberOfTrailingZeros(left);
                    long run = Long.lowestOneBit(left & left - 1) - Long.lowestOneBit(left);
                    long group = (long) groupRows[row] * groupsInARow + groupColumns[column];
                    if ((run & inBand) != 0 && groupColumns[column] != GridAxes.OUTSIDE && chunk.holdsSpace(group)) {
                        member += member == 0 || groups[member] != group ? 1 : 0;
                        groups[member] = group;
                        Arrays.fill(sheet, first + column, first + column + Long.bitCount(run), member);
                        columns |= run;
                    }
                }
            }
            inChunk[row] = rows[row] & columns;
        }
        Members members = new Members(List.of(sheet), Arrays.copyOf(groups, member + 1));
        return new GridPlacement(inChunk, members, bandStarts, runStarts);
    }

    private static long columnsOfBand(long[] rows, int[] groupRows, int first) {
        long columns = 0;
        for (int row = first; row < GridPatch.ROWS && groupRows[row] == groupRows[first]; row++) {
            columns |= rows[row];
        }
        return groupRows[first] == GridAxes.OUTSIDE ? 0 : columns;
    }

    private static GridPlacement cellByCell(Chunk chunk, long[] rows, int[] latitudes, int[] longitudes) {
        int count = RowBitmaps.count(rows);
        int[] places = new int[RowBitmaps.LIST_LENGTH];
        RowBitmaps.listPlaces(rows, places, 0);
        Centres centres = new Centres(new int[count], new int[count]);
        Arrays.setAll(centres.latitudes(), cell -> latitudes[places[cell] / GridPatch.COLUMNS]);
        Arrays.setAll(centres.longitudes(), cell -> longitudes[places[cell] % GridPatch.COLUMNS]);
        Placement placement = Placement.of(chunk, centres);
        Members byCell = placement.members();
        long[] inChunk = new long[GridPatch.ROWS];
        for (int cell : placement.cells()) {
            inChunk[places[cell] / GridPatch.COLUMNS] |= 1L << places[cell];
        }
        List<int[]> sheets = new ArrayList<>();
        for (int[] sheet : byCell.sheets()) {
            int[] byPlace = new int[GridPatch.MAX_CELLS];
            for (int cell = 0; cell < count; cell++) {
                byPlace[places[cell]] = sheet[cell];
            }
            sheets.add(byPlace);
        }
        return new GridPlacement(inChunk, new Members(sheets, byCell.groups()), -1, 0);
    }
}
