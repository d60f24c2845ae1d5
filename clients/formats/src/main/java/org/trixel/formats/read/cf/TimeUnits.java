package org.trixel.formats.read.cf;

import java.util.Locale;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.model.time.Calendar;

/**
 * A parsed CF unit of time, such as "hours since 1900-01-01", in some calendar. It converts a stored time to
 * milliseconds since 1970.
 */
record TimeUnits(double unitMillis, long epoch, FileCalendar calendar, boolean countsLeapSeconds) {
    /** Stands for a time that is missing. */
    static final long NONE = Long.MIN_VALUE;

    /** About 300,000 years. Anything further from its epoch is a fill value that the file did not declare. */
    private static final double MAX_OFFSET_MILLIS = 1e16;

    private static final Pattern UNITS = Pattern.compile("(?i)(\\w+) +(?:since|after|from|ref|@) +([-+]?\\d.*)");

    /** After a date without its day only zeros may follow, or "2019 07 02" would be a year, an hour and a zone. */
    private static final Pattern DATE = Pattern.compile("(?=[-+]?\\d+-\\d+-\\d|[-+]?\\d++(?:-\\d\\d?(?!\\d))?[^1-9]*$)"
            + "([-+]?\\d{1,5})(?:-(\\d{1,2})(?:-(\\d{1,2}))?)?((?:[Tt Zz]|[-+]\\d).*)?");

    private static final Pattern PACKED_DATE = Pattern.compile("(\\d{4})(\\d\\d)(\\d\\d)([Tt Zz].*)?");
    private static final Pattern CLOCK = Pattern.compile("(?i)"
            + "(?:(?:T| +)(?<hour>\\d{1,2})(?::?(?<minute>\\d{1,2})(?::?(?<second>\\d{1,2}(?:\\.\\d*)?))?)?)?"
            + " *(?:Z|UTC?|GMT)? *"
            + "(?:(?<sign>[-+]|(?<= ))(?<zoneHours>\\d{1,2}?)(?::?(?<zoneMinutes>\\d\\d))?)?(?: *UTC)?");

    static boolean resembles(String units) {
        return UNITS.matcher(units).matches();
    }

    static TimeUnits parse(String units, String calendarName) {
        FileCalendar calendar = FileCalendar.named(calendarName);
        Matcher parts = UNITS.matcher(units);
        OptionalLong epoch = parts.matches() ? epochOf(parts.group(2), calendar) : OptionalLong.empty();
        if (epoch.isEmpty()) {
            throw new UnreadableFile(
                    "the time units '%s' are not a unit and a date of their calendar."
                            + " Set them to something like 'hours since 2020-01-01 00:00:00'",
                    units);
        }
        return new TimeUnits(millisIn(parts.group(1), calendar), epoch.getAsLong(), calendar, false);
    }

    static boolean isDuration(String unit) {
        return fixedMillisIn(unit.toLowerCase(Locale.ROOT)) > 0;
    }

    TimeUnits countingLeapSeconds() {
        if (calendar != FileCalendar.STANDARD && calendar != FileCalendar.PROLEPTIC) {
            throw new UnreadableFile(
                    "leap seconds can be counted only in the standard calendar. Give `--leap-seconds ignored`");
        }
        return new TimeUnits(unitMillis, epoch, calendar, true);
    }

    /** Months and years are refused wherever their length varies. */
    static double millisIn(String unit, FileCalendar calendar) {
        String name = unit.toLowerCase(Locale.ROOT);
        if (calendar == FileCalendar.DAY_360 && name.matches("months?|years?")) {
            return (name.startsWith("month") ? 30.0 : 360.0) * Calendar.DAY_MILLIS;
        }
        double millis = fixedMillisIn(name);
        if (millis == 0) {
            throw new UnreadableFile(
                    "the time unit '%s' has no fixed length. Rewrite the times in days, hours or seconds", unit);
        }
        return millis;
    }

    /** 0 if it is no such unit. */
    private static double fixedMillisIn(String name) {
        return switch (name.length() > 2 ? name.replaceFirst("s$", "") : name) {
            case "nanosecond", "nanosec", "nsec", "ns" -> 1e-6;
            case "microsecond", "microsec", "usec", "us" -> 1e-3;
            case "millisecond", "millisec", "msec", "ms" -> 1;
            case "second", "sec", "s" -> 1000;
            case "minute", "min" -> 60_000;
            case "hour", "hr", "h" -> Calendar.HOUR_MILLIS;
            case "day", "d" -> Calendar.DAY_MILLIS;
            case "week" -> 7.0 * Calendar.DAY_MILLIS;
            case "common_year" -> 365.0 * Calendar.DAY_MILLIS;
            default -> 0;
        };
    }

    /** In the dataset's calendar, or {@link #NONE}. */
    long timeOf(double value) {
        return timeOf(value, 0);
    }

    /** The offset passes in the file's own calendar, which may lack a 29 February that the dataset's has. */
    long timeOf(double value, long offsetMillis) {
        double millis = Math.rint(value * unitMillis);
        // The least 64-bit integer is how numpy, and so xarray, writes "not a time".
        if (!(Math.abs(millis) < MAX_OFFSET_MILLIS) || value == (double) Long.MIN_VALUE) {
            return NONE;
        }
        return countsLeapSeconds
                ? LeapSeconds.after(epoch, (long) millis) + offsetMillis
                : calendar.convert(epoch + (long) millis + offsetMillis);
    }

    static OptionalLong epochOf(String text, FileCalendar calendar) {
        Matcher date = (PACKED_DATE.matcher(text).matches() ? PACKED_DATE : DATE).matcher(text);
        Matcher clock = CLOCK.matcher(date.matches() && date.group(4) != null ? date.group(4) : "");
        if (!date.matches() || !clock.matches()) {
            return OptionalLong.empty();
        }
        int hour = number(clock.group("hour"), 0);
        int minute = number(clock.group("minute"), 0);
        double second = clock.group("second") == null ? 0 : Double.parseDouble(clock.group("second"));
        int zone = 60 * number(clock.group("zoneHours"), 0) + number(clock.group("zoneMinutes"), 0);
        if (hour > 24 || minute > 59 || second >= 61 || zone > 14 * 60) {
            return OptionalLong.empty();
        }
        long minutes = 60L * hour + minute + ("-".equals(clock.group("sign")) ? zone : -zone);
        return calendar.startOf(number(date.group(1), 0), number(date.group(2), 1), number(date.group(3), 1)).stream()
                .map(day -> day + minutes * 60_000 + (long) Math.rint(second * 1000))
                .findFirst();
    }

    private static int number(@Nullable String digits, int otherwise) {
        return digits == null ? otherwise : Integer.parseInt(digits);
    }
}
