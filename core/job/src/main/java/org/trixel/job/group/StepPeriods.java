package org.trixel.job.group;

import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalLong;
import org.trixel.model.result.ResultAxis;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;

/**
 * Grouping by {@code step}: a period for each step that the driver has stored in the job's range. The steps depend on
 * the snapshot, so a job that is only bound has none yet. Unlike other periods, these take and give stamps, and not
 * the times that a {@link StampRule} makes of them.
 *
 * @param stamps ascending
 * @param bounds the start and the end of each step in turn
 * @param longestSpan in milliseconds, of any step with its bounds
 */
public record StepPeriods(long[] stamps, long[] bounds, long longestSpan, Calendar calendar, TimeRange range)
        implements TimeGroups {
    public StepPeriods {
        checkCount(stamps.length);
    }

    /** Refuses more steps than a result's axis may have. */
    public static void checkCount(long steps) {
        ResultLimits.checkAxis("time", steps);
    }

    @Override
    public int count() {
        return stamps.length;
    }

    /** Negative if the stamp is not one of its steps'. */
    @Override
    public int periodOf(long stamp) {
        return Arrays.binarySearch(stamps, stamp);
    }

    @Override
    public TimeRange stretchAround(long time) {
        return new TimeRange(time, time + 1);
    }

    @Override
    public TimeRange span(int first, int end) {
        return new TimeRange(stamps[first], stamps[end - 1] + 1);
    }

    @Override
    public Optional<ResultAxis> axis() {
        return Optional.of(
                new ResultAxis.Time(calendar, stamps, OptionalLong.empty(), longestSpan > 1 ? bounds : new long[0]));
    }
}
