package org.trixel.formats.read.cf;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.trixel.formats.read.array.Dimension;
import org.trixel.formats.read.array.FileArray;

/**
 * The coordinates that place a variable's values in space and time.
 *
 * @param ignoredDimensions without a clock, the time dimensions of length 1: the step is dated by attributes, or is
 *     declared timeless
 */
record Frame(FileArray latitude, FileArray longitude, Optional<Clock> clock, List<Dimension> ignoredDimensions) {

    Frame(FileArray latitude, FileArray longitude, Optional<Clock> clock) {
        this(latitude, longitude, clock, List.of());
    }

    List<Dimension> positionDimensions() {
        return union(latitude.dimensions(), longitude.dimensions());
    }

    List<Dimension> timeDimensions() {
        return clock.map(Clock::dimensions).orElse(List.of());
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
    List<Dimension> cellDimensions() {
        List<Dimension> positions = positionDimensions();
        List<Dimension> outer = timeDimensions().stream()
                .filter(dimension -> isSwath() && !positions.contains(dimension))
                .toList();
        return union(outer, positions);
    }

    List<Dimension> stepDimensions() {
        return isSwath() ? List.of() : timeDimensions();
    }

    List<Dimension> furtherDimensionsOf(FileArray variable) {
        List<Dimension> own = union(positionDimensions(), timeDimensions());
        return variable.dimensions().stream()
                .filter(dimension -> !own.contains(dimension) && !ignoredDimensions.contains(dimension))
                .toList();
    }

    String timeNames() {
        return clock.map(time -> Directory.list(time.arrays())).orElse("");
    }

    /** The same for equal frames only. */
    String describe() {
        return "%s, %s and %s".formatted(latitude.path(), longitude.path(), clock.isEmpty() ? "no time" : timeNames());
    }

    private static List<Dimension> union(List<Dimension> first, List<Dimension> second) {
        return Stream.concat(first.stream(), second.stream()).distinct().toList();
    }
}
