package org.trixel.model.time;

import static org.trixel.model.time.Calendar.DAY_MILLIS;
import static org.trixel.model.time.Calendar.STANDARD;

import java.time.Year;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The evenly running scale of the {@code noleap} calendar: milliseconds since 1970, in years of 365 days. Its datasets
 * store the same dates of the {@link Calendar#STANDARD} calendar, so lengths of time are measured here.
 */
public final class NoleapTime {
    public static final String CF_NAME = "noleap";

    /** The attribute by which a result's times say that their standard dates stand for those of another calendar. */
    public static final String SOURCE_CALENDAR = "source_calendar";

    private static final long YEAR_MILLIS = 365 * DAY_MILLIS;
    private static final int COMMON_YEAR = 1970;

    private NoleapTime() {}

    /** All of a 29 February gives the start of 1 March. */
    public static long fromStandard(long time) {
        Calendar.Date date = STANDARD.dateOf(time);
        long year = ((long) date.year() - COMMON_YEAR) * YEAR_MILLIS;
        return isLeapDay(date)
                ? year + STANDARD.startOf(COMMON_YEAR, 3, 1)
                : year + STANDARD.startOf(COMMON_YEAR, date.month(), date.day()) + Math.floorMod(time, DAY_MILLIS);
    }

    public static long toStandard(long time) {
        int year = COMMON_YEAR + (int) Math.floorDiv(time, YEAR_MILLIS);
        Calendar.Date date = STANDARD.dateOf(Math.floorMod(time, YEAR_MILLIS));
        return STANDARD.startOf(year, date.month(), date.day()) + Math.floorMod(time, DAY_MILLIS);
    }

    /** The standard time that is so much later than another, without counting any 29 February. */
    public static long plus(long time, long millis) {
        return toStandard(fromStandard(time) + millis);
    }

    /** How much later one standard time is than another, likewise. */
    public static long between(long from, long to) {
        return fromStandard(to) - fromStandard(from);
    }

    /** Whether a standard time lies in a 29 February. */
    public static boolean lacks(long time) {
        return isLeapDay(STANDARD.dateOf(time));
    }

    /** Each 29 February that overlaps some standard times. */
    public static Stream<TimeRange> leapDaysIn(TimeRange times) {
        return IntStream.rangeClosed(
                        STANDARD.dateOf(times.start()).year(),
                        STANDARD.dateOf(times.end()).year())
                .filter(Year::isLeap)
                .mapToObj(year -> new TimeRange(STANDARD.startOf(year, 2, 29), STANDARD.startOf(year, 3, 1)))
                .filter(times::overlaps);
    }

    private static boolean isLeapDay(Calendar.Date date) {
        return date.month() == 2 && date.day() == 29;
    }
}
