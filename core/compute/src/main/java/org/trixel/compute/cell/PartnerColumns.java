package org.trixel.compute.cell;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.piece.GridPatch;

/**
 * The column half of a {@link RowMap}: for each of the 64 columns of a driving rectangle, the partner's column that
 * holds it, grouped into {@link ColumnSegment}s.
 */
public final class PartnerColumns {
    private final int[] inBlock = new int[GridPatch.COLUMNS];
    private final List<ColumnSegment> segments = new ArrayList<>();

    /** For the columns that hold some longitudes; or, under an {@code offset}, those that are so far from them. */
    public static PartnerColumns of(Join join, int[] longitudes) {
        RectilinearGrid grid = PartnerGrid.gridOf(join);
        GridExtents extents = GridExtents.of(grid);
        int[] columns = new int[GridPatch.COLUMNS];
        Arrays.setAll(columns, column -> extents.columnOf(longitudes[column]));
        if (join.match() instanceof Match.Offset offset) {
            for (int column = 0; column < columns.length; column++) {
                long shifted = (long) columns[column] + offset.columns();
                int wrapped = Math.floorMod(shifted, grid.columns());
                columns[column] = wrapped == shifted || extents.wraps() ? wrapped : RowMap.OUTSIDE;
            }
        }
        return new PartnerColumns(grid, columns);
    }

    /** @param partnerColumns negative for a column without partners */
    public PartnerColumns(RectilinearGrid grid, int[] partnerColumns) {
        int[] blocks = new int[GridPatch.COLUMNS];
        for (int column = 0; column < GridPatch.COLUMNS; column++) {
            int partnerColumn = partnerColumns[column];
            blocks[column] = partnerColumn < 0 ? RowMap.OUTSIDE : PartnerGrid.blockOf(grid, 0, partnerColumn);
            inBlock[column] = Math.max(0, partnerColumn) % GridPatch.COLUMNS;
        }
        for (int first = 0, end = 1; end <= GridPatch.COLUMNS; end++) {
            if (end == GridPatch.COLUMNS || blocks[end] != blocks[first] || inBlock[end] < inBlock[end - 1]) {
                segments.add(ColumnSegment.of(blocks[first], inBlock, first, end));
                first = end;
            }
        }
    }

    int[] inBlock() {
        return inBlock;
    }

    List<ColumnSegment> segments() {
        return segments;
    }
}
