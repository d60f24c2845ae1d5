package org.trixel.job.group;

import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalLong;
import org.trixel.model.dataset.Schema;
import org.trixel.model.result.ResultAxis;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.NoleapTime;
import org.trixel.model.time.TimeRange;

/**
 * Grouping by a length of time, such as {@code 5d}: periods of that length, counted from the start of the job's range.
 *
 * @param passesLeapDays whether a 29 February adds nothing to the length of the period that it lies in or follows
 */
public record FixedPeriods(long millis, Calendar calendar, TimeRange range, boolean passesLeapDays)
        implements TimeGroups {
    public FixedPeriods {
        ResultLimits.checkAxis("time", Math.ceilDiv(range.end() - range.start(), millis));
    }

    /** Periods that make up whole days are the same in a {@code noleap} dataset, and those of a 29 February stay empty. */
    static FixedPeriods of(long millis, Schema driver, TimeRange range) {
        boolean makeWholeDays = Calendar.DAY_MILLIS % millis == 0 && range.start() % millis == 0;
        return new FixedPeriods(millis, driver.calendar(), range, driver.isNoleap() && !makeWholeDays);
    }

    /** Whether one of its periods would start at a time, if they went on. */
    public boolean isInStepWith(long time) {
        return sinceStart(time) % millis == 0;
    }

    private long sinceStart(long time) {
        return passesLeapDays ? NoleapTime.between(range.start(), time) : time - range.start();
    }

    @Override
    public int count() {
        return periodOf(range.end() - 1) + 1;
    }

    @Override
    public int periodOf(long time) {
        boolean followsItsPeriod = passesLeapDays && NoleapTime.lacks(time);
        return (int) ((sinceStart(time) - (followsItsPeriod && sinceStart(time) > 0 ? 1 : 0)) / millis);
    }

    @Override
    public TimeRange stretchAround(long time) {
        int period = periodOf(time);
        return new TimeRange(startOf(period), startOf(period + 1));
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
        return passesLeapDays && period != 0
                ? NoleapTime.plus(range.start(), period * millis)
                : range.start() + period * millis;
    }
}
