package org.trixel.compute.stencil;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.trixel.compute.cell.PartnerColumns;
import org.trixel.compute.cell.PartnerRows;
import org.trixel.compute.cell.RowMap;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.piece.GridPatch;

/**
 * Recognises a {@code nearest} match that maps rows to rows and columns to columns, as it does in most rectangles. It then needs no
 * {@link Stencil}, and is as quick as a match by {@code cell}.
 */
public final class SeparableMaps {
    private static final int UNUSED = -1;

    private SeparableMaps() {}

    /** @param lines with at most one partner for each of the cells */
    public static Optional<RowMap> of(RectilinearGrid partner, long[] cells, List<StencilLine> lines) {
        int[] rows = new int[GridPatch.ROWS];
        int[] columns = new int[GridPatch.COLUMNS];
        Arrays.fill(rows, UNUSED);
        Arrays.fill(columns, UNUSED);
        for (StencilLine line : lines) {
            rows[line.row()] = line.partnerRow();
            for (long left = cells[line.row()]; left != 0; left &= left - 1) {
                int column = Long.numberOfTrailingZeros(left);
                int found = Math.floorMod(line.from()[column], partner.columns());
                if (line.length(column) == 0 || (columns[column] != UNUSED && columns[column] != found)) {
                    return Optional.empty();
                }
                columns[column] = found;
            }
        }
        // A row without a line has no partners, just as if it lay outside the partner's grid.
        return Optional.of(new RowMap(PartnerRows.of(partner, rows), new PartnerColumns(partner, columns), cells));
    }
}
