package org.trixel.compute.cell;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.trixel.compute.state.LongIndex;
import org.trixel.job.join.TimeEligibility;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.GridPatch;
import org.trixel.piece.Patch;

/**
 * The time half of the {@code cell} match: numbers the steps that a tile has of a partner grid in order of time, and
 * finds the closest eligible step for a driving time. Not thread-safe.
 */
public final class PartnerSteps {
    public static final int NONE = -1;

    private final TimeEligibility eligibility;
    private final long[] times;
    private final TimeRange[] bounds;
    private int lastFound;

    public PartnerSteps(TimeEligibility eligibility, List<Patch> patches) {
        this.eligibility = eligibility;
        LongIndex seen = new LongIndex();
        List<IngestUnit.Step> steps = new ArrayList<>();
        Set<long[]> lists = Sets.newIdentityHashSet();
        for (Patch patch : patches) {
            boolean isNew = !(patch instanceof GridPatch grid) || lists.add(grid.stepTimes());
            for (int step = 0; isNew && step < patch.stepCount(); step++) {
                IngestUnit.Step unit = (IngestUnit.Step) patch.unit(step);
                if (seen.add(unit.time()) == steps.size()) {
                    steps.add(unit);
                }
            }
        }
        steps.sort(Comparator.comparingLong(IngestUnit.Step::time));
        times = steps.stream().mapToLong(IngestUnit.Step::time).toArray();
        bounds = steps.stream().map(IngestUnit.Step::bounds).toArray(TimeRange[]::new);
    }

    public long timeOf(int step) {
        return times[step];
    }

    public int count() {
        return times.length;
    }

    /** Of the times of a patch that it was given. */
    public int[] numbersOf(long[] stamps) {
        int[] numbers = new int[stamps.length];
        for (int step = 0, at = -1; step < numbers.length; step++) {
            at = numbers[step] = numberOf(stamps[step], at + 1);
        }
        return numbers;
    }

    int numberOf(long time, int guess) {
        return guess < times.length && times[guess] == time ? guess : Arrays.binarySearch(times, time);
    }

    /** The closest eligible step, the earlier of two, or {@link #NONE}. */
    public int closestTo(long time) {
        int next = firstAfter(time);
        int before = firstEligible(time, next - 1, -1);
        int after = firstEligible(time, next, 1);
        if (before == NONE || after == NONE) {
            return Math.max(before, after);
        }
        return eligibility.distance(time, times[before]) <= eligibility.distance(time, times[after]) ? before : after;
    }

    /** All eligible steps, in no order, or any {@code max} of them. */
    public int[] eligibleFor(long time, int max) {
        int next = firstAfter(time);
        return IntStream.concat(eligibleFrom(time, next - 1, -1), eligibleFrom(time, next, 1))
                .limit(max)
                .toArray();
    }

    private IntStream eligibleFrom(long time, int from, int direction) {
        return IntStream.iterate(
                firstEligible(time, from, direction),
                step -> step != NONE,
                step -> firstEligible(time, step + direction, direction));
    }

    private int firstAfter(long time) {
        // Steps are mostly asked for one after the other.
        int guess = lastFound + 1;
        if (guess < times.length && times[guess - 1] <= time && time < times[guess]) {
            lastFound = guess;
        } else {
            int found = Arrays.binarySearch(times, time);
            lastFound = found >= 0 ? found + 1 : -found - 1;
        }
        return lastFound;
    }

    private int firstEligible(long time, int from, int direction) {
        for (int step = from; step >= 0 && step < times.length; step += direction) {
            if (eligibility.admits(time, times[step], bounds[step])) {
                return step;
            }
            // Only bounds can admit a step that lies beyond one that they refuse.
            if (!(eligibility instanceof TimeEligibility.Bounds)) {
                break;
            }
        }
        return NONE;
    }
}
