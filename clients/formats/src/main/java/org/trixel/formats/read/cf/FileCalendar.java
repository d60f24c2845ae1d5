package org.trixel.formats.read.cf;

import java.util.Locale;
import java.util.OptionalLong;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.NoleapTime;
import org.trixel.model.time.TimeRange;

/**
 * The CF calendars that a file may use, each with the conversion of its times to the {@link Calendar} that a dataset
 * keeps.
 */
enum FileCalendar {
    /** Julian until 4 October 1582, and Gregorian from the next day, 15 October. */
    STANDARD(Calendar.STANDARD),
    PROLEPTIC(Calendar.STANDARD),
    JULIAN(Calendar.STANDARD),
    NOLEAP(Calendar.STANDARD),
    ALL_LEAP(Calendar.ALL_LEAP),
    DAY_360(Calendar.DAY_360);

    private static final long YEAR_MILLIS = 365 * Calendar.DAY_MILLIS;
    private static final int COMMON_YEAR = 1970;

    /** Between these two, Julian and Gregorian leap days agree. */
    private static final TimeRange AGREEING =
            new TimeRange(Calendar.STANDARD.startOf(1900, 3, 1), Calendar.STANDARD.startOf(2100, 1, 1));

    /** How much later a Julian date of those years comes than the same Gregorian one. */
    private static final long JULIAN_LAG_MILLIS = 13 * Calendar.DAY_MILLIS;

    private final Calendar kept;

    FileCalendar(Calendar kept) {
        this.kept = kept;
    }

    static FileCalendar named(String name) {
        return switch (name.toLowerCase(Locale.ROOT)) {
            case "", "standard", "gregorian" -> STANDARD;
            case "proleptic_gregorian" -> PROLEPTIC;
            case "julian" -> JULIAN;
            case "noleap", "365_day" -> NOLEAP;
            case "all_leap", "366_day" -> ALL_LEAP;
            case "360_day" -> DAY_360;
            default ->
                throw new UnreadableFile(
                        "the calendar '%s' is not one of standard, proleptic_gregorian, julian, noleap, all_leap and"
                                + " 360_day. Convert the times to one of those",
                        name);
        };
    }

    Calendar kept() {
        return kept;
    }

    /** Milliseconds on this calendar's own evenly running scale, or empty if it has no such date. */
    OptionalLong startOf(int year, int month, int day) {
        if (this == JULIAN) {
            return instantOfJulian(year, month, day).stream()
                    .map(instant -> instant - JULIAN_LAG_MILLIS)
                    .findAny();
        }
        long date = year * 10_000L + month * 100L + day;
        if (this == STANDARD && date < 1582_10_15) {
            return date > 1582_10_04 ? OptionalLong.empty() : instantOfJulian(year, month, day);
        }
        if (!kept.has(this == NOLEAP ? COMMON_YEAR : year, month, day)) {
            return OptionalLong.empty();
        }
        return OptionalLong.of(
                this == NOLEAP
                        ? (year - COMMON_YEAR) * YEAR_MILLIS + kept.startOf(COMMON_YEAR, month, day)
                        : kept.startOf(year, month, day));
    }

    /** From this calendar's own scale to that of {@link #kept}. */
    long convert(long time) {
        if (this == JULIAN && !AGREEING.contains(time)) {
            throw outsideJulianYears();
        }
        return this == NOLEAP ? NoleapTime.toStandard(time) : time;
    }

    /**
     * Julian dates repeat every four years, which have 1,461 days. 1 January of the year 4 was Gregorian 0003-12-30.
     */
    private static OptionalLong instantOfJulian(int year, int month, int day) {
        int likeYear = 4 + Math.floorMod(year, 4);
        if (year < 1 || !Calendar.STANDARD.has(likeYear, month, day)) {
            return OptionalLong.empty();
        }
        long days = (year - likeYear) / 4 * 1461L - 2;
        return OptionalLong.of(Calendar.STANDARD.startOf(likeYear, month, day) + days * Calendar.DAY_MILLIS);
    }

    private static UnreadableFile outsideJulianYears() {
        return new UnreadableFile("the julian calendar is read only for dates from March 1900 to 2099."
                + " Convert the times to the standard calendar");
    }
}
