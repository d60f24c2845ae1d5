package org.trixel.job.group;

import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalLong;
import org.trixel.model.result.ResultAxis;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;

/** Grouping by a length of time, such as {@code 5d}: periods of that length, counted from the start of the job's range. */
public record FixedPeriods(long millis, Calendar calendar, TimeRange range) implements TimeGroups {
    public FixedPeriods {
        ResultLimits.checkAxis("time", Math.ceilDiv(range.end() - range.start(), millis));
    }

    @Override
    public int count() {
        return periodOf(range.end() - 1) + 1;
    }

    @Override
    public int periodOf(long time) {
        return (int) ((time - range.start()) / millis);
    }

    @Override
    public TimeRange stretchAround(long time) {
        long start = startOf(periodOf(time));
        return new TimeRange(start, start + millis);
    }

    @Override
    public TimeRange span(int first, int end) {
        return new TimeRange(startOf(first), startOf(end)).intersection(range);
    }

    @Override
    public Optional<ResultAxis> axis() {
        long[] starts = new long[count()];
        Arrays.setAll(starts, this::startOf);
        return Optional.of(new ResultAxis.Time(calendar, starts, OptionalLong.of(startOf(starts.length))));
    }

    private long startOf(int period) {
        return range.start() + period * millis;
    }
}
