package org.trixel.compute.match.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.trixel.job.join.TimeEligibility;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.time.TimeRange;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.Patch;

/**
 * The time half of a match: the distinct times of a join's partners in ascending order, searched for those that are
 * eligible for a driving time.
 */
public final class EligibleTimes {
    private final TimeEligibility eligibility;
    private final long[] times;

    /** Empty unless eligibility goes by bounds. */
    private final TimeRange[] bounds;

    /** Bounds may overlap or nest. These two never fall, so they can be searched: over the times up to each, and on. */
    private final long[] greatestEnds;

    private final long[] leastStarts;

    /** Times by their numbers; the end is excluded. */
    public record Span(int from, int to) {}

    /** Collects times in any order, repeated or not. A swath has millions, so they are kept unboxed. */
    public static final class Builder {
        /** As it is collected, sorted, and kept. */
        private static final long BYTES_PER_TIME = 32;

        private static final int TIMES_PER_CHARGE = 4096;

        private final TimeEligibility eligibility;
        private final LongStream.Builder times = LongStream.builder();
        private final Map<Long, TimeRange> bounds = new HashMap<>();
        private long count;

        public Builder(TimeEligibility eligibility) {
            this.eligibility = eligibility;
        }

        /** Only for eligibility that needs no bounds. */
        public void add(long time) {
            if (++count % TIMES_PER_CHARGE == 0) {
                MemoryAccount.current().raiseTo(MemoryUse.SEARCH, BYTES_PER_TIME * count);
                YieldPoint.offer();
            }
            times.add(time);
        }

        public void add(IngestUnit.Step step) {
            add(step.time());
            if (eligibility instanceof TimeEligibility.Bounds) {
                bounds.put(step.time(), step.bounds());
            }
        }

        /** Every step of a grid's patch, or the time of every cell of a swath's. */
        public void add(Patch patch) {
            add(patch, IntStream.range(0, patch.cellCount()));
        }

        /** Of a swath's patch, only these cells. */
        public void add(Patch patch, IntStream cells) {
            for (int step = 0; step < patch.stepCount(); step++) {
                switch (patch.unit(step)) {
                    case IngestUnit.Step ofGrid -> add(ofGrid);
                    case IngestUnit.Granule _ ->
                        IndexSorting.distinct(cells.mapToLong(cell -> patch.time(0, cell)))
                                .forEach(this::add);
                }
            }
        }

        public EligibleTimes build() {
            return new EligibleTimes(
                    eligibility, IndexSorting.distinct(times.build()).toArray(), bounds);
        }
    }

    public static EligibleTimes of(TimeEligibility eligibility, List<Patch> patches) {
        Builder builder = new Builder(eligibility);
        patches.forEach(builder::add);
        return builder.build();
    }

    private EligibleTimes(TimeEligibility eligibility, long[] times, Map<Long, TimeRange> boundsByTime) {
        this.eligibility = eligibility;
        this.times = times;
        bounds = Arrays.stream(times)
                .limit(boundsByTime.size())
                .mapToObj(boundsByTime::get)
                .toArray(TimeRange[]::new);
        greatestEnds = new long[bounds.length];
        leastStarts = new long[bounds.length];
        for (int up = 0, down = bounds.length - 1; down >= 0; up++, down--) {
            greatestEnds[up] = Math.max(bounds[up].end(), up == 0 ? Long.MIN_VALUE : greatestEnds[up - 1]);
            leastStarts[down] = Math.min(bounds[down].start(), up == 0 ? Long.MAX_VALUE : leastStarts[down + 1]);
        }
    }

    public int size() {
        return times.length;
    }

    public long time(int number) {
        return times[number];
    }

    public TimeRange bounds(int number) {
        return bounds[number];
    }

    /** The number of a time, which must be one of these. */
    public int numberOf(long time) {
        return Arrays.binarySearch(times, time);
    }

    /** The spans of the times that are eligible for a driving time: ascending, and none of them empty. */
    public List<Span> eligible(long drivingTime) {
        return switch (eligibility) {
            case TimeEligibility.Always _ -> span(0, times.length);
            case TimeEligibility.Within within ->
                span(first(times, within.earliest(drivingTime)), first(times, within.latest(drivingTime) + 1));
            case TimeEligibility.Bounds _ -> holding(drivingTime);
        };
    }

    /** The closest eligible time alone, if there is one; of two, the earlier. */
    public List<Span> closest(long drivingTime) {
        int after = first(times, drivingTime);
        int best = -1;
        for (Span span : eligible(drivingTime)) {
            for (int side = after - 1; side <= after; side++) {
                int number = Math.clamp(side, span.from, span.to - 1);
                if (best < 0
                        || eligibility.distance(drivingTime, times[number])
                                < eligibility.distance(drivingTime, times[best])) {
                    best = number;
                }
            }
        }
        return best < 0 ? List.of() : span(best, best + 1);
    }

    private List<Span> holding(long time) {
        List<Span> spans = new ArrayList<>();
        int end = first(leastStarts, time + 1);
        for (int number = first(greatestEnds, time + 1); number < end; number++) {
            if (bounds[number].contains(time)) {
                boolean continues = !spans.isEmpty() && spans.getLast().to == number;
                spans.add(new Span(continues ? spans.removeLast().from : number, number + 1));
            }
        }
        return spans;
    }

    private static List<Span> span(int from, int to) {
        return from < to ? List.of(new Span(from, to)) : List.of();
    }

    private static int first(long[] ascending, long atLeast) {
        return IndexSorting.firstAtLeast(ascending, 0, ascending.length, atLeast);
    }
}
