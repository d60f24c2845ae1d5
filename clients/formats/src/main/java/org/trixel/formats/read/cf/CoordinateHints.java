package org.trixel.formats.read.cf;

import java.util.List;
import java.util.Optional;
import org.trixel.formats.read.reading.Reading;
import org.trixel.formats.read.reading.ReadingKey;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * The user's options that name a file's coordinates, or say how to read its times. They take precedence over the file's
 * attributes.
 *
 * @param time none; one variable with CF's units; such a reference time and the offsets from it; or date fields from
 *     the year down
 * @param datedByAttributes whether the attributes or the name give the time, whatever variables the file has
 * @param timeless whether the cells hold at every time, whatever date the file gives
 * @param swath whether a file with a single time is a granule of a swath, and not a step of a grid
 * @param countsLeapSeconds whether the file's times count them; empty if the file is to tell
 */
record CoordinateHints(
        Optional<String> latitude,
        Optional<String> longitude,
        List<String> time,
        boolean datedByAttributes,
        boolean timeless,
        boolean swath,
        Optional<Boolean> countsLeapSeconds) {

    static CoordinateHints of(Reading reading) {
        List<String> time = reading.items(ReadingKey.TIME);
        boolean timeless = reading.says(ReadingKey.TIMELESS, "true");
        if (timeless && !time.isEmpty()) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "Options 'time' and 'timeless' contradict. Give one.");
        }
        boolean swath = reading.says(ReadingKey.SWATH, "true");
        if (timeless && swath) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "Options 'swath' and 'timeless' contradict. Give one.");
        }
        boolean datedByName = reading.has(ReadingKey.TIME_IN_NAME);
        if (datedByName && (timeless || !time.isEmpty())) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "Option 'time-in-name' contradicts 'time' and 'timeless'. Give one.");
        }
        boolean datedByAttributes = datedByName || time.equals(List.of("attributes"));
        return new CoordinateHints(
                reading.get(ReadingKey.LATITUDE),
                reading.get(ReadingKey.LONGITUDE),
                datedByAttributes ? List.of() : time,
                datedByAttributes,
                timeless,
                swath,
                reading.get(ReadingKey.LEAP_SECONDS).map("counted"::equals));
    }
}
