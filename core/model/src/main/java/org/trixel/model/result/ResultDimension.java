package org.trixel.model.result;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleUnaryOperator;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Stream;
import org.trixel.model.dataset.Variable;
import org.trixel.model.time.NoleapTime;

/**
 * A dimension of a result file, with its coordinate values and CF attributes, in the form that all three writers use.
 * The values are fetched one at a time, since the ids of a result's trixels may not fit in memory.
 *
 * @param values of its coordinate variable; a double holds each exactly
 * @param labels the same for people, and for CSV
 * @param bounds where each group begins and ends, if the groups are intervals
 * @param texts none, or what a file has in place of the values
 */
public record ResultDimension(
        String name,
        int length,
        Type type,
        IntToDoubleFunction values,
        IntFunction<String> labels,
        Map<String, Object> attributes,
        Optional<Bounds> bounds,
        List<String> texts) {
    public static final String REGION = "region";
    public static final String REGION_NAME = "region_name";

    private ResultDimension(
            String name,
            int length,
            Type type,
            IntToDoubleFunction values,
            IntFunction<String> labels,
            Map<String, Object> attributes,
            Optional<Bounds> bounds) {
        this(name, length, type, values, labels, attributes, bounds, List.of());
    }

    /** The narrowest type that holds the values. */
    public enum Type {
        INT,
        LONG,
        DOUBLE
    }

    /** Of each group, by its index, in the units of the values. */
    public record Bounds(IntToDoubleFunction lower, IntToDoubleFunction upper) {
        /** In the order of a CF bounds variable: two for each group. */
        public double at(int index) {
            return (index % 2 == 0 ? lower : upper).applyAsDouble(index / 2);
        }
    }

    public static ResultDimension of(ResultAxis axis) {
        return switch (axis) {
            case ResultAxis.Time time -> time(time);
            case ResultAxis.Values values -> values(values.dimension(), values.labels());
            case ResultAxis.Cycle cycle ->
                whole(
                        cycle.name(),
                        cycle.length(),
                        Type.INT,
                        i -> cycle.first() + i,
                        cycle.name().replace('_', ' '));
            case ResultAxis.Latitude latitude ->
                degrees(
                        "lat",
                        latitude.degrees(),
                        "latitude",
                        "degrees_north",
                        bands(latitude.degrees(), latitude.width(), _ -> 90)
                                .or(() -> extents(latitude.degrees(), latitude.reaches())));
            case ResultAxis.Longitude longitude ->
                degrees(
                        "lon",
                        longitude.degrees(),
                        "longitude",
                        "degrees_east",
                        bands(longitude.degrees(), longitude.width(), west -> west < 180 ? 180 : 540)
                                .or(() -> extents(longitude.degrees(), longitude.reaches())));
            case ResultAxis.Curvilinear cells -> whole("x", cells.length(), Type.INT, i -> i, "x");
            case ResultAxis.Regions regions ->
                whole(REGION, regions.names().size(), Type.INT, i -> i, "index of the feature in the regions file");
            case ResultAxis.Sparse _ ->
                throw new IllegalArgumentException("The ids of sparse groups are not known in advance");
        };
    }

    public static ResultDimension of(ResultAxis.Sparse axis, int count, IntToDoubleFunction ids) {
        return switch (axis) {
            case ResultAxis.Trixels(int level) -> trixels(level, count, ids);
            case ResultAxis.Cells _ -> whole(ResultAxis.Cells.NAME, count, Type.INT, i -> i, "row of the table");
        };
    }

    public static ResultDimension trixels(int level, int count, IntToDoubleFunction ids) {
        Type type = (16L << 2 * level) <= Integer.MAX_VALUE ? Type.INT : Type.LONG;
        return whole("trixel", count, type, ids, "HTM id at level " + level);
    }

    /** In the largest unit that gives whole numbers, which decode exactly in every reader. */
    private static ResultDimension time(ResultAxis.Time axis) {
        TimeUnit unit = Stream.of(TimeUnit.HOURS, TimeUnit.SECONDS)
                .filter(each -> axis.isWholeIn(each.toMillis(1)))
                .findFirst()
                .orElse(TimeUnit.MILLISECONDS);
        long[] starts = axis.starts();
        IntToDoubleFunction times = i -> (double)
                Math.floorDiv(i < starts.length ? starts[i] : axis.end().orElseThrow(), unit.toMillis(1));
        Map<String, Object> attributes = new TreeMap<>(Map.of(
                "standard_name",
                "time",
                "long_name",
                axis.end().isPresent() ? "start of the period" : "time of the step",
                "units",
                unit.name().toLowerCase(Locale.ROOT) + " since 1970-01-01 00:00:00",
                "calendar",
                axis.calendar().cfName()));
        if (axis.isNoleap()) {
            attributes.put(NoleapTime.SOURCE_CALENDAR, NoleapTime.CF_NAME);
        }
        return new ResultDimension(
                "time",
                starts.length,
                unit == TimeUnit.HOURS ? Type.INT : Type.LONG,
                times,
                i -> axis.calendar().format(starts[i]).replace("Z", ""),
                attributes,
                axis.end().isPresent()
                        ? Optional.of(new Bounds(times, i -> times.applyAsDouble(i + 1)))
                        : boundsOfSteps(axis.bounds(), unit.toMillis(1)));
    }

    private static Optional<Bounds> boundsOfSteps(long[] ends, long unit) {
        return Optional.of(new Bounds(i -> (double) Math.floorDiv(ends[2 * i], unit), i ->
                        (double) Math.floorDiv(ends[2 * i + 1], unit)))
                .filter(_ -> ends.length > 0);
    }

    private static ResultDimension values(Variable.Dimension dimension, double[] labels) {
        // The least integers are NetCDF's default fill.
        boolean areWhole =
                Arrays.stream(labels).allMatch(label -> label == (int) label && label > Integer.MIN_VALUE + 1);
        Map<String, Object> attributes = new TreeMap<>(dimension.attributes());
        attributes.put("long_name", dimension.name());
        return new ResultDimension(
                dimension.name(),
                labels.length,
                areWhole ? Type.INT : Type.DOUBLE,
                i -> labels[i],
                i -> areWhole ? Integer.toString((int) labels[i]) : Double.toString(labels[i]),
                attributes,
                Optional.empty(),
                dimension.texts());
    }

    /** @param limit gives, for a band's lower edge, the furthest that it can reach */
    private static Optional<Bounds> bands(double[] centres, int width, DoubleUnaryOperator limit) {
        if (width == 0) {
            return Optional.empty();
        }
        IntToDoubleFunction lower = i -> Math.round(centres[i] * 1e6 - width / 2.0) / 1e6;
        IntToDoubleFunction upper = i -> Math.round(centres[i] * 1e6 + width / 2.0) / 1e6;
        return Optional.of(
                new Bounds(lower, i -> Math.min(upper.applyAsDouble(i), limit.applyAsDouble(lower.applyAsDouble(i)))));
    }

    /** In whole microdegrees, rounded so that they hold the same positions. */
    private static Optional<Bounds> extents(double[] centres, int[] reaches) {
        return Optional.of(new Bounds(
                        i -> (Math.round(centres[i] * 1e6) - Math.floorDiv(reaches[2 * i], 2)) / 1e6,
                        i -> (Math.round(centres[i] * 1e6) + Math.ceilDiv(reaches[2 * i + 1], 2)) / 1e6))
                .filter(_ -> reaches.length > 0);
    }

    private static ResultDimension degrees(
            String name, double[] degrees, String standardName, String units, Optional<Bounds> bounds) {
        return new ResultDimension(
                name,
                degrees.length,
                Type.DOUBLE,
                i -> degrees[i],
                i -> Double.toString(degrees[i]),
                new TreeMap<>(Map.of("standard_name", standardName, "units", units)),
                bounds);
    }

    private static ResultDimension whole(
            String name, int length, Type type, IntToDoubleFunction values, String longName) {
        return new ResultDimension(
                name,
                length,
                type,
                values,
                i -> Long.toString((long) values.applyAsDouble(i)),
                Map.of("long_name", longName),
                Optional.empty());
    }
}
