package org.trixel.compute.grid;

import org.trixel.compute.eval.LayerCondition;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.piece.GridPatch;

/**
 * A {@link GridFilter} for a condition on one layer of a partner, such as a cloud mask. The condition is tested on the
 * partner's own grid, and the resulting bitmaps are translated to the driver's, for all steps of a driving patch at
 * once so that the loops are long.
 */
final class PartnerFilter implements GridFilter {
    private final int join;
    private final LayerCondition test;
    /** A row bitmap for each step. */
    private final long[] passing = new long[GridPatch.MAX_STEPS * GridPatch.ROWS];

    private long patchNumber = -1;

    PartnerFilter(int join, LayerCondition test) {
        this.join = join;
        this.test = test;
    }

    @Override
    public void narrow(GridStep at, long[] cells) {
        select(at, cells, cells);
    }

    @Override
    public boolean select(GridStep at, long[] cells) {
        return select(at, at.section(), cells);
    }

    @Override
    public long[] selectSteps(GridStep at, int from, int to, long[] bySteps) {
        return passing(at);
    }

    private boolean select(GridStep at, long[] cells, long[] selected) {
        return RowBitmaps.select(cells, passing(at), at.step() * GridPatch.ROWS, selected);
    }

    private long[] passing(GridStep at) {
        if (patchNumber != at.patchNumber()) {
            at.findPassing(join, test, passing);
            patchNumber = at.patchNumber();
        }
        return passing;
    }
}
