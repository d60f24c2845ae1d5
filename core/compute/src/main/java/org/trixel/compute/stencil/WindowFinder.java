package org.trixel.compute.stencil;

import java.util.ArrayList;
import java.util.List;
import org.trixel.compute.cell.PatchFootprint;
import org.trixel.job.join.Match;
import org.trixel.model.dataset.GridExtents;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.piece.GridPatch;

/** The {@link StencilFinder} of a {@code window}. */
record WindowFinder(RectilinearGrid grid, Match.Window window) implements StencilFinder {
    @Override
    public List<StencilLine> linesOf(PatchFootprint cells) {
        List<StencilLine> lines = new ArrayList<>();
        for (int row = 0; row < GridPatch.ROWS && lines.size() <= StencilLine.MAX_LINES; row++) {
            if (cells.rows()[row] != 0) {
                StencilLine own = ownLine(cells, row);
                int end = Math.clamp(own.partnerRow() + 1L + window.rows(), 0, grid.rows());
                for (int other = Math.max(0, own.partnerRow() - window.rows()); other < end; other++) {
                    lines.add(new StencilLine(row, other, own.from(), own.to()));
                }
            }
        }
        return lines;
    }

    private StencilLine ownLine(PatchFootprint cells, int row) {
        StencilLine line = new StencilLine(row, cells.firstRow() + row);
        boolean wraps = GridExtents.of(grid).wraps();
        int away = Math.min(window.columns(), grid.columns());
        for (long left = cells.rows()[row]; left != 0; left &= left - 1) {
            int column = Long.numberOfTrailingZeros(left);
            int first = cells.firstColumn() + column - away;
            if (wraps) {
                line.set(column, first, first + Math.min(2 * away + 1, grid.columns()));
            } else {
                line.set(column, Math.max(0, first), Math.min(first + 2 * away + 1, grid.columns()));
            }
        }
        return line;
    }
}
