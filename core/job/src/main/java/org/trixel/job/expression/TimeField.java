package org.trixel.job.expression;

import java.time.Month;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.trixel.model.time.Calendar;

/** A number that a formula can read off the driving cell's time, in its dataset's calendar. */
public enum TimeField {
    YEAR,
    MONTH,
    DAY,
    HOUR,
    MINUTE,
    DAY_OF_YEAR,
    DAYS_IN_MONTH,
    /** What {@code days_in_month} stands for in a {@code noleap} dataset. No formula names it. */
    DAYS_IN_NOLEAP_MONTH,
    /** The day of the year, less 1 from 29 February on in a year of 366 days. */
    DAY_OF_365,
    /** Days since 1970-01-01. */
    TIME;

    private static final int LEAP_DAY_OF_YEAR = 60;
    private static final long MINUTE_MILLIS = 60_000;

    static Optional<TimeField> named(String name) {
        return Stream.of(values())
                .filter(field -> field != DAYS_IN_NOLEAP_MONTH && field.label().equals(name))
                .findFirst();
    }

    /** As a formula writes it. */
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    public double of(long time, Calendar calendar) {
        return switch (this) {
            case YEAR -> calendar.dateOf(time).year();
            case MONTH -> calendar.dateOf(time).month();
            case DAY -> calendar.dateOf(time).day();
            case HOUR -> Math.floorMod(Math.floorDiv(time, Calendar.HOUR_MILLIS), 24);
            case MINUTE -> Math.floorMod(Math.floorDiv(time, MINUTE_MILLIS), 60);
            case DAY_OF_YEAR -> calendar.dayOfYear(time);
            case DAYS_IN_MONTH -> {
                Calendar.Date date = calendar.dateOf(time);
                yield calendar.daysIn(date.year(), date.month());
            }
            case DAYS_IN_NOLEAP_MONTH -> Month.of(calendar.dateOf(time).month()).minLength();
            case DAY_OF_365 -> {
                int day = calendar.dayOfYear(time);
                boolean isLeapYear = calendar.daysIn(calendar.dateOf(time).year(), 2) == 29;
                yield isLeapYear && day >= LEAP_DAY_OF_YEAR ? day - 1 : day;
            }
            case TIME -> (double) time / Calendar.DAY_MILLIS;
        };
    }
}
