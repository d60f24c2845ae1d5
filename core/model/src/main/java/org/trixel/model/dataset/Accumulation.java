package org.trixel.model.dataset;

import static com.google.common.base.Preconditions.checkArgument;
import static org.trixel.model.time.Calendar.DAY_MILLIS;

import org.trixel.model.time.Calendar;
import org.trixel.model.time.Durations;
import org.trixel.model.time.TimeRange;

/**
 * The accumulation period of a dataset whose values are sums over time, such as six-hourly rainfall. Sums over
 * different lengths are not one series, so a file is refused unless this {@link #admits} the bounds of each of its
 * steps.
 */
public record Accumulation(long millis) {
    private static final double MEAN_MONTH_MILLIS = 365.25 * DAY_MILLIS / 12;
    private static final long MAX_CALENDAR_SLACK_MILLIS = 3 * DAY_MILLIS;

    /** Bounds that a file keeps as fractions of a day are not exact. */
    private static final long MAX_ROUNDING_MILLIS = 60_000;

    public Accumulation {
        checkArgument(millis > 0, "An accumulation cannot last %s ms", millis);
    }

    /** Whether a step has this length, or differs from it only as the calendar makes such periods differ. */
    public boolean admits(TimeRange bounds, Calendar calendar) {
        long length = bounds.length();
        return isAbout(length)
                || (months(millis) > 0 && months(millis) == months(length))
                || (isAbout(length - DAY_MILLIS) && holdsLeapDay(bounds, calendar))
                || isRestOfMonth(bounds, calendar);
    }

    /** As in {@code 6h} or {@code 1 month}. */
    public static String describe(long millis) {
        long months = months(millis);
        return months == 0 ? Durations.format(millis) : months + (months == 1 ? " month" : " months");
    }

    @Override
    public String toString() {
        return describe(millis);
    }

    private boolean isAbout(long length) {
        return Math.abs(length - millis) <= Math.min(MAX_ROUNDING_MILLIS, millis / 100);
    }

    /** Zero unless the length is close to a whole number of months. */
    private static long months(long length) {
        long months = Math.round(length / MEAN_MONTH_MILLIS);
        return Math.abs(length - months * MEAN_MONTH_MILLIS) <= MAX_CALENDAR_SLACK_MILLIS ? months : 0;
    }

    /** A pentad is a day longer then, and so is any step of a {@code noleap} file, which passes over that day. */
    private static boolean holdsLeapDay(TimeRange bounds, Calendar calendar) {
        int year = calendar.dateOf(bounds.end()).year();
        if (!calendar.has(year, 2, 29)) {
            return false;
        }
        long start = calendar.startOf(year, 2, 29);
        return bounds.contains(new TimeRange(start, start + DAY_MILLIS));
    }

    /** The last pentad or dekad of a month, or the last eight-day period of a year, has the days that are left. */
    private boolean isRestOfMonth(TimeRange bounds, Calendar calendar) {
        return Math.min(millis, bounds.length()) >= MAX_CALENDAR_SLACK_MILLIS
                && Math.abs(bounds.length() - millis) <= MAX_CALENDAR_SLACK_MILLIS
                && calendar.dateOf(bounds.end()).day() == 1
                && bounds.end() % DAY_MILLIS == 0;
    }
}
