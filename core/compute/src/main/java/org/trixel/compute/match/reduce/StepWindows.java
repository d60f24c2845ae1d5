package org.trixel.compute.match.reduce;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.trixel.job.join.Join;
import org.trixel.job.join.TimeEligibility;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.Patch;

/**
 * The times that are eligible for each of a driving grid's steps. The ends of these windows cut time into stretches,
 * and no step can tell two partners of one stretch apart. So a {@link TrixelSummary} of a swath needs only a total for
 * each stretch, and not one for each of the swath's own times.
 */
public final class StepWindows {
    /** They are listed in each request for summaries. This allows for a step every minute of a bucket. */
    public static final int MAX_STEPS = 8192;

    /** Where each stretch starts, ascending. */
    private final long[] starts;

    private final boolean[] isInAWindow;

    /** @param steps their times, ascending */
    public StepWindows(TimeEligibility.Within within, List<Long> steps) {
        starts = steps.stream()
                .flatMapToLong(step -> LongStream.of(within.earliest(step), within.latest(step) + 1))
                .sorted()
                .distinct()
                .toArray();
        isInAWindow = new boolean[starts.length];
        int stretch = 0;
        for (long step : steps) {
            for (stretch = Math.max(stretch, stretchOf(within.earliest(step)));
                    starts[stretch] <= within.latest(step);
                    stretch++) {
                isInAWindow[stretch] = true;
            }
        }
    }

    /** Whether the join's partners are reduced by windows, if a grid drives it. */
    public static boolean suit(Join join) {
        return join.dataset().schema().geometry() instanceof Geometry.Swath
                && join.eligibility() instanceof TimeEligibility.Within;
    }

    /**
     * Returns the ascending times of the driving steps in a range. Empty unless a grid of not too many steps is joined
     * with a swath.
     */
    public static Optional<List<Long>> stepsOf(Join join, List<Patch> driving, TimeRange range) {
        if (!suit(join)) {
            return Optional.empty();
        }
        SortedSet<Long> times = new TreeSet<>();
        for (Patch patch : driving) {
            for (int step = 0; step < patch.stepCount(); step++) {
                if (!(patch.unit(step) instanceof IngestUnit.Step ofGrid)) {
                    return Optional.empty();
                }
                if (range.contains(ofGrid.time()) && times.add(ofGrid.time()) && times.size() > MAX_STEPS) {
                    return Optional.empty();
                }
            }
        }
        return Optional.of(List.copyOf(times));
    }

    /** Whether a partner at this time is eligible for some step. */
    boolean admits(long time) {
        int stretch = stretchOf(time);
        return stretch >= 0 && isInAWindow[stretch];
    }

    /** A time that is eligible for the same steps as this one, which must be admitted. */
    long startOfStretch(long time) {
        return starts[stretchOf(time)];
    }

    private int stretchOf(long time) {
        int found = Arrays.binarySearch(starts, time);
        return found >= 0 ? found : -found - 2;
    }
}
