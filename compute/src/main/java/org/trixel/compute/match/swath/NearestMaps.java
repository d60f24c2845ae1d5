package org.trixel.compute.match.swath;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.match.search.SweepSearch;
import org.trixel.compute.match.search.VicinitySearch;
import org.trixel.job.join.Eligibility;
import org.trixel.job.join.Join;
import org.trixel.mesh.Box;
import org.trixel.mesh.Cover;
import org.trixel.model.time.TimeRange;
import org.trixel.storage.piece.Patch;
import org.trixel.storage.piece.PointBuffer;
import org.trixel.storage.piece.PointPatch;

/**
 * Gives the {@link JoinMap} of each patch of a swath, among one tile's patches of another swath. A map is of all the
 * patch's cells, whatever the job's time and region, so that other jobs can use it.
 */
public final class NearestMaps {
    private static final int MOST_NEAR = 256;

    private final Eligibility.Within within;
    private final long millimetres;

    /** By their first time, which is in {@link #starts}. */
    private final List<PointPatch> patches;

    private final long[] starts;

    /** For each patch, the latest end of it and those before it. */
    private final long[] ends;

    private final JoinMaps kept;
    private final Supplier<SweepSearch> sweep;
    private final Supplier<SwathNearest> general;

    public NearestMaps(Join join, long millimetres, List<Patch> partners) {
        this.within = (Eligibility.Within) join.eligibility();
        this.millimetres = millimetres;
        patches = partners.stream()
                .map(PointPatch.class::cast)
                .sorted(Comparator.comparingLong(patch -> patch.times().start()))
                .toList();
        starts = patches.stream().mapToLong(patch -> patch.times().start()).toArray();
        ends = new long[starts.length];
        Arrays.setAll(ends, i -> Math.max(patches.get(i).times().end(), i == 0 ? Long.MIN_VALUE : ends[i - 1]));
        kept = new JoinMaps(within, millimetres);
        sweep = Suppliers.memoize(() -> new SweepSearch(within, millimetres));
        general = Suppliers.memoize(() -> new SwathNearest(join, millimetres, partners));
    }

    /** All that may hold a partner of one of its cells, or null if there are too many. Reads no cell. */
    public @Nullable List<PointPatch> patchesNear(PointPatch driver) {
        TimeRange eligible = eligible(driver);
        int from = firstAbove(ends, eligible.start());
        int to = firstAbove(starts, eligible.end() - 1);
        if (to - from > MOST_NEAR + driver.cellCount()) {
            return null;
        }
        Box reached = Cover.around(driver.extent(), millimetres);
        List<PointPatch> near = new ArrayList<>();
        for (int i = from; i < to; i++) {
            PointPatch patch = patches.get(i);
            if (patch.extent().overlaps(reached) && patch.times().overlaps(eligible)) {
                near.add(patch);
            }
        }
        return near.size() > MOST_NEAR ? null : near;
    }

    /** Null if the partners lie in too many of the patches. */
    public @Nullable JoinMap mapOf(PointPatch driver, PointBuffer points, List<PointPatch> near) {
        return kept.of(driver, near, () -> JoinMap.of(search(driver, points, near), driver.cellCount(), near.size()));
    }

    private int[] search(PointPatch driver, PointBuffer points, List<PointPatch> near) {
        if (near.isEmpty()) {
            int[] none = new int[driver.cellCount()];
            Arrays.fill(none, VicinitySearch.NONE);
            return none;
        }
        int[] found = sweep.get().search(driver, points, near, eligible(driver));
        if (found == null) {
            found = general.get().searchVicinity(driver, near, eligible(driver));
        }
        int signs = 0;
        for (int cell = 0, count = driver.cellCount(); cell < count; cell++) {
            signs |= found[cell] - VicinitySearch.NONE;
        }
        if (signs < 0) {
            general.get().settle(driver, near, found);
        }
        return found;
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
