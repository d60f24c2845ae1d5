package org.trixel.formats.read.cf;

import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.formats.read.array.FileArray;

/**
 * Parses a variable's CF {@code cell_methods} attribute for the methods, such as mean or sum, that were applied over
 * time.
 */
final class CellMethods {
    /** One entry: its names, its method, and a climatology's "within". */
    private static final Pattern ENTRY = Pattern.compile("((?:\\w++:\\s*+)++)(\\w++)(\\s+within)?");

    private CellMethods() {}

    /** In the order in which they were applied. */
    static Stream<String> allInTime(FileArray variable, CoordinateFrame frame) {
        return entriesInTime(variable, frame).map(entry -> entry.group(2));
    }

    /** The one over a whole step, so not one "within" its days or years. */
    static Optional<String> lastInTime(FileArray variable, CoordinateFrame frame) {
        return entriesInTime(variable, frame)
                .filter(entry -> entry.group(3) == null)
                .map(entry -> entry.group(2))
                .reduce((_, later) -> later);
    }

    private static Stream<MatchResult> entriesInTime(FileArray variable, CoordinateFrame frame) {
        List<String> times = Stream.concat(
                        Stream.of("time", frame.timeNames()),
                        frame.timeDimensions().stream().map(ArrayDimension::name))
                .toList();
        return ENTRY.matcher(variable.attributes().text("cell_methods"))
                .results()
                .filter(entry -> Stream.of(entry.group(1).split(":\\s*")).anyMatch(times::contains));
    }
}
