package org.trixel.formats.read.cf;

import java.time.LocalDate;
import java.time.temporal.JulianFields;
import java.util.Arrays;
import org.threeten.extra.scale.UtcRules;
import org.trixel.model.time.Calendar;

/** Turns counts of elapsed seconds, such as TAI93 and GPS time, into UTC without leap seconds. */
final class LeapSeconds {
    private static final long SECOND_MILLIS = 1000;

    /** The midnight that follows each leap second, in order. */
    private static final long[] MIDNIGHTS = Arrays.stream(UtcRules.system().getLeapSecondDates())
            .filter(day -> UtcRules.system().getLeapSecondAdjustment(day) == 1)
            .map(day -> LocalDate.EPOCH
                            .with(JulianFields.MODIFIED_JULIAN_DAY, day + 1)
                            .toEpochDay()
                    * Calendar.DAY_MILLIS)
            .toArray();

    private LeapSeconds() {}

    /** A time within a leap second runs into the next minute. */
    static long after(long epoch, long elapsedMillis) {
        long time = epoch + elapsedMillis;
        for (long midnight : MIDNIGHTS) {
            if (midnight <= epoch) {
                time += SECOND_MILLIS;
            }
        }
        // The count now includes every leap second that there has been, whichever side of the epoch the time lies.
        for (int leap = 0; leap < MIDNIGHTS.length && time >= MIDNIGHTS[leap] + SECOND_MILLIS; leap++) {
            time -= SECOND_MILLIS;
        }
        return time;
    }
}
