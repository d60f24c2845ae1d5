package org.trixel.compute.stencil;

import java.util.List;
import java.util.Optional;
import org.trixel.compute.cell.PatchFootprint;
import org.trixel.job.join.Join;
import org.trixel.job.join.Match;
import org.trixel.model.dataset.RectilinearGrid;

/** Finds, from the axes of two rectilinear grids alone, where the partners of a driving rectangle's cells lie. Not thread-safe. */
public interface StencilFinder {
    /** The lines come in the order of the driving rows. It may stop once it has more than {@link StencilLine#MAX_LINES}. */
    List<StencilLine> linesOf(PatchFootprint cells);

    /** Empty for a match that measures no distances. */
    static Optional<StencilFinder> of(RectilinearGrid driver, Join join) {
        RectilinearGrid partner = (RectilinearGrid) join.dataset().schema().geometry();
        return switch (join.match()) {
            case Match.Radius radius -> Optional.of(new RadiusFinder(driver, partner, radius.millimetres()));
            case Match.Nearest nearest -> Optional.of(new NearestFinder(driver, partner, nearest.millimetres()));
            case Match.Cell _, Match.Window _, Match.Offset _ -> Optional.empty();
            case Match.InTrixel _ -> throw new IllegalArgumentException("A trixel's cells are no runs of columns");
        };
    }
}
