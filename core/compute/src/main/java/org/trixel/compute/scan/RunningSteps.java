package org.trixel.compute.scan;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.Patch;

/** The steps of a tile that running values must pass through, in order of time, and those at which they restart. */
public final class RunningSteps {
    /** Steps of one patch, between which the tile has no other. Ingests may have interleaved their steps. */
    public record Run(Patch patch, int first, int end) {}

    private final List<Patch> patches;
    private final long[] stamps;

    /** For each stamp, its period between restarts. */
    private final int[] restartPeriods;

    public RunningSteps(List<Patch> patches, PeriodFinder periods) {
        this.patches = patches;
        Map<Long, Integer> found = new TreeMap<>();
        for (Patch patch : patches) {
            YieldPoint.offer();
            for (int step = 0; step < patch.stepCount(); step++) {
                if (!found.containsKey(patch.time(step, 0))) {
                    found.put(patch.time(step, 0), periods.restartPeriodOf(patch, step));
                }
            }
        }
        found.values().removeIf(period -> period == PeriodFinder.OUTSIDE);
        stamps = Longs.toArray(found.keySet());
        restartPeriods = Ints.toArray(found.values());
    }

    public boolean isEmpty() {
        return stamps.length == 0;
    }

    /** Between restarts. */
    public int lastPeriod() {
        return restartPeriods[stamps.length - 1];
    }

    /** @param periodBefore that of the last step before the tile */
    public boolean restartsAt(long stamp, int periodBefore) {
        int at = Arrays.binarySearch(stamps, stamp);
        return restartPeriods[at] != (at == 0 ? periodBefore : restartPeriods[at - 1]);
    }

    /** In order of their first steps, which gives each cell its steps in order of time. */
    public List<Run> runs() {
        List<Run> runs = new ArrayList<>();
        for (Patch patch : patches) {
            YieldPoint.offer();
            for (int first = 0, end = 1; first < patch.stepCount(); first = end++) {
                int at = Arrays.binarySearch(stamps, patch.time(first, 0));
                if (at >= 0) {
                    while (end < patch.stepCount() && ++at < stamps.length && stamps[at] == patch.time(end, 0)) {
                        end++;
                    }
                    runs.add(new Run(patch, first, end));
                }
            }
        }
        runs.sort(Comparator.comparingLong(run -> run.patch.time(run.first, 0)));
        return runs;
    }
}
