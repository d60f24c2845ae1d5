package org.trixel.piece.cut;

import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.trixel.mesh.Box;
import org.trixel.mesh.HtmLocator;
import org.trixel.mesh.Trixel;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.PatchExtents;
import org.trixel.piece.PointPatch;

/**
 * Works out which cells of a stored {@link PointPatch} a tile owns or has in its halo, for the {@link PatchCutter}. The
 * positions are read only if an edge of the tile runs through the patch.
 */
final class PointShares {
    /** Cells keep the order of their file, so a short run of them is compact enough to be judged by its box. */
    private static final int RUN_CELLS = 32;

    private final PointPatch patch;
    private final Supplier<CellPositions> positions;
    private final HaloRule rule;
    private List<Box> runs = List.of();

    PointShares(PointPatch patch, Supplier<CellPositions> positions, HaloRule rule) {
        this.patch = patch;
        this.positions = positions;
        this.rule = rule;
    }

    CellShare all() {
        CellShare share = new CellShare();
        int cells = patch.cellCount();
        Arrays.fill(share.inside(), 0, cells / Long.SIZE, -1L);
        Arrays.fill(share.near(), 0, cells / Long.SIZE, -1L);
        markInside(share, cells - cells % Long.SIZE, cells);
        return share;
    }

    CellShare of(Trixel trixel) {
        if (TrixelCover.surelyHolds(trixel, patch.extent())) {
            return all();
        }
        CellShare share = new CellShare();
        HtmLocator locator = new HtmLocator(trixel.level());
        for (int run = 0; run < runs().size(); run++) {
            if (rule.mayReach(trixel, runs.get(run))) {
                for (int cell = run * RUN_CELLS; cell < endOf(run); cell++) {
                    place(cell, trixel, locator, share);
                }
            }
        }
        return share;
    }

    /** Narrows a trixel's share of a swath, whose cells each have a time of their own. */
    CellShare during(TimeRange period, CellShare inSpace) {
        if (period.contains(patch.times())) {
            return inSpace;
        }
        long[] times = positions.get().times();
        CellShare share = new CellShare();
        for (int cell = 0; cell < times.length; cell++) {
            int word = cell / Long.SIZE;
            share.inside()[word] |= period.contains(times[cell]) ? inSpace.inside()[word] & 1L << cell : 0;
            share.near()[word] |= rule.reaches(period, times[cell]) ? inSpace.near()[word] & 1L << cell : 0;
        }
        return share;
    }

    private void place(int cell, Trixel trixel, HtmLocator locator, CellShare share) {
        int latitude = patch.latitude(cell);
        int longitude = patch.longitude(cell);
        if (locator.idOf(latitude, longitude) == trixel.id()) {
            markInside(share, cell, cell + 1);
        } else if (rule.reaches(trixel, latitude, longitude)) {
            share.near()[cell / Long.SIZE] |= 1L << cell;
        }
    }

    private static void markInside(CellShare share, int from, int to) {
        for (int cell = from; cell < to; cell++) {
            share.inside()[cell / Long.SIZE] |= 1L << cell;
            share.near()[cell / Long.SIZE] |= 1L << cell;
        }
    }

    private List<Box> runs() {
        if (runs.isEmpty()) {
            int[] cells = new int[patch.cellCount()];
            Arrays.setAll(cells, cell -> cell);
            runs = IntStream.range(0, Math.ceilDiv(cells.length, RUN_CELLS))
                    .mapToObj(run -> PatchExtents.around(positions.get(), cells, run * RUN_CELLS, endOf(run)))
                    .toList();
        }
        return runs;
    }

    private int endOf(int run) {
        return Math.min(patch.cellCount(), (run + 1) * RUN_CELLS);
    }
}
