package org.trixel.compute.groups;

import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.trixel.compute.quantile.QuantileCandidates;
import org.trixel.compute.scan.GroupExtents;
import org.trixel.compute.scan.ScanState;
import org.trixel.compute.scan.WholeGroupFinder;
import org.trixel.compute.state.GroupState;
import org.trixel.job.group.Chunk;
import org.trixel.piece.GridPatch;

/**
 * Has the {@link QuantileCandidates} of a first pass list each group's values, and settles the group once the scanner has
 * passed its last cell, while the list is still in the processor's cache. The scanner must take a tile's rectangles row
 * by row, and each from west to east.
 */
public final class QuantileSettler {
    private final ScanState state;
    private final WholeGroupFinder whole;
    private final List<QuantileCandidates> quantiles;

    /** Empty unless the pass has quantiles that could be settled so. */
    public static Optional<QuantileSettler> of(ScanState state) {
        return state.firstPassQuantiles().isEmpty()
                ? Optional.empty()
                : state.wholeGroups().map(whole -> new QuantileSettler(state, whole));
    }

    private QuantileSettler(ScanState state, WholeGroupFinder whole) {
        this.state = state;
        this.whole = whole;
        quantiles = state.firstPassQuantiles();
    }

    public void enterTile() {
        quantiles.forEach(QuantileCandidates::startListing);
    }

    /** After all the tile's patches with this corner have been added, at every step and visit. */
    public void leaveRectangle(int firstRow, int firstColumn) {
        Chunk chunk = state.chunk();
        BitSet periods = whole.periods();
        for (int period = periods.nextSetBit(0); period >= 0; period = periods.nextSetBit(period + 1)) {
            for (int category = chunk.firstCategory(); category < chunk.endCategory(); category++) {
                settleEndingIn(firstRow, firstColumn, chunk.keyOf(chunk.firstPeriod() + period, category, 0));
            }
        }
    }

    private void settleEndingIn(int firstRow, int firstColumn, long keyOffset) {
        GroupExtents.Axis rows = whole.extents().rows();
        GroupExtents.Axis columns = whole.extents().columns();
        int endColumn = columns.entryFrom(firstColumn + GridPatch.COLUMNS);
        for (int row = rows.entryFrom(firstRow); row < rows.entryFrom(firstRow + GridPatch.ROWS); row++) {
            long firstOfRow = (long) rows.group(row) * whole.extents().groupsInARow();
            for (int column = columns.entryFrom(firstColumn); column < endColumn; column++) {
                long group = firstOfRow + columns.group(column);
                int groupIndex =
                        state.chunk().holdsSpace(group) ? state.findGroupIndex(keyOffset + group) : GroupState.NO_GROUP;
                if (groupIndex != GroupState.NO_GROUP) {
                    settle(groupIndex, whole.keys().get((int) (keyOffset + group)));
                }
            }
        }
    }

    private void settle(int groupIndex, boolean isWhole) {
        for (QuantileCandidates quantile : quantiles) {
            quantile.settle(groupIndex, isWhole);
        }
    }

    public void leaveTile() {
        for (QuantileCandidates quantile : quantiles) {
            quantile.stopListing(state.groupCount(), groupIndex -> whole.keys().get((int) state.keyOf(groupIndex)));
        }
    }
}
