package org.trixel.formats.read.cf;

import java.math.BigDecimal;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Tells whether text or a number has the shape of a date, in any of the usual ways of writing one. It does not say
 * which date, so it serves to refuse a file and never to read one: that is {@link DateText}'s work.
 */
final class DateShapes {
    private static final String YEAR = "(?:1[89]|20)\\d\\d";
    private static final String MONTH = "(?:0[1-9]|1[0-2])";
    private static final String DAY = "(?:0[1-9]|[12]\\d|3[01])";
    private static final String MONTH_NAME = "(?<![a-z])(?:jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?"
            + "|july?|aug(?:ust)?|sep(?:t|tember)?|oct(?:ober)?|nov(?:ember)?|dec(?:ember)?)(?![a-z])";
    /** The first letters of the months in the other languages of western Europe. */
    private static final String FOREIGN_MONTH =
            "(?:jan|ene|gen|f[eé][bv]|m[aä][agiry]|a[bpv]r|ju[iln]|giu|lug|a[gou][goû]|se[pt]|o[cktu]t|nov|d[eéi][cz])\\p{L}{0,7}";

    private static final String PACKED = YEAR + "(?:" + MONTH + DAY + "(?:\\d\\d){0,3}|[0-2]\\d\\d|3[0-6]\\d)";

    private static final Pattern IN_TEXT = Pattern.compile("(?i)(?<!\\d)(?<!\\d\\.)(?:"
            + String.join(
                    "|",
                    PACKED,
                    YEAR + "[-/._ ]\\d\\d?[-/._ ]\\d\\d?",
                    YEAR + "(?:_" + MONTH + "|年\\d\\d?)",
                    "\\d\\d?\\.? (?:de )?" + FOREIGN_MONTH + " (?:de )?" + YEAR,
                    YEAR + "[-/](?:" + MONTH + "|[0-3]\\d\\d|W\\d\\d|Q[1-4])",
                    "\\d\\d?[-/._ ]\\d\\d?[-/._ ]" + YEAR,
                    "\\d\\d?/(?:\\d\\d?/\\d\\d|" + YEAR + ")",
                    "\\d\\d?(?:st|nd|rd|th)?[-/. ]{0,2}" + MONTH_NAME + "[-/., ]{0,2}(?:" + YEAR + "|\\d\\d)",
                    MONTH_NAME + "[-/., ]{0,2}(?:\\d\\d?(?:st|nd|rd|th)?[-/, ]{1,2}(?:[\\d:]{5,8} (?:[a-z]{3,4} )?)?)?"
                            + YEAR,
                    YEAR + "[-/. ]?" + MONTH_NAME)
            + ")(?!\\d)");

    /** Within a sentence, these would as often be a version. */
    private static final Pattern WITHOUT_CENTURY =
            Pattern.compile(DAY + "[-.]" + MONTH + "[-.]\\d\\d|\\d\\d[-./]" + MONTH + "[-./]" + DAY);

    private static final Pattern YEAR_IN_TITLE = Pattern.compile(
            "(?i)(?:(?<=\\b(?:for|in|(?<!datum )of|during|year" + "|djf|mam|jja|son|winter|spring|summer|autumn) )|\\b"
                    + YEAR + " ?(?:-|to) ?)" + YEAR + "\\b(?! ?(?:k?m|met\\w+|dbar)\\b)");
    private static final Pattern STARTS_FILE_NAME = Pattern.compile("\\d\\d" + MONTH + DAY + "(?:\\d\\d)?[-_.].*");

    /** As in {@code mask_c20200115.nc}, which was created then, or is of that version. */
    private static final Pattern FILE_STAMP = Pattern.compile("(?i)(?<![a-z])[cv]\\d+");

    /** Also a year alone, with its month, or with a fraction; a Julian day; and seconds or milliseconds since 1970. */
    private static final Pattern NUMBER =
            Pattern.compile("(?:" + PACKED + "|" + YEAR + MONTH + "?|24[0-7]\\d{4}|1\\d{9}(?:\\d{3})?)(?:\\.\\d+)?");

    private static final Pattern AFTER_MAKING = Pattern.compile(
            "(?i)(?:creat|modifi|generat|updat|releas|revis|access|download|publish|produc|process|writt)"
                    + "(?:ed|en|ion)(?: (?:by|with|using) .*\\b(?:on|at))?\\W*(?:(?:on|at|in|date)\\W*)?(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*\\W*)?$");
    private static final int LOOK_BACK = 80;

    /** Also a year, with or without its month, and a day in six digits. Many other numbers look like those, as "2000 m" does. */
    private static final Pattern POSSIBLE = Pattern.compile(IN_TEXT.pattern() + "|" + WITHOUT_CENTURY.pattern()
            + "|(?<!\\d)(?<!\\d\\.)(?:" + YEAR + MONTH + "?|\\d\\d" + MONTH + DAY + "|" + DAY + MONTH + "\\d\\d|"
            + MONTH + DAY + "\\d\\d)(?!\\d| ?(?:k?m|met(?:er|re)s?|dbar)\\b)");

    /** As in "cdo seldate,", ".sel(time=" and "the step of". */
    private static final Pattern AFTER_SELECTING = Pattern.compile(
            "(?i)(?:\\bsel(?:date|year|ect,date)|(?:\\bsel\\(|-d ?)\\w*time\\w*"
                    + "|\\b(?:step|slice|day|field|data|analysis|snapshot|observations?) (?:of|for)|\\b(?:observed|valid)(?: on| at| for| in)?)[ ,=:'\"]*$");

    private static final Pattern NAME_OF_A_FILE =
            Pattern.compile("(?i)(?<![^\\s/=,'\"(])[^\\s/=,'\"(]+\\.(?:nc4?|cdf|gri?b2?|h5|he5|hdf5?|tiff?|zarr)\\b");

    private DateShapes() {}

    /** Anywhere in the text, but not as in "created on 1 May 2020". */
    static boolean areIn(String text) {
        return areIn(text, IN_TEXT) || WITHOUT_CENTURY.matcher(text).matches();
    }

    /** As in "Rain of 2020", and not in "GEBCO_2023" or "Smith 1997". */
    static boolean areInTitle(String title) {
        return areIn(title, YEAR_IN_TITLE);
    }

    static boolean areInFileName(String name) {
        return areIn(FILE_STAMP.matcher(name).replaceAll(""))
                || STARTS_FILE_NAME.matcher(name).matches();
    }

    /** What may be dates, but is too weak a sign to refuse a file for. */
    static List<String> possibleIn(String text) {
        return datesIn(text, POSSIBLE).map(MatchResult::group).toList();
    }

    static List<String> possibleInFileName(String name) {
        return possibleIn(FILE_STAMP.matcher(name).replaceAll(""));
    }

    /** Those in the names of the files that it was made from. A history's other dates say when that was done. */
    static List<String> possibleInHistory(String history) {
        return NAME_OF_A_FILE
                .matcher(history)
                .results()
                .flatMap(name -> possibleInFileName(name.group()).stream())
                .toList();
    }

    /** Whether a history says that the cells of some date were picked. */
    static boolean areSelectedIn(String history) {
        return datesIn(history, POSSIBLE).anyMatch(date -> follows(AFTER_SELECTING, date, history));
    }

    private static boolean areIn(String text, Pattern dates) {
        return datesIn(text, dates).findAny().isPresent();
    }

    private static Stream<MatchResult> datesIn(String text, Pattern dates) {
        return dates.matcher(text).results().filter(date -> !follows(AFTER_MAKING, date, text));
    }

    static boolean isMonth(String text) {
        return text.matches("(?i)" + MONTH_NAME);
    }

    static boolean fit(double number) {
        return Double.isFinite(number) && NUMBER.matcher(digitsOf(number)).matches();
    }

    /** Without an exponent, or a fraction of 0. */
    static String digitsOf(double finite) {
        return BigDecimal.valueOf(finite).stripTrailingZeros().toPlainString();
    }

    private static boolean follows(Pattern words, MatchResult date, String text) {
        return words.matcher(text.substring(Math.max(0, date.start() - LOOK_BACK), date.start()))
                .find();
    }
}
