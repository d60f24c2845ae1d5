package org.trixel.compute.match.swath;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trixel.job.join.TimeEligibility;
import org.trixel.mesh.Box;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.Patch;
import org.trixel.piece.PointPatch;

/**
 * The coarse filter of a join between two swaths: finds the partner's patches that are near a driving patch in space
 * and time, from their headers alone.
 */
public final class NearPatches {
    private static final int MAX_NEAR = 256;

    private final TimeEligibility.Within within;
    private final long millimetres;

    /** By their first time, which is in {@link #starts}. */
    private final List<PointPatch> patches;

    private final long[] starts;

    /** For each patch, the latest end of it and those before it. */
    private final long[] ends;

    NearPatches(TimeEligibility.Within within, long millimetres, List<Patch> partners) {
        this.within = within;
        this.millimetres = millimetres;
        patches = partners.stream()
                .map(PointPatch.class::cast)
                .sorted(Comparator.comparingLong(patch -> patch.times().start()))
                .toList();
        starts = patches.stream().mapToLong(patch -> patch.times().start()).toArray();
        ends = new long[starts.length];
        Arrays.setAll(ends, i -> Math.max(patches.get(i).times().end(), i == 0 ? Long.MIN_VALUE : ends[i - 1]));
    }

    /**
     * The patches that may hold a partner of any of the driving patch's cells, or null if there are too many. Reads no
     * cell.
     */
    public @Nullable List<PointPatch> of(PointPatch driver) {
        TimeRange eligible = eligible(driver);
        int from = firstAbove(ends, eligible.start());
        int to = firstAbove(starts, eligible.end() - 1);
        if (to - from > MAX_NEAR + driver.cellCount()) {
            return null;
        }
        Box reached = TrixelCover.around(driver.extent(), millimetres);
        List<PointPatch> near = new ArrayList<>();
        for (int i = from; i < to; i++) {
            PointPatch patch = patches.get(i);
            if (patch.extent().overlaps(reached) && patch.times().overlaps(eligible)) {
                near.add(patch);
            }
        }
        return near.size() > MAX_NEAR ? null : near;
    }

    /** Holds the time of every partner. */
    public TimeRange eligible(PointPatch driver) {
        return new TimeRange(
                within.earliest(driver.times().start()),
                within.latest(driver.times().end() - 1) + 1);
    }

    private static int firstAbove(long[] rising, long limit) {
        int low = 0;
        for (int high = rising.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (rising[middle] > limit) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
