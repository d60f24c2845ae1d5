package org.trixel.model.time;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/** Lengths of time as users write them: {@code 90s}, {@code 30m}, {@code 1.5h}, {@code 7d}. */
public final class Durations {
    private static final Pattern FORM = Pattern.compile("(\\d{1,12}(?:\\.\\d{1,9})?) ?([smhd])");
    private static final String UNITS = "smhd";
    private static final long[] UNIT_MILLIS = {1000, 60_000, Calendar.HOUR_MILLIS, Calendar.DAY_MILLIS};
    private static final BigDecimal MAX_MILLIS = BigDecimal.valueOf(1L << 50);

    private Durations() {}

    /** Fractions of a millisecond are dropped. */
    public static Duration parse(String text) {
        Matcher match = FORM.matcher(text.strip());
        if (match.matches()) {
            BigDecimal unit = BigDecimal.valueOf(UNIT_MILLIS[UNITS.indexOf(match.group(2))]);
            BigDecimal millis = new BigDecimal(match.group(1)).multiply(unit);
            if (millis.compareTo(MAX_MILLIS) <= 0) {
                return Duration.ofMillis(millis.longValue());
            }
        }
        throw new TrixelException(
                ErrorCode.BAD_ARGUMENT,
                "'%s' is not a length of time. Write a number and one of the units s, m, h or d, as in 30m.",
                text);
    }

    /** In the largest unit that gives a whole number. */
    public static String format(long millis) {
        for (int unit = UNITS.length() - 1; unit > 0; unit--) {
            if (millis != 0 && millis % UNIT_MILLIS[unit] == 0) {
                return millis / UNIT_MILLIS[unit] + UNITS.substring(unit, unit + 1);
            }
        }
        return BigDecimal.valueOf(millis, 3).stripTrailingZeros().toPlainString() + "s";
    }
}
