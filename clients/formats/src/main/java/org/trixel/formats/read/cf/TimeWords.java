package org.trixel.formats.read.cf;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** Tells whether a name speaks of time, by whole words: {@code ScanTime} does, and {@code altimeter} does not. */
final class TimeWords {
    private static final Pattern BREAK = Pattern.compile("[^A-Za-z]+|(?<=[a-z])(?=[A-Z])|(?<=[A-Z])(?=[A-Z][a-z])");
    private static final Pattern PUNCTUATION = Pattern.compile("[^a-z0-9]");
    private static final Set<String> OF_TIME = Set.of(
            "time", "times", "dtime", "date", "dates", "datetime", "timestamp", "year", "doy", "utc", "jd", "mjd");

    private TimeWords() {}

    /** In lower case. */
    static List<String> split(String name) {
        return BREAK.splitAsStream(name)
                .map(word -> word.toLowerCase(Locale.ROOT))
                .toList();
    }

    static boolean areIn(String name) {
        return !Collections.disjoint(split(name), OF_TIME);
    }

    /** The same for {@code RangeBeginningDate} and {@code range_beginning_date}. */
    static String joined(String name) {
        return PUNCTUATION.matcher(name.toLowerCase(Locale.ROOT)).replaceAll("");
    }
}
