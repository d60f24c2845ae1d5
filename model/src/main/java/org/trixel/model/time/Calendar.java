package org.trixel.model.time;

/**
 * How times, which are milliseconds since the calendar's own 1970-01-01, map to dates. Every day has 86,400 seconds.
 * Files in {@code noleap} and {@code julian} calendars are converted to {@link #STANDARD} as they are read.
 */
public enum Calendar {
    /** Proleptic Gregorian, as ISO 8601. */
    STANDARD,
    DAY_360,
    ALL_LEAP;

    public static final long HOUR_MILLIS = 3_600_000;
    public static final long DAY_MILLIS = 24 * HOUR_MILLIS;
}
