package org.trixel.formats.read.cf;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.model.time.Calendar;

/**
 * Decides whether a time variable counts leap seconds. CF's times do not, but many missions write the same units for a
 * count that does, which by now differs by 10 seconds from 1993 and by 18 from 1980.
 */
final class LeapSecondDetector {
    private static final String TAI93_UNITS = "seconds since 1993-01-01";
    private static final TimeUnits TAI93 = TimeUnits.parse(TAI93_UNITS, "");
    private static final long GPS_EPOCH = Calendar.STANDARD.startOf(1980, 1, 6);

    private LeapSecondDetector() {}

    /** @param countsLeapSeconds what the user says, if anything */
    static TimeCoordinates.Elapsed timeCoordinateOf(
            FileArray time, CoordinateFrame spatial, Optional<Boolean> countsLeapSeconds) {
        String given = time.attributes().text("units");
        TimeUnits units = isHdfEosTime(time) && !TimeUnits.resembles(given)
                ? TAI93
                : TimeUnits.parse(given, time.attributes().text("calendar"));
        boolean counts = countsLeapSeconds.orElseGet(() -> countsLeapSeconds(time, units, spatial));
        return new TimeCoordinates.Elapsed(time, counts ? units.countingLeapSeconds() : units);
    }

    /** HDF-EOS defines this field of a swath as TAI93, so its files need not say so. */
    static boolean isHdfEosTime(FileArray array) {
        return array.path().matches("HDFEOS/SWATHS/[^/]+/Geolocation Fields/Time");
    }

    private static boolean countsLeapSeconds(FileArray time, TimeUnits units, CoordinateFrame spatial) {
        // Only the titles: the comments on a time in UTC often explain how it differs from TAI.
        List<String> title = wordsOf(time, "long_name", "Title");
        if (units.equals(TAI93)) {
            if (isHdfEosTime(time)
                    || title.contains("tai")
                    || wordsOf(time, "description", "comment").contains("tai")) {
                return true;
            }
            if (!time.attributes().has("calendar")
                    && !Collections.disjoint(time.dimensions(), spatial.positionDimensions())) {
                throw undecided(
                        time, "is in " + TAI93_UNITS + ", which satellites count with leap seconds and CF without");
            }
        }
        if (title.contains("gps") && (units.epoch() == GPS_EPOCH || title.contains("elapsed"))) {
            return true;
        }
        if ((title.contains("tai") || title.contains("gps")) && !title.contains("utc")) {
            throw undecided(time, "may be TAI or GPS time, and not UTC");
        }
        return false;
    }

    private static List<String> wordsOf(FileArray array, String... attributes) {
        return Stream.concat(Stream.of(array.name()), Stream.of(attributes).map(array.attributes()::text))
                .flatMap(text -> TimeWords.split(text).stream())
                .toList();
    }

    private static UnreadableFile undecided(FileArray time, String doubt) {
        return new UnreadableFile(
                "its time, %s, %s. Give `--leap-seconds counted` if it counts every second since an epoch in UTC, or"
                        + " `--leap-seconds ignored` if its days all have 86,400, or name another with --time",
                time.path(), doubt);
    }
}
