package org.trixel.job.group;

import java.util.Optional;
import org.trixel.model.result.ResultAxis;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;

/**
 * Grouping by {@code hour_of_day}, {@code day_of_year} or {@code month_of_year}, as for a climatology. The result has
 * all periods of the cycle, whatever the job's time range.
 */
public record CyclicPeriods(Kind kind, Calendar calendar, TimeRange range) implements TimeGroups {
    public enum Kind {
        HOUR_OF_DAY(CalendarStep.HOUR, 0, 24),
        DAY_OF_YEAR(CalendarStep.DAY, 1, 366),
        MONTH_OF_YEAR(CalendarStep.MONTH, 1, 12);

        private final CalendarStep step;
        private final int firstLabel;
        private final int length;

        Kind(CalendarStep step, int firstLabel, int length) {
            this.step = step;
            this.firstLabel = firstLabel;
            this.length = length;
        }
    }

    @Override
    public int count() {
        return kind.length;
    }

    @Override
    public int periodOf(long time) {
        return kind == Kind.DAY_OF_YEAR
                ? calendar.dayOfYear(time) - 1
                : Math.floorMod(kind.step.numberOf(time, calendar), kind.length);
    }

    @Override
    public TimeRange stretchAround(long time) {
        return kind.step.around(time, calendar);
    }

    @Override
    public TimeRange span(int first, int end) {
        return range;
    }

    @Override
    public boolean touches(TimeRange times, int first, int end) {
        TimeRange shared = times.intersection(range);
        for (long time = shared.start();
                time < shared.end();
                time = stretchAround(time).end()) {
            int period = periodOf(time);
            if (period >= first && period < end) {
                return true;
            }
        }
        return false;
    }

    @Override
    public Optional<ResultAxis> axis() {
        return Optional.of(new ResultAxis.Cycle(dimension().orElseThrow(), kind.firstLabel, kind.length));
    }
}
