package org.trixel.formats.read.cf;

import java.math.BigDecimal;
import java.util.regex.Pattern;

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

    /** Also a year alone, with its month, or with a fraction; a Julian day; and seconds or milliseconds since 1970. */
    private static final Pattern NUMBER =
            Pattern.compile("(?:" + PACKED + "|" + YEAR + MONTH + "?|24[0-7]\\d{4}|1\\d{9}(?:\\d{3})?)(?:\\.\\d+)?");

    private DateShapes() {}

    static boolean areIn(String text) {
        return IN_TEXT.matcher(text).find() || WITHOUT_CENTURY.matcher(text).matches();
    }

    static boolean fit(double number) {
        return Double.isFinite(number) && NUMBER.matcher(digitsOf(number)).matches();
    }

    /** Without an exponent, or a fraction of 0. */
    static String digitsOf(double finite) {
        return BigDecimal.valueOf(finite).stripTrailingZeros().toPlainString();
    }
}
