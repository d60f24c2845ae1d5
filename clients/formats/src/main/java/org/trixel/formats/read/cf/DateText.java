package org.trixel.formats.read.cf;

import java.util.OptionalLong;
import java.util.regex.Pattern;

/**
 * Parses the dates found in attributes: ISO 8601, with or without its separators, and in UTC unless they give a zone.
 */
final class DateText {
    private static final String DATE = "(\\d{4}-\\d\\d?-\\d\\d?|\\d{8})";
    private static final Pattern DATE_ALONE = Pattern.compile(DATE + " ?(?:Z|UTC)?");

    /** A time of day that lost its leading zeros, by being stored as a number, could be read in two ways. */
    private static final Pattern DATE_AND_TIME =
            Pattern.compile("(?:UTC=)?" + DATE + "(?:[T _]+(\\d\\d?:.*|\\d{6}(?:\\D.*)?|\\d{4}Z)|(\\d{4}|\\d{6})Z?)");

    private DateText() {}

    static boolean isDateAlone(String text) {
        return DATE_ALONE.matcher(text).matches();
    }

    /** The second may repeat the date. */
    static String join(String date, String time) {
        return DATE_AND_TIME.matcher(time).matches()
                ? time
                : DATE_ALONE.matcher(date).replaceFirst("$1T") + time;
    }

    static OptionalLong parse(String text) {
        Pattern form = isDateAlone(text) ? DATE_ALONE : DATE_AND_TIME;
        if (!form.matcher(text).matches()) {
            return OptionalLong.empty();
        }
        return TimeUnits.epochOf(
                form.matcher(text).replaceFirst(form == DATE_ALONE ? "$1" : "$1T$2$3"), FileCalendar.PROLEPTIC);
    }
}
