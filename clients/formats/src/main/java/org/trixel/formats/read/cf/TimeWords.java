package org.trixel.formats.read.cf;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.trixel.formats.read.array.FileArray;

/** Tells what a name speaks of, by its words: {@code ScanTime} speaks of time, and {@code altimeter} does not. */
final class TimeWords {
    private static final Pattern BREAK = Pattern.compile("[^A-Za-z]+|(?<=[a-z])(?=[A-Z])|(?<=[A-Z])(?=[A-Z][a-z])");
    private static final Pattern PUNCTUATION = Pattern.compile("[^a-z0-9]");
    private static final Set<String> OF_TIME = Set.of(
            "time", "times", "dtime", "date", "dates", "datetime", "timestamp", "year", "doy", "utc", "jd", "mjd");

    /** A year, or seconds since 1970, at the start of a number. */
    static final Pattern YEAR = Pattern.compile("(?<![\\d.])((1[89]|20)\\d\\d|1\\d{9}|1\\.\\d+E9)");

    private static final Pattern WITHIN_A_WORD = anyOf(
            "(?!maritime|\\w*timet(er|re|ry|ric))\\w*time\\w*|(?!(up|vali|candi|man|consoli|inun)date)\\w*date\\w*"
                    + "|\\w*(yymm|yyddd|ymd)\\w*|yyyy|utc|m?jd");
    private static final Pattern OF_THE_CALENDAR =
            anyOf("(year|yr|month|week|day|hour)s?|doy|jday|julian|dayofyear|season|pentad|dekad|epoch");
    private static final Pattern OF_OBSERVING =
            anyOf("obs|obs(erv|date|time)\\w*|valid(ity|date|time)?|verif\\w*|acq\\w*|sensing|measure\\w*|coverage");
    private static final Pattern OF_MAKING = Pattern.compile("creat|modif|process|produc(ed|tion)|generat|issued"
            + "|histor(?!ic)|version|update|revis|build|compil|publi|releas|writ|download|access|conver[ts]");

    /** As in {@code processed_day}: what was processed, rather than when. */
    private static final Pattern OF_WHAT_WAS_MADE = anyOf("day|for|run|period");

    private record Question(String names, Pattern words) {}

    private static final Memo<String, List<String>> WORDS = new Memo<>(name ->
            BREAK.splitAsStream(name).map(word -> word.toLowerCase(Locale.ROOT)).toList());
    private static final Memo<String, String> JOINED = new Memo<>(
            name -> PUNCTUATION.matcher(name.toLowerCase(Locale.ROOT)).replaceAll(""));
    private static final Memo<Question, Boolean> SAID = new Memo<>(asked ->
            asked.words().matcher(String.join(" ", split(asked.names()))).find());

    private TimeWords() {}

    /** For {@link #say}. */
    static Pattern anyOf(String words) {
        return Pattern.compile("\\b(?:" + words + ")\\b");
    }

    static boolean say(String names, Pattern words) {
        return SAID.get(new Question(names, words));
    }

    /** All that an array calls itself. */
    static String namesOf(FileArray array) {
        return String.join(
                " ",
                array.name(),
                CoordinateRole.standardName(array),
                array.attributes().text("long_name"));
    }

    /** Also as a part of a word, as in {@code reftime} and {@code SDATE}. */
    static boolean areWithin(String name) {
        return say(name, WITHIN_A_WORD);
    }

    /** The loosest test, which also takes in the parts of a date. */
    static boolean mayBeIn(String name) {
        return areWithin(name) || say(name, OF_THE_CALENDAR);
    }

    static boolean areOfObserving(String name) {
        return say(name, OF_OBSERVING);
    }

    /** Whether it speaks of how the file came to be, as {@code date_created} does, and not of the data. */
    static boolean areOfMaking(String name) {
        return OF_MAKING.matcher(joined(name)).find() && !areOfObserving(name) && !say(name, OF_WHAT_WAS_MADE);
    }

    /** In lower case. */
    static List<String> split(String name) {
        return WORDS.get(name);
    }

    static boolean areIn(String name) {
        return !Collections.disjoint(split(name), OF_TIME);
    }

    /** The same for {@code RangeBeginningDate} and {@code range_beginning_date}. */
    static String joined(String name) {
        return JOINED.get(name);
    }
}
