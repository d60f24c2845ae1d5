package org.trixel.formats.read.cf;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.formats.read.array.FileArray;
import org.trixel.model.time.Calendar;

/**
 * The coordinate arrays that place a variable's values in space and time. Their dimensions decide the geometry: the
 * variable is a swath if time runs along a dimension of the positions. Any other dimension of the variable, such as
 * pressure level, is called a <i>further</i> dimension.
 *
 * @param ignoredDimensions without a time coordinate, the time dimensions of length 1: the step is dated by attributes,
 *     or is declared timeless
 * @param hasFixedPositions whether positions that run along time are the same at every step, and so a grid's
 */
record CoordinateFrame(
        FileArray latitude,
        FileArray longitude,
        Optional<TimeCoordinates> time,
        List<ArrayDimension> ignoredDimensions,
        boolean hasFixedPositions) {

    CoordinateFrame(FileArray latitude, FileArray longitude, Optional<TimeCoordinates> time) {
        this(latitude, longitude, time, List.of(), false);
    }

    /** With the positions of its first step for all. */
    CoordinateFrame asGrid() {
        return new CoordinateFrame(latitude, longitude, time, ignoredDimensions, true);
    }

    Stream<FileArray> arrays() {
        return Stream.concat(Stream.of(latitude, longitude), time.stream().flatMap(found -> found.arrays().stream()));
    }

    Calendar calendar() {
        return time.map(TimeCoordinates::calendar).orElse(Calendar.STANDARD);
    }

    boolean isNoleap() {
        return time.filter(TimeCoordinates::isNoleap).isPresent();
    }

    boolean standsForNoleap() {
        return time.filter(TimeCoordinates::standsForNoleap).isPresent();
    }

    List<ArrayDimension> positionDimensions() {
        List<ArrayDimension> all = union(latitude.dimensions(), longitude.dimensions());
        return hasFixedPositions
                ? all.stream()
                        .filter(dimension -> !timeDimensions().contains(dimension))
                        .toList()
                : all;
    }

    List<ArrayDimension> timeDimensions() {
        return time.map(TimeCoordinates::dimensions).orElse(List.of());
    }

    boolean isPosition(FileArray array) {
        return array.isSameAs(latitude) || array.isSameAs(longitude);
    }

    boolean isSwath() {
        return !Collections.disjoint(positionDimensions(), timeDimensions());
    }

    /** Whether latitude and longitude each run along one dimension of their own. */
    boolean hasAxes() {
        return latitude.dimensions().size() == 1
                && longitude.dimensions().size() == 1
                && positionDimensions().size() == 2;
    }

    /** Those that tell the cells of one unit apart, in row-major order. */
    List<ArrayDimension> cellDimensions() {
        List<ArrayDimension> positions = positionDimensions();
        List<ArrayDimension> outer = timeDimensions().stream()
                .filter(dimension -> isSwath() && !positions.contains(dimension))
                .toList();
        return union(outer, positions);
    }

    List<ArrayDimension> stepDimensions() {
        return isSwath() ? List.of() : timeDimensions();
    }

    List<ArrayDimension> furtherDimensionsOf(FileArray variable) {
        List<ArrayDimension> own = union(positionDimensions(), timeDimensions());
        return variable.dimensions().stream()
                .filter(dimension -> !own.contains(dimension) && !ignoredDimensions.contains(dimension))
                .toList();
    }

    String timeNames() {
        return time.map(found -> ArrayDirectory.list(found.arrays())).orElse("");
    }

    /** The same for equal frames only. */
    String describe() {
        return "%s, %s and %s".formatted(latitude.path(), longitude.path(), time.isEmpty() ? "no time" : timeNames());
    }

    private static List<ArrayDimension> union(List<ArrayDimension> first, List<ArrayDimension> second) {
        return Stream.concat(first.stream(), second.stream()).distinct().toList();
    }
}
