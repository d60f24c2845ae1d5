package org.trixel.formats.read.grib;

import java.util.List;
import java.util.Optional;
import org.trixel.model.time.TimeRange;

/**
 * What a GRIB field's product definition says, but for its parameter. The numeric codes are those of WMO's tables for
 * edition 2.
 *
 * @param qualifier ends the name of another quantity than the parameter itself, such as an ensemble's spread
 * @param statistics over the period, the outermost first; none for an instant
 * @param period empty for an instant; either way the field's time is its end
 * @param forecastTime where the period begins by the reference time and the lead
 * @param referenceTime when its run began
 * @param refusal why the field cannot be understood, if it cannot
 */
record GribProduct(
        String qualifier,
        int process,
        int processedData,
        GribLevel level,
        Optional<Integer> member,
        List<Integer> statistics,
        TimeRange period,
        long forecastTime,
        Optional<Long> referenceTime,
        Optional<String> refusal) {
    static final int NONE = 255;

    static GribProduct refused(String qualifier, String reason) {
        return new GribProduct(
                qualifier,
                NONE,
                NONE,
                GribLevel.GROUND,
                Optional.empty(),
                List.of(),
                new TimeRange(0, 0),
                0,
                Optional.empty(),
                Optional.of(reason));
    }
}
