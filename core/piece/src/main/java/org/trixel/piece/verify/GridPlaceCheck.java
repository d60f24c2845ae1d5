package org.trixel.piece.verify;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Patch;
import org.trixel.piece.codec.Corruption;
import org.trixel.piece.cut.CellOwners;

/**
 * The {@link PlaceCheck} for a rectilinear grid. It compares a patch's row masks with those of the cells that its
 * trixel owns, a word at a time.
 */
record GridPlaceCheck(CellOwners.Lookup owners) implements PlaceCheck {
    private record Corner(int row, int column) {}

    @Override
    public void check(Patch patch, boolean meetsPeriod) {
        if (!meetsPeriod) {
            return;
        }
        GridPatch grid = (GridPatch) patch;
        long[] inside = owners.cellsInside(grid);
        long misplaced = 0;
        for (int row = 0; row < GridPatch.ROWS; row++) {
            misplaced |= grid.rowMask(row) & (patch.isOwned() ? ~inside[row] : inside[row]);
        }
        Corruption.check(misplaced == 0, patch.isOwned() ? NOT_OWNED : OWNED_AS_HALO);
    }

    @Override
    public void checkDisjoint(List<Patch> patches) {
        Map<Corner, long[]> seenByRectangle = new HashMap<>();
        for (Patch patch : patches) {
            GridPatch grid = (GridPatch) patch;
            long[] seen = seenByRectangle.computeIfAbsent(
                    new Corner(grid.firstRow(), grid.firstColumn()), _ -> new long[GridPatch.ROWS]);
            for (int row = 0; row < GridPatch.ROWS; row++) {
                Corruption.check((seen[row] & grid.rowMask(row)) == 0, CELL_TWICE);
                seen[row] |= grid.rowMask(row);
            }
        }
    }
}
