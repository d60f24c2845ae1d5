package org.trixel.model.time;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.Month;
import java.time.Year;
import org.trixel.model.error.ErrorCode;

/**
 * How times, which are milliseconds since the calendar's own 1970-01-01, map to dates. Every day has 86,400 seconds.
 * Files in {@code noleap} and {@code julian} calendars are converted to {@link #STANDARD} as they are read.
 */
public enum Calendar {
    /** Proleptic Gregorian, as ISO 8601. */
    STANDARD("proleptic_gregorian"),
    DAY_360("360_day"),
    ALL_LEAP("all_leap");

    public static final long HOUR_MILLIS = 3_600_000;
    public static final long DAY_MILLIS = 24 * HOUR_MILLIS;

    private static final int EPOCH_YEAR = 1970;
    private static final int A_LEAP_YEAR = 2000;

    private final String cfName;

    Calendar(String cfName) {
        this.cfName = cfName;
    }

    /** Months and days count from 1. */
    public record Date(int year, int month, int day) {}

    /** The value of CF's {@code calendar} attribute. */
    public String cfName() {
        return cfName;
    }

    public boolean has(int year, int month, int day) {
        return month >= 1 && month <= 12 && day >= 1 && day <= daysIn(year, month);
    }

    public int daysIn(int year, int month) {
        return switch (this) {
            case STANDARD -> Month.of(month).length(Year.isLeap(year));
            case DAY_360 -> 30;
            case ALL_LEAP -> Month.of(month).maxLength();
        };
    }

    /** The time at which a day starts. Throws {@link DateTimeException} unless the calendar {@link #has} it. */
    public long startOf(int year, int month, int day) {
        if (!has(year, month, day)) {
            throw new DateTimeException("The %s calendar has no %d-%d-%d".formatted(cfName, year, month, day));
        }
        long years = (long) year - EPOCH_YEAR;
        long days = switch (this) {
            case STANDARD -> LocalDate.of(year, month, day).toEpochDay();
            case DAY_360 -> years * 360 + (month - 1) * 30L + day - 1;
            case ALL_LEAP -> years * 366 + Month.of(month).firstDayOfYear(true) - 1 + day - 1;
        };
        return days * DAY_MILLIS;
    }

    public Date dateOf(long time) {
        long days = Math.floorDiv(time, DAY_MILLIS);
        return switch (this) {
            case STANDARD -> {
                LocalDate date = LocalDate.ofEpochDay(days);
                yield new Date(date.getYear(), date.getMonthValue(), date.getDayOfMonth());
            }
            case DAY_360 -> {
                int inYear = Math.floorMod(days, 360);
                yield new Date(EPOCH_YEAR + (int) Math.floorDiv(days, 360), inYear / 30 + 1, inYear % 30 + 1);
            }
            case ALL_LEAP -> {
                LocalDate date = LocalDate.ofYearDay(A_LEAP_YEAR, Math.floorMod(days, 366) + 1);
                yield new Date(EPOCH_YEAR + (int) Math.floorDiv(days, 366), date.getMonthValue(), date.getDayOfMonth());
            }
        };
    }

    /** Counts from 1. */
    public int dayOfYear(long time) {
        return (int) ((time - startOf(dateOf(time).year(), 1, 1)) / DAY_MILLIS) + 1;
    }

    /** Reads ISO 8601, as UTC unless it names an offset. Refuses anything else as {@link ErrorCode#BAD_ARGUMENT}. */
    public long parse(String iso) {
        return IsoTimes.parse(this, iso);
    }

    /** As in {@code 2015-01-31T06:00:00Z}, with milliseconds only if there are any. */
    public String format(long time) {
        return IsoTimes.format(this, time);
    }
}
