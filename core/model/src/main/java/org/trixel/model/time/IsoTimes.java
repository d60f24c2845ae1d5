package org.trixel.model.time;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/** ISO 8601 in any {@link Calendar}. The JDK's parsers cannot serve, since they refuse 30 February. */
final class IsoTimes {
    private static final Pattern FORM = Pattern.compile("(?<year>-?\\d{4})(?:-?(?<month>\\d\\d)(?:-?(?<day>\\d\\d)"
            + "(?:[T ](?<hour>\\d\\d)(?::?(?<minute>\\d\\d)(?::?(?<second>\\d\\d)(?:[.,](?<fraction>\\d{1,18}))?)?)?)?"
            + " ?(?<offset>Z|[+-]\\d\\d(?::?\\d\\d)?)?)?)?");

    private IsoTimes() {}

    static long parse(Calendar calendar, String text) {
        Matcher match = FORM.matcher(text.strip().toUpperCase(Locale.ROOT));
        if (!match.matches()) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "'%s' is not a time. Write ISO 8601, as in 2015-01-31 or 2015-01-31T06:00:00Z.",
                    text);
        }
        try {
            long day = calendar.startOf(field(match, "year", 0), field(match, "month", 1), field(match, "day", 1));
            String offset = Objects.requireNonNullElse(match.group("offset"), "Z");
            return day + millisOfDay(match) - ZoneOffset.of(offset).getTotalSeconds() * 1000L;
        } catch (DateTimeException e) {
            throw new TrixelException(
                            ErrorCode.BAD_ARGUMENT,
                            "There is no time '%s' in the %s calendar. Check its month, day and time of day.",
                            text,
                            calendar.cfName())
                    .causedBy(e);
        }
    }

    static String format(Calendar calendar, long time) {
        Calendar.Date date = calendar.dateOf(time);
        long millis = Math.floorMod(time, Calendar.DAY_MILLIS);
        String clock = LocalTime.ofNanoOfDay(millis * 1_000_000).format(DateTimeFormatter.ISO_LOCAL_TIME);
        return String.format(
                Locale.ROOT,
                "%s%04d-%02d-%02dT%sZ",
                date.year() < 0 ? "-" : "",
                Math.abs(date.year()),
                date.month(),
                date.day(),
                clock);
    }

    private static long millisOfDay(Matcher match) {
        int hour = field(match, "hour", 0);
        int minute = field(match, "minute", 0);
        int second = field(match, "second", 0);
        // Rounding up keeps the meaning of both ends of a range, since cells lie at whole milliseconds.
        long millis = new BigDecimal("0." + Objects.requireNonNullElse(match.group("fraction"), "0"))
                .movePointRight(3)
                .setScale(0, RoundingMode.CEILING)
                .longValueExact();
        boolean endsTheDay = hour == 24 && minute == 0 && second == 0 && millis == 0;
        return endsTheDay
                ? Calendar.DAY_MILLIS
                : LocalTime.of(hour, minute, second).toSecondOfDay() * 1000L + millis;
    }

    private static int field(Matcher match, String name, int whenAbsent) {
        return match.group(name) == null ? whenAbsent : Integer.parseInt(match.group(name));
    }
}
