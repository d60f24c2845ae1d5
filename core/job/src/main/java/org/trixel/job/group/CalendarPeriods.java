package org.trixel.job.group;

import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalLong;
import org.trixel.model.result.ResultAxis;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;

/**
 * Grouping by {@code hour}, {@code day}, {@code month}, {@code season} or {@code year}: one period for each that
 * overlaps the job's time range.
 */
public final class CalendarPeriods implements TimeGroups {
    private final CalendarStep step;
    private final Calendar calendar;
    private final TimeRange range;
    private final long firstNumber;
    private final int count;

    CalendarPeriods(CalendarStep step, Calendar calendar, TimeRange range) {
        this.step = step;
        this.calendar = calendar;
        this.range = range;
        this.firstNumber = step.numberOf(range.start(), calendar);
        this.count = ResultLimits.checkAxis("time", step.numberOf(range.end() - 1, calendar) - firstNumber + 1);
    }

    @Override
    public TimeRange range() {
        return range;
    }

    @Override
    public int count() {
        return count;
    }

    @Override
    public int periodOf(long time) {
        return (int) (step.numberOf(time, calendar) - firstNumber);
    }

    @Override
    public TimeRange stretchAround(long time) {
        return step.around(time, calendar);
    }

    @Override
    public TimeRange span(int first, int end) {
        return new TimeRange(startOf(first), startOf(end)).intersection(range);
    }

    @Override
    public Optional<ResultAxis> axis() {
        long[] starts = new long[count];
        Arrays.setAll(starts, this::startOf);
        return Optional.of(new ResultAxis.Time(calendar, starts, OptionalLong.of(startOf(count))));
    }

    CalendarStep step() {
        return step;
    }

    /** The number that {@link CalendarStep} gives to period 0. */
    long firstNumber() {
        return firstNumber;
    }

    private long startOf(int period) {
        return step.startOf(firstNumber + period, calendar);
    }
}
