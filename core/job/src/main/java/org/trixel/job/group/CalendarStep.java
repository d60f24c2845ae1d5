package org.trixel.job.group;

import java.util.OptionalLong;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;

/**
 * A unit of calendar time by which a job may group. The periods of each unit are numbered consecutively through all
 * time, so that a time's group is its period's number less that of the job's first.
 */
enum CalendarStep {
    HOUR,
    DAY,
    MONTH,
    /** Three months from 1 December, March, June or September. */
    SEASON,
    YEAR;

    long numberOf(long time, Calendar calendar) {
        return switch (this) {
            case HOUR -> Math.floorDiv(time, Calendar.HOUR_MILLIS);
            case DAY -> Math.floorDiv(time, Calendar.DAY_MILLIS);
            case MONTH -> {
                Calendar.Date date = calendar.dateOf(time);
                yield date.year() * 12L + date.month() - 1;
            }
            case SEASON -> Math.floorDiv(MONTH.numberOf(time, calendar) + 1, 3);
            case YEAR -> calendar.dateOf(time).year();
        };
    }

    long startOf(long number, Calendar calendar) {
        return switch (this) {
            case HOUR -> number * Calendar.HOUR_MILLIS;
            case DAY -> number * Calendar.DAY_MILLIS;
            case MONTH -> calendar.startOf((int) Math.floorDiv(number, 12), Math.floorMod(number, 12) + 1, 1);
            case SEASON -> MONTH.startOf(3 * number - 1, calendar);
            case YEAR -> calendar.startOf((int) number, 1, 1);
        };
    }

    TimeRange around(long time, Calendar calendar) {
        long number = numberOf(time, calendar);
        return new TimeRange(startOf(number, calendar), startOf(number + 1, calendar));
    }

    /** Empty if its length varies. */
    OptionalLong millis() {
        return switch (this) {
            case HOUR -> OptionalLong.of(Calendar.HOUR_MILLIS);
            case DAY -> OptionalLong.of(Calendar.DAY_MILLIS);
            case MONTH, SEASON, YEAR -> OptionalLong.empty();
        };
    }
}
