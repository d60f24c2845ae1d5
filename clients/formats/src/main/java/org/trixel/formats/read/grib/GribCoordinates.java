package org.trixel.formats.read.grib;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.ArrayChunks;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.NumberType;
import org.trixel.model.time.TimeRange;

/**
 * Builds the CF coordinate arrays (time, level, member, latitude and longitude) that GRIB only implies in its fields'
 * headers. Variables with equal coordinates share one array.
 */
final class GribCoordinates {
    private static final String TIME_UNITS = "milliseconds since 1970-01-01";
    private static final ArrayDimension ENDS = ArrayDimension.named("ends", 2);

    private final Map<Object, ArrayDimension> made = new HashMap<>();
    private final Map<GribGrid, List<ArrayDimension>> grids = new HashMap<>();
    private final Map<String, Integer> uses = new HashMap<>();
    private final List<FileArray> arrays = new ArrayList<>();

    List<FileArray> arrays() {
        return arrays;
    }

    /** In the order in which a field's values are stored. */
    List<ArrayDimension> of(GribGrid grid) {
        return grids.computeIfAbsent(grid, _ -> {
            var both = List.of(
                    axis(
                            "latitude",
                            "degrees_north",
                            Arrays.stream(grid.latitudes()).boxed().toList()),
                    axis(
                            "longitude",
                            "degrees_east",
                            Arrays.stream(grid.longitudes()).boxed().toList()));
            return grid.isByColumn() ? both.reversed() : both;
        });
    }

    ArrayDimension axis(String name, String units, List<Double> values) {
        return made.computeIfAbsent(List.of(name, values), _ -> {
            ArrayDimension dimension = dimension(name, values.size());
            add(dimension.name(), List.of(dimension), Map.of("units", List.of(units)), values);
            return dimension;
        });
    }

    /** Returns the name of a scalar coordinate. */
    String scalar(String standardName, int value) {
        String name = standardName + "_" + value;
        if (uses.putIfAbsent(name, 1) == null) {
            add(name, List.of(), Map.of("standard_name", List.of(standardName)), List.of((double) value));
        }
        return name;
    }

    ArrayDimension time(List<TimeRange> periods, boolean hasBounds) {
        List<Double> ends =
                periods.stream().map(period -> (double) period.end()).toList();
        if (!hasBounds) {
            return axis("time", TIME_UNITS, ends);
        }
        return made.computeIfAbsent(periods, _ -> {
            ArrayDimension time = dimension("time", periods.size());
            String bounds = time.name() + "_bounds";
            add(time.name(), List.of(time), Map.of("units", List.of(TIME_UNITS), "bounds", List.of(bounds)), ends);
            add(
                    bounds,
                    List.of(time, ENDS),
                    Map.of(),
                    periods.stream()
                            .flatMap(period -> Stream.of((double) period.start(), (double) period.end()))
                            .toList());
            return time;
        });
    }

    private ArrayDimension dimension(String name, int length) {
        int use = uses.merge(name, 1, Integer::sum);
        return ArrayDimension.named(use == 1 ? name : name + use, length);
    }

    private void add(
            String name, List<ArrayDimension> dimensions, Map<String, List<Object>> attributes, List<Double> values) {
        ByteBuffer bytes = ByteBuffer.allocate(values.size() * Double.BYTES);
        values.forEach(bytes::putDouble);
        ArrayChunks chunks = ArrayChunks.of(
                dimensions.stream().mapToInt(ArrayDimension::length).toArray(), bytes.array());
        var numbers = new FileArray.Numbers(NumberType.FLOAT64, bytes.order(), chunks);
        arrays.add(new FileArray("/", name, dimensions, new ArrayAttributes(attributes), numbers));
    }
}
