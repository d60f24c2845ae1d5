package org.trixel.compute.grid;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import org.trixel.compute.cell.PartnerGrid;
import org.trixel.compute.cell.PatchFootprint;
import org.trixel.compute.eval.RowBitmaps;
import org.trixel.compute.quantile.QuantileCandidates;
import org.trixel.compute.scan.LocalGroups;
import org.trixel.compute.scan.ScanState;
import org.trixel.compute.state.GroupState;
import org.trixel.job.Job;
import org.trixel.job.group.GroupLattice;
import org.trixel.job.group.Grouping;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.time.TimeRange;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.piece.GridPatch;

/**
 * Tells the {@link QuantileCandidates} of a first pass when a {@link GridScanner} has seen the last of a group's cells in a tile, and
 * whether the group is <i>whole</i>: whether no other tile has any. It is, if the tile has had as many of its places as the grid has, and
 * all of its period.
 */
final class WholeGroups {
    private final ScanState state;
    private final RectilinearGrid grid;
    /** For each row of groups, how many rows of the grid it has. Likewise for columns. */
    private final int[] heights;

    private final int[] widths;

    /** The groups in space of which the tile has had only some places, and how many. */
    private final Map<Long, Long> placesSeen = new HashMap<>();
    /** Those that the layout in hand has been scanned in. */
    private final BitSet periods = new BitSet();

    private final int[] places = new int[GridPatch.MAX_CELLS + 1];
    private final long[] finished = new long[GridPatch.MAX_CELLS];
    private TimeRange tileTimes = TimeRange.ALWAYS;

    /** Empty unless the pass has quantiles that could be settled so. */
    static Optional<WholeGroups> of(Job job, ScanState state) {
        return !state.firstPassQuantiles().isEmpty() && state.chunk().grouping().space() instanceof GroupLattice lattice
                ? Optional.of(new WholeGroups(
                        state, (RectilinearGrid) job.driver().schema().geometry(), lattice))
                : Optional.empty();
    }

    private WholeGroups(ScanState state, RectilinearGrid grid, GroupLattice lattice) {
        this.state = state;
        this.grid = grid;
        heights = tally(lattice.rows(), grid.rows(), row -> lattice.rowOf(grid.latitude(row)));
        widths = tally(lattice.columns(), grid.columns(), column -> lattice.columnOf(grid.longitude(column)));
    }

    private static int[] tally(int groups, int lines, IntUnaryOperator groupOfLine) {
        MemoryAccount.current().add(MemoryUse.FORMULAS, (long) Integer.BYTES * groups);
        int[] counts = new int[groups];
        for (int line = 0; line < lines; line++) {
            int group = groupOfLine.applyAsInt(line);
            if (group >= 0) {
                counts[group]++;
            }
        }
        return counts;
    }

    /** If footprints overlap, places cannot be counted, and no group is taken for whole. */
    void enterTile(TimeRange times, Collection<PatchFootprint> footprints) {
        Map<Integer, long[]> covered = new HashMap<>();
        tileTimes = times;
        for (PatchFootprint footprint : footprints) {
            long[] cells = covered.computeIfAbsent(
                    PartnerGrid.blockOf(grid, footprint.firstRow(), footprint.firstColumn()),
                    _ -> new long[GridPatch.ROWS]);
            if (RowBitmaps.intersect(cells, footprint.rows(), new long[GridPatch.ROWS]) > 0) {
                tileTimes = new TimeRange(0, 0);
            }
            RowBitmaps.addAll(footprint.rows(), cells);
        }
        placesSeen.clear();
        state.firstPassQuantiles().forEach(QuantileCandidates::startListing);
    }

    void enterPeriod(int period) {
        periods.set(period - state.chunk().firstPeriod());
    }

    /** After all of a layout's cells have been added, at every step and visit. */
    void leave(GridLayout layout) {
        int count = listFinished(layout);
        Grouping grouping = state.chunk().grouping();
        periods.stream().map(period -> period + state.chunk().firstPeriod()).forEach(period -> {
            TimeRange stamps = grouping.stamps().stampsOf(grouping.time().span(period, period + 1));
            boolean isWhole = stamps.start() >= tileTimes.start() && stamps.end() <= tileTimes.end();
            for (int category = state.chunk().firstCategory();
                    category < state.chunk().endCategory();
                    category++) {
                for (int i = 0; i < count; i++) {
                    settle(state.findGroupIndex(state.chunk().keyOf(period, category, finished[i])), isWhole);
                }
            }
        });
        periods.clear();
    }

    private int listFinished(GridLayout layout) {
        LocalGroups local = layout.localGroups();
        int[] sheet = local.sheets().getFirst();
        Arrays.fill(places, 0, local.groups().length, 0);
        for (long[] section : layout.sections()) {
            for (int row = 0; row < GridPatch.ROWS; row++) {
                for (long left = section[row]; left != 0; left &= left - 1) {
                    places[sheet[row * GridPatch.COLUMNS + Long.numberOfTrailingZeros(left)]]++;
                }
            }
        }
        int count = 0;
        int row = 0;
        long firstOfRow = 0;
        for (int number = 1; number < local.groups().length; number++) {
            long group = local.groups()[number];
            if (places[number] > 0) {
                if (group < firstOfRow || group >= firstOfRow + widths.length) {
                    row = (int) (group / widths.length);
                    firstOfRow = (long) row * widths.length;
                }
                long all = (long) heights[row] * widths[(int) (group - firstOfRow)];
                if (places[number] == all || placesSeen.merge(group, (long) places[number], Long::sum) == all) {
                    finished[count++] = group;
                }
            }
        }
        return count;
    }

    private void settle(int groupIndex, boolean isWhole) {
        if (groupIndex != GroupState.NO_GROUP) {
            for (QuantileCandidates quantile : state.firstPassQuantiles()) {
                quantile.settle(groupIndex, isWhole);
            }
        }
    }

    void leaveTile() {
        state.firstPassQuantiles().forEach(quantile -> quantile.stopListing(state.groupCount(), _ -> false));
    }
}
