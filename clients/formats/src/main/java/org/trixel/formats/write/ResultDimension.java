package org.trixel.formats.write;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import org.trixel.model.result.ResultAxis;
import org.trixel.model.time.Calendar;

/**
 * A dimension of a result file, with its coordinate values and CF attributes, in the form that all three writers use.
 * The values are fetched one at a time, since the ids of a result's trixels may not fit in memory.
 *
 * @param values of its coordinate variable; a double holds each exactly
 * @param labels the same for people, and for CSV
 */
record ResultDimension(
        String name,
        int length,
        Type type,
        IntToDoubleFunction values,
        IntFunction<String> labels,
        Map<String, Object> attributes) {
    static final String REGION = "region";
    static final String REGION_NAME = "region_name";

    /** The narrowest type that holds the values. */
    enum Type {
        INT,
        LONG,
        DOUBLE
    }

    static ResultDimension of(ResultAxis axis) {
        return switch (axis) {
            case ResultAxis.Time time -> time(time.calendar(), time.starts());
            case ResultAxis.Cycle cycle ->
                whole(
                        cycle.name(),
                        cycle.length(),
                        Type.INT,
                        i -> cycle.first() + i,
                        cycle.name().replace('_', ' '));
            case ResultAxis.Latitude latitude -> degrees("lat", latitude.degrees(), "latitude", "degrees_north");
            case ResultAxis.Longitude longitude -> degrees("lon", longitude.degrees(), "longitude", "degrees_east");
            case ResultAxis.Regions regions ->
                whole(REGION, regions.names().size(), Type.INT, i -> i, "index of the feature in the regions file");
            case ResultAxis.Trixels _ ->
                throw new IllegalArgumentException("The ids of trixels are not known in advance");
        };
    }

    static ResultDimension trixels(int level, int count, IntToDoubleFunction ids) {
        Type type = (16L << 2 * level) <= Integer.MAX_VALUE ? Type.INT : Type.LONG;
        return whole("trixel", count, type, ids, "HTM id at level " + level);
    }

    /** Every period starts on the hour, and whole numbers decode exactly in every reader. */
    private static ResultDimension time(Calendar calendar, long[] starts) {
        return new ResultDimension(
                "time",
                starts.length,
                Type.INT,
                i -> (double) Math.floorDiv(starts[i], Calendar.HOUR_MILLIS),
                i -> calendar.format(starts[i]).replace("Z", ""),
                new TreeMap<>(Map.of(
                        "standard_name", "time",
                        "long_name", "start of the period",
                        "units", "hours since 1970-01-01 00:00:00",
                        "calendar", calendar.cfName())));
    }

    private static ResultDimension degrees(String name, double[] degrees, String standardName, String units) {
        return new ResultDimension(
                name,
                degrees.length,
                Type.DOUBLE,
                i -> degrees[i],
                i -> Double.toString(degrees[i]),
                new TreeMap<>(Map.of("standard_name", standardName, "units", units)));
    }

    private static ResultDimension whole(
            String name, int length, Type type, IntToDoubleFunction values, String longName) {
        return new ResultDimension(
                name,
                length,
                type,
                values,
                i -> Long.toString((long) values.applyAsDouble(i)),
                Map.of("long_name", longName));
    }
}
