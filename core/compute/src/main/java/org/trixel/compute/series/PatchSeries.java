package org.trixel.compute.series;

import java.util.List;
import org.trixel.compute.cell.PatchFootprint;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.compute.scan.CellCentres;
import org.trixel.compute.scan.PositionalValues;
import org.trixel.compute.scan.ScanState;
import org.trixel.compute.state.Moments;
import org.trixel.compute.state.PairMoments;
import org.trixel.job.Job;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.piece.GridPatch;

/**
 * What a {@link SeriesScanner} keeps for one footprint from tile to tile: its totals in one period and category, its
 * partners, and the values that follow from its positions.
 */
final class PatchSeries {
    private static final long NO_GROUPS = Long.MIN_VALUE;

    final GroupMatrix matrix;
    final int cellsCounted;
    final PositionalValues positional;

    /** By join. */
    final List<PartnerSeries> partners;

    /** For each of the state's targets, and of its targets of pairs. */
    final SlotTotals[] totals;

    final SlotPairs[] pairs;

    private final ScanState state;
    private final int[] groupIndexes;
    private long keyOffset = NO_GROUPS;

    PatchSeries(
            Job job,
            ScanState state,
            PatchFootprint footprint,
            GroupMatrix matrix,
            PositionalValues.Programs programs) {
        this.state = state;
        this.matrix = matrix;
        RectilinearGrid grid = (RectilinearGrid) job.driver().schema().geometry();
        cellsCounted = RowBitmaps.count(matrix.counted());
        positional = new PositionalValues(programs, () -> centresOf(footprint, grid));
        partners = job.joins().stream()
                .map(join -> new PartnerSeries(join, grid, footprint, matrix))
                .toList();
        groupIndexes = new int[matrix.groups().length];
        totals = new SlotTotals[state.targets().size()];
        for (int target = 0; target < totals.length; target++) {
            totals[target] =
                    new SlotTotals((Moments) state.targets().get(target).state(), groupIndexes);
        }
        pairs = state.pairTargets().stream()
                .map(target -> new SlotPairs((PairMoments) target.state(), groupIndexes))
                .toArray(SlotPairs[]::new);
    }

    private static CellCentres centresOf(PatchFootprint footprint, RectilinearGrid grid) {
        CellCentres centres = new CellCentres(new int[footprint.cellCount()], new int[footprint.cellCount()]);
        for (int row = 0, cell = 0; row < GridPatch.ROWS; row++) {
            for (long bits = footprint.rows()[row]; bits != 0; bits &= bits - 1, cell++) {
                centres.latitudes()[cell] = grid.latitude(footprint.firstRow() + row);
                centres.longitudes()[cell] = grid.longitude(footprint.firstColumn() + Long.numberOfTrailingZeros(bits));
            }
        }
        return centres;
    }

    /** Says whose values the totals take next. */
    void enter(int period, int category) {
        long offset = state.chunk().keyOf(period, category, 0);
        if (offset != keyOffset) {
            flush();
            state.indexGroups(matrix.groups(), offset, groupIndexes);
            keyOffset = offset;
        }
    }

    void flush() {
        for (int target = 0; keyOffset != NO_GROUPS && target < totals.length; target++) {
            totals[target].flush();
        }
        for (int target = 0; keyOffset != NO_GROUPS && target < pairs.length; target++) {
            pairs[target].flush();
        }
        keyOffset = NO_GROUPS;
    }
}
