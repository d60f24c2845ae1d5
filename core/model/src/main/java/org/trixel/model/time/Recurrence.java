package org.trixel.model.time;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * Divides time into periods that follow each other: whole months, or a fixed length since 1970. Users write it as
 * "month", "3 months", "year" or "6h", with any offset after a plus, as in "1d+6h".
 *
 * @param months zero for a fixed length
 * @param millis zero for months
 */
public record Recurrence(int months, long millis, long offset) {
    private static final Pattern MONTHS = Pattern.compile("([1-9]\\d{0,5})? ?(month|year)s?");

    public static Recurrence parse(String text) {
        String[] parts = text.split("\\+", 2);
        long offset = parts.length == 2 ? Durations.parse(parts[1]).toMillis() : 0;
        Matcher months = MONTHS.matcher(parts[0].strip());
        if (months.matches()) {
            int count = months.group(1) == null ? 1 : Integer.parseInt(months.group(1));
            return new Recurrence(count * (months.group(2).equals("year") ? 12 : 1), 0, offset);
        }
        long millis = Durations.parse(parts[0]).toMillis();
        if (millis == 0) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "A period cannot last '%s'.", text);
        }
        return new Recurrence(0, millis, offset);
    }

    /** The number of the period that holds a time. */
    public long periodOf(long time, Calendar calendar) {
        return months == 0
                ? Math.floorDiv(time - offset, millis)
                : Math.floorDiv(monthOf(calendar.dateOf(time - offset)), months);
    }

    /** Whether a period begins at this time. */
    public boolean beginsAt(long time, Calendar calendar) {
        return periodOf(time, calendar) != periodOf(time - 1, calendar);
    }

    /** One period's length earlier. A month's last day leads to another's last day. */
    public long before(long time, Calendar calendar) {
        if (months == 0) {
            return time - millis;
        }
        Calendar.Date date = calendar.dateOf(time);
        int year = Math.floorDiv(monthOf(date) - months, 12);
        int month = Math.floorMod(monthOf(date) - months, 12) + 1;
        int last = calendar.daysIn(year, month);
        int day = date.day() == calendar.daysIn(date.year(), date.month()) ? last : Math.min(date.day(), last);
        return calendar.startOf(year, month, day) + Math.floorMod(time, Calendar.DAY_MILLIS);
    }

    private static int monthOf(Calendar.Date date) {
        return 12 * date.year() + date.month() - 1;
    }
}
