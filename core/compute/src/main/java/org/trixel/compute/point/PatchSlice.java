package org.trixel.compute.point;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.match.search.QueryPoints;
import org.trixel.compute.scan.PeriodFinder;
import org.trixel.piece.Patch;
import org.trixel.piece.PointBuffer;

/**
 * The unit of work of a {@link PointScanner}: the cells of a patch, at one of its steps, that share a period of the
 * result and the step of each join's partner. A swath's cells each have a time of their own, so one patch may need
 * several slices.
 *
 * @param partnerSteps by join
 */
record PatchSlice(int step, int period, int[] partnerSteps, long[] cells) {
    /** Each slice costs a good part of what the whole patch does. */
    private static final int MAX_OF_A_SWATH = 8;

    /** The slices of a curvilinear grid's patch: one for each step in the chunk. */
    static List<PatchSlice> ofSteps(Patch patch, long[] cells, PeriodFinder periods, PatchPartners[] joins) {
        List<PatchSlice> slices = new ArrayList<>();
        for (int step = 0; step < patch.stepCount(); step++) {
            int period = periods.periodOf(patch, step);
            if (period != PeriodFinder.OUTSIDE) {
                slices.add(new PatchSlice(step, period, stepsAt(patch, step, joins), cells));
            }
        }
        return slices;
    }

    /**
     * The slices of a swath's patch, or null if there would be too many. Mostly there is one, which the patch's range
     * of times shows.
     */
    static @Nullable List<PatchSlice> ofSwath(
            Patch patch, PointBuffer points, long[] cells, PeriodFinder periods, PatchPartners[] joins) {
        int period = periods.periodOfAll(patch.times());
        boolean isOne = period != PeriodFinder.OUTSIDE;
        int[] steps = new int[joins.length];
        for (int join = 0; join < joins.length; join++) {
            steps[join] = joins[join].linker().stepOfAll(patch.times());
            isOne &= steps[join] != PartnerLinker.VARIOUS_STEPS;
        }
        return isOne ? List.of(new PatchSlice(0, period, steps, cells)) : byTime(points, cells, periods, joins);
    }

    private static @Nullable List<PatchSlice> byTime(
            PointBuffer points, long[] cells, PeriodFinder periods, PatchPartners[] joins) {
        long[] times = points.times();
        List<PatchSlice> slices = new ArrayList<>();
        // Replaced at the first cell.
        long[] sliceCells = {};
        for (int cell = 0; cell < points.count(); cell++) {
            if (cell == 0 || times[cell] != times[cell - 1]) {
                sliceCells = find(slices, periods.periodOf(times[cell]), stepsAt(times[cell], joins)).cells;
                if (slices.size() > MAX_OF_A_SWATH) {
                    return null;
                }
            }
            sliceCells[cell / Long.SIZE] |= cells[cell / Long.SIZE] & 1L << cell;
        }
        slices.removeIf(slice -> slice.period == PeriodFinder.OUTSIDE);
        return slices;
    }

    private static PatchSlice find(List<PatchSlice> slices, int period, int[] steps) {
        for (PatchSlice slice : slices) {
            if (slice.period == period && Arrays.equals(slice.partnerSteps, steps)) {
                return slice;
            }
        }
        slices.add(new PatchSlice(0, period, steps, CellBitmaps.empty()));
        return slices.getLast();
    }

    private static int[] stepsAt(Patch patch, int step, PatchPartners[] joins) {
        int[] steps = new int[joins.length];
        for (int join = 0; join < joins.length; join++) {
            steps[join] = joins[join].linker().stepAt(QueryPoints.timeOfStep(joins[join].join(), patch, step));
        }
        return steps;
    }

    private static int[] stepsAt(long time, PatchPartners[] joins) {
        int[] steps = new int[joins.length];
        for (int join = 0; join < joins.length; join++) {
            steps[join] = joins[join].linker().stepAt(time);
        }
        return steps;
    }
}
